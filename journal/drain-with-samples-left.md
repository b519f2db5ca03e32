# A drain that left samples unseen (N203)

Once, in `python -m check --seed 13` on crowded cores, an attached run drained for 41 s and closed with 246 unseen samples as `run_ended`. Its records were deleted, and later runs of that seed did not show it. **It is not traced.**

These are all the ways in which the leader ends a drain with samples left:

| Way | Does it fit? |
|---|---|
| A stop's deadline | **Best.** `headrace detach` is a plain `stop`, so its drain has 30 s. In a later run of seed 13 the first job ended by a stop, and both attached runs were detached. With drains of 1 and 4 s, those commands took 10 and 11 s in all. 30 s and such a closing make 37 to 39, and the cores were more crowded then. The loss would then be as documented. Against it: the judge excuses such a close, and it is not known whether the judge had reported this one. |
| Samples that can reach no trainer for 30 s | Only if a stager held them, its trainer was not taking part, and it handed none to the idle one in all that time. No link was cut in that closing, as far as is known. |
| A feeder that no stager answers for 30 s | No: an attached run's feeder gives up first, after 5 s. That is bug 2055. Those samples are `run_ended` too, and the 41 s would then be an ordinary slow drain. |
| No new version for too long; no trainer for `wait_for_trainer_s` | The first needs a stop, and the second half an hour. |

**What was tried.** 89 stories in the simulator had that run's shape: one or two stagers, two small trainers at most, an overload, ten versions of training on, and no deadline. Every keeper, feeder, stager and trainer was paused again and again, for up to 6 s at a time, from before the drain to the close.
88 drained in 4 to over 100 s and left no sample in any stager or feeder. The other was still making versions when its 150 s were up. So starved cores alone did not get the drain's rule to give up. The simulator has no attached runs, so this says nothing of 2055.

**What changed.** The leader now logs how many samples a drain leaves, and why. A next sighting needs only that line: if there is none, the feeder dropped them.

**2055 was left then,** and [narrowed later](bugs/bug-2055-attached-runs-last-samples.md). An outlet could go on for as long as its stagers take anything. But the first run's close waits for it, so one slow link to an attached run would hold the simulation's nodes for as long as a ring takes on that link: 17 minutes for 1 GB at 1 MB/s.
