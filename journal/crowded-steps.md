# Crowded steps, and slow notes

Four bugs broke the 500 ms, or fairness, in ordinary use: very many puts (705), very many blocks through the plugin (706), thousands of kinds (840), and a slow file system (761).

## Very many puts

A put that copied nothing was still planned for and recorded, at about 15 µs in Python, so 15,000 passed the bound. And the 4,097th put of a kind raised.

| Option | Outcome |
|---|---|
| Raise beyond some number of puts | A refining mesh would meet that in mid-run. The limit of 4,096 is gone for that reason. |
| Only count whatever comes after the deadline | [Tried before](bugs/bug-705-many-puts.md): 5 µs a put, but the first boxes are always those that are kept. |
| Thin boxes one by one, at random | Each gap between kept boxes needs a tally, and so a slot. |
| **Look at one run of each kind's boxes, and count the rest** | Chosen. It takes two tallies a kind. The run moves by a fixed stride, which evens out faster than fresh draws. |

Paired kinds keep their run for a turn, or no box would meet its target. Kinds that are matched by id are not thinned, since their target is the whole step.
The time for counting is held back from the next step's deadline. A first step cannot know, so after 2,048 unexpected puts it holds back half.
**Cost:** a first step of a few thousand small puts stops copying sooner. Each put must still be checked, so some number of them will always pass the bound.

A first step of 49,152 puts took 669, 782 and 665 ms of processor time before, and 484, 473 and 450 ms after, in alternate runs on a busy machine.

Turns among kinds would need a tally for each that is passed over. So a rank has at most 256 kinds, which a program meets in its first step.

## The plugin

A late block was described and kept, for each of hundreds of variables. A variable now follows an earlier one for as long as it is put in the same blocks, and its late blocks are only counted.

With 3,900 blocks of 400 variables, these are the ms that the plugin added to each of four steps. The machine was overloaded, and the writer's own 1,500 ms, which are subtracted, vary too.

| Design | Added, in each run | Samples used, of 15,600 |
|---|---|---|
| Before | 841 to 2,329 | 0 |
| **Following** | 559 to 1,210; 688 to 1,123; 281 to 871; 400 to 630 | 17, 18, 31, 35 |
| Also holding the last step's counting back from the copying | 300 to 518; 514 to 790; 321 to 616 | 76, 0, 9 |

So following halves the time, and the bound is still missed. Holding back did not meet it either, and sometimes kept nothing, so it was left out. It deserves a quiet machine.
In a profile, the plugin's code, clock and lock come to about 340 ms a step, of which 100 go to reading the clock. Timing only some of the puts would save those, but a rank's frozen time could then not be reported.

That was done after all. Beyond 4,096 late blocks in a step, one in 61 is timed and stands for the rest, and the last variable is not looked up again. The clock fell from 5.1% of the writer's profile to 0.4%.
In three alternate runs of four steps on an overloaded machine, the median step took 2,750 ms before and 2,350 after, against 1,960 with a plugin that has given up. So about 790 ms were added, and now about 390, of which 200 are copying.
Single steps still added up to 700, and the bug's own script, run once, gave 411 to 532. **Cost:** a freeze inside an untimed `Put` is missing from the rank's raw figure. The time still grows with the count, so that is [a stated limit](bugs/bug-706-plugin-many-blocks.md).

## Notes

A write to a shared file system cannot be given up, and [every other place for the note](bugs/bug-761-close-waits-for-the-disk.md) broke a promise. "Starts no thread" was our own, so that one went.
With a second for each `open`, a close beside a paused feeder went from 2,042 ms to 83.

**A wrong guess:** that a brief thread costs nothing. glibc reserves 8 MB for its stack and 64 MB for its heap, and keeps both. With 400 MB left under `ulimit -v`, the simulation
could no longer allocate 300. `M_ARENA_MAX` would cure that, but slows the simulation's own threads. So with under 1 GB left, the rank writes the note itself.
