# Keeping a stager within `memory_mb` when samples are huge

**Problem.** With samples of 64 MB and `memory_mb = 200`, stagers peaked at about 300 MB. The setting is for the whole node, so the trainers' copies come on top.

**The trace.** Two stagers were flooded, and their private and shared memory were read every 5 ms. A stager that holds nothing has 44 MB, and that does not grow: the heap had no leak, and kept nothing that it had freed.

| Sample; setting; batch | Peak before, MB: all, private, shared | Peak now |
|---|---|---|
| 64; 200; 2 | 288, 106, 183 | 163, 44, 119; the samples are dropped as `too_large` |
| 20; 200; 2 | 125, 64, 62; and 120 in the trainer, on paper | 85, 44, 41; likewise |
| 20; 400 before and 330 now; 2 | 273, 83, 191 | 235, 64, 172; batches of one |
| 64; 1,000 before and 900 now; 2 | 643, 106, 537 | 508, 106, 402; batches of one |

There were three causes.

1. **A sample of over 16 MB was held twice.** It arrives in private memory, since shared memory is given only for bytes that have really come, and was then copied whole. It is now moved 4 MB at a time, and each part's pages go back at once.
2. **Nothing counted the floors.** Each buffer keeps one block however small it is, one block always may arrive, and another may be passed on. These now come out of the buffers.
3. **A batch had two samples whatever the room,** for batch norm's sake, and a batch is held five times. Memory now wins, and the log says so.

**What if one sample is too much?**

| Option | Verdict |
|---|---|
| Pass the setting, and warn | It is a limit. The node may be killed for it. |
| Refuse the trainer, as for a model that does not fit | One outlier would end the training. |
| Make it wait at its feeder | It would wait for ever, and the drops behind it would have a false reason. |
| **Drop it as `too_large`** | The stager tells each feeder what fits, so the sample never arrives. `status` and the feeder's log name the fix. |

With no setting nothing is dropped, since the default is only an aim.

**The price.** The rule counts every place at once: about twelve times the sample. So with 200 MB a sample of 20 MB is now dropped, though in batches of one it would have come close to fitting.

**What is left.** A sample that came before the node's trainers attached was judged without their model, and stays. One that a stager with more room passes on is held once before it is dropped.
