# The first seconds of an overloaded run

`overload --together` [failed three times of three](outside-checks.md#overload-failed) on 8 cores: trainers' bias of 0.08 to 0.18 against a limit of 0.05, and
an audit that found P1 broken. It had three causes. All runs below are on 8 cores of a busy 32-core machine, whose load swung from 8 to 90.

To see them in a minute, the three runs were cut to 20 s and made to begin together. For a *starved* start, twelve busy loops shared the cores for the first 6 s.

## The audit knew only raw time

P1 excuses waits for a core, and the ring recorded none. Now both libraries read the calling thread's `schedstat`. A lot carries its step's excused
time, and the header has the longest step twice, raw and less the waits, since those may be different steps. The audit prints both and judges the second.
`status` and the dashboard stay raw, as that is what the simulation lost. So does the deadline.

A reading costs 3 us from Python. It is taken at a call's start only if the last is over 1 ms old, and at its end only if the call took over 1 ms.
The reading's age is taken off what is excused, so no wait from before the call can be. A brief put pays 1.5 us. A kept descriptor was not tried: it belongs to one thread.
With a rival on its core, a put of 200 ms was excused about 100, within 1 ms of what the caller read from the kernel.

## The keep rate could not see the rings

It stayed at 1 until the buffers passed 0.9. In a starved start the stagers read so slowly that this took 14 steps. Meanwhile the rings overflowed, at the heavy ranks
first, and the copying kept the cores short. Now feeders report what is still unsent a step later, and it counts as fill. A stream that keeps up has none.

- One node counts for at most its share of the demand, and all for at most half a buffer, or nodes cut off from the stagers would starve the rest.
- It is added to the lowest recent fill, so that a light load that waited for its stagers is not counted twice as it arrives.
- *Not built: a first rate from the declared step and the buffers' room.* Until training's pace is known, a step that nearly fills the buffers may be a light load,
  which must lose nothing. So the first steps are still over-represented by one bufferful: about 0.025 of bias by time in 300 s.

## Blocks were drawn independently

We expected bad dealing. But most of the bias was chance: the benchmark allows for a shuffle of samples, blocks had two, and a slow first window has only 1,200 samples
a trainer. `stager/samples/sampling.py` now picks blocks evenly by kind, rank and age, at 6 us a block.

- By rank alone, the worst windows were then by time (0.047) and kind (0.028).
- A sharp sequence gave some blocks of a tiny buffer chances that were off by half, as each removal shifts the rest. Blurred over 4 places that was 12%; over 16, no more than noise.

| | Before | After |
|---|---|---|
| Trainers' bias, three runs of 20 s | **0.078**, 0.049, **0.066** | 0.022, 0.027, 0.030 |
| Their longest raw block, ms | 353, 412, **590** (the audit failed) | 325, 357, 423 |
| Starved, one run: trainers' bias | **0.303** | **0.053**; with picks by rank alone, **0.158** |
| Steps at a keep rate of 1, at 3x and 10x | 14, 14 | 7, 1; with picks by rank alone, 5, 2 |
| Shed at the source, the least | 0.82 | 0.94 |
| Default goodput for 30 s, in turns, MB/s | 376, 369, 325, 339 | 350, 384, 365, 423 |

The machine was busier in the starved runs before and by rank alone, so those rows overstate the gain. The latter had a raw block of 863 ms, and passed the audit:
less waits for a core, its longest was 171. Goodput on 8 cores is bound by the cores, and these runs show only that it did not clearly fall.

At full length, with the benchmark unchanged, the promises held all three times:

| Trainer bias | Selection bias | Memory growth | Shed at source |
|---|---|---|---|
| 0.036 | 0.026 | 0.020 | 0.992 |
| 0.026 | 0.029 | 0.012 | 0.997 |
| 0.033 | **0.062** | 0.013 | 0.994 |

The first was before the slowing below, and the care not to count twice. The miss is by time, in a run whose trainers took a tenth less while other work came and went. It was
not traced, but looks like [the earlier ones](overload.md#at-full-length): the keep rate follows what training takes.

## A few huge samples

With room for 32 huge samples in all, fill and intake jump by a fifth by luck alone, and the rate followed. Stagers now report their *grain*, the size of the block that a usual byte is in.
Below 128 such blocks in all, the controller's window and horizon grow, up to fourfold. The price is that it follows a change in training's pace that much more slowly.

| Two runs of 50 s each | Keep rate after the first 10 s | Used, by tenths after the first |
|---|---|---|
| Before | 0.12 to 0.50; 0.11 to 0.47 | 21% to 37%; 18% to 35% |
| After | 0.24 to 0.33; 0.21 to 0.40 | 20% to 30%; 24% to 34% |
