# Giving a stager's memory back

**The problem.** In soak 3001 a stager rose by 22 MiB while its trainer was paused, and stayed there.
`python -m benchmarks chaos --seed 7110 --faults 1 --only "pause trainer" --size small --wire float32 --trainers 4 --calm 30` shows it.
All of it is shared memory. The log is always full, and a paused trainer is owed up to a log's worth of older updates besides.
They were freed when it woke, but their pages stayed. The heaps did not move by more than a snapshot or two, so they are left
alone: trimming them would only make the snapshots' room come and go.

| Shared memory, MiB | Before the pause | Just after | 30 s after |
|---|---|---|---|
| The stager, before this change | 31.6 | 54.7 | 54.7 |
| Its trainer | 31.4 | 44.0 | 44.0 |
| The stager, now (a run with two pauses and every way in) | 32.4 | 55.8 | 33.2 |
| Its trainer | 32.1 | 44.9 | 33.1 |

**What was built.** Each 64 KiB has a countdown (`wire/disuse.py`), so holes go back wherever they lie. A ring's `Footprint`
only lowers a top, and here one block in the reservoir would hold that up. What was warmed stays. The stager's own loop
removes 4 MiB a tick, which took 0.8 ms (1.0 at most). A thread would have raced with `take`, and with a trainer that pins.
A `take` costs 2.1 µs instead of 1.7.

**How long to wait** (`stager/stager.py`): 10 s, 8 versions and two and a half checkpoint intervals, whichever is longest. So what each
round or checkpoint needs stays. If checkpoints are over a minute apart they are not waited for, and what they need is mostly absent.

**Pinning.** A GPU would go on using a page that was removed. A trainer says in `Attach` that it may pin, and pins only around
offsets that it is told later. That stager then never removes a page again. Counting such trainers out was not tried: a closed link
does not show that the memory is unpinned. Nothing else needs a free page's content, as the simulator poisons each piece when it is freed.

**Drawing pieces down.** Best fit may leave the log above the warmed part, with that part empty. So holes below a line are used first.
Two stagers, an 8 MiB model, 64 MiB for each buffer and the log, a checkpoint every 4 s; 120 s without a fault, one run each, on a busy machine:

| The line | Level, MiB | Given back by each stager, MiB | Page faults of each | Versions |
|---|---|---|---|---|
| Nothing is given back | 205 to 208 | 0 | 682, 654 | 1355 |
| At what is in use just then | 203 to 211 | 37, 6 | 7855, 1473 | 1352 |
| At the recent peak | 204 to 211 | 1, 14 | 619, 4574 | 1415 |
| The same, but only while the top is 1/16 above it (chosen) | 204 to 212 | 25, 23 | 5351, 5732 | 1430 |

These runs differ by chance as much as by design, so two recorded sequences of allocations were replayed under each rule. With no line
they gave back 2 and 3 MiB; with the three above, 7 and 4, 1 and 14, and again 2 and 3. A line that is always there lets blocks split the
holes that vectors need. We had guessed that it was harmless.

**What is left.** A vector that is needed only every 20 s or so still comes and goes: above, 0.2 MiB a second, and 4% of the level.
Any wait has some period that does this. A node with a CUDA trainer keeps its high-water mark: `tests/known/admitted/pinned_stager_keeps_its_peak.py` shows it.

**What was warmed for a burst** stayed for good, since the warmed part only ever rose, to four of the largest steps. It now comes down to five of the present ones, and what is above ages like the rest.

**The log's vectors stay where they were first taken.** An overload's first 30 s fill the warmed part with samples, so the vectors land above it, and that part then stayed resident and empty.
Now as much of it goes back as there are slots above it. Shared memory in MB, with four stagers, a 3x overload and a burst, one run each on busy cores:

| | In the first 20 s | At its peak | 50 s after the burst |
|---|---|---|---|
| With the first of these two changes | 1252 | 1734 | 1630, and the same 40 s later |
| With both | 1252 | 1715 | 1357 |

In another run with both, whose cores were crowded, memory rose to 3140 for 90 s before it fell to 1400. Shedding seems to have begun a minute late, and that was not traced.
