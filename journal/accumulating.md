# Exact batches, accumulating by the clock, and two needless costs

## Compute times that vary at random

With a log-normal spread of 0.3, a round waits for the unluckiest of 16 trainers, and the share of capacity was 0.53 ([the workload](uneven.md#whole-snapshots-uneven-compute-and-the-first-minute)).

| Option | Verdict |
|---|---|
| Accumulate a fixed number of batches | On paper 0.80 for six, as the spread falls only with the root of that. |
| Several served batches in one gradient, ended by a `step` that says "go on" | Not built. Every rule about a batch and its verdict would have to hold for a list, and `.grad` would not be a mean at `step`. |
| Stop on the leader's word | Not built. The trainer reads nothing while it computes, and the leader's time for a batch would follow from times that follow it. |
| **One larger batch, gone through in parts for a time that the loop names** | On paper 0.86 for the time of six. The gradient says how many of its batch's first samples it is of, and nothing else in the protocol changes. |

The last part is chosen after its forward pass: it is the one after which less than half a part's time would be left. Its weight is then known, so its backward pass is sent as it goes.
At first it was chosen before the forward pass, whose luck then spread the trainers' ends. On paper that cost 0.02 of the share; the results below are from then.
The stager learns a trainer's cost from what it served, not from what was computed. Otherwise a slow trainer, which simply does fewer parts, would be cut as well.

**Result: 0.72,** against a target of 0.85, in one run of `python -m benchmarks uneven --only accumulate`, for the time of eight batches. Its 16 trainers shared 4 cores of a busy machine.
They computed for 0.82 of the time, and 2.7% was discarded. A step took 500 ms, where the spread explains about 250, and each part's backward pass comes on top of its sleep.

**The gain does not count as one in learning.** A small network was fitted to a synthetic function with Adam, at the better of two rates and with two seeds. In the same wall time, 1,090 steps of 245 samples gave a held-out loss
of 0.0022 and 0.0020, and 218 steps of 2,048 gave 0.0050 and 0.0038. So `seconds` is never a default. It is for a loop that would accumulate anyway.

**A wrong guess.** The first run failed the check of fair play, since two accumulated batches with nothing to replay are sixteen plain ones. The case's goodput is now capped at half of all bytes applied.

## Smaller last parts

On 16 quiet cores the share was 0.816, over 40 s. Trainers computed for 0.834 of the time, and waited 0.098 for each other and 0.017 for the exchange. Misses took 0.025, and the window's ends 0.024.
The wait is 270 ms a round: whole parts end up to half a part from the time, and the last one's luck comes on top. A smaller part mends both, as its luck is smaller too.

The rules were raced in a model of 16 trainers, with parts of 16 samples and 40 ms of exchange, and no start or misses. Each figure is the share in 96 rounds. Some of a part's time may be *fixed*, whatever its size.

| The last parts | None fixed | A quarter | Half | All | A spread of 0.05: none; all |
|---|---|---|---|---|---|
| Whole, as before | 0.888 | 0.888 | 0.888 | 0.888 | 0.940; 0.940 |
| Cut to the time that is left, down to a half | 0.915 | 0.904 | 0.893 | 0.867 | 0.956; 0.923 |
| Down to a quarter | 0.922 | 0.910 | 0.894 | 0.853 | 0.957; 0.906 |
| Each 0.6 of what is left, down to a quarter | 0.937 | 0.903 | 0.874 | 0.825 | 0.959; 0.867 |
| **Down to a quarter, while smaller parts prove quicker** | 0.918 | 0.906 | 0.891 | 0.882 | 0.957; 0.931 |

The fourth would score best in the benchmark, whose parts have no fixed time, but a GPU's do. The last loses least there, and asks the fit that [cuts batches](finishing-together.md) already.
Parts of exact batches stay whole, so that nothing is compiled again.

| Real runs of 60 s | Share: whole; cut | Waiting for each other: whole; cut |
|---|---|---|
| Five runs side by side on 32 cores. The cut ones also had `patches/steadier-cuts.patch`. | 0.827, 0.807; 0.827, 0.828 | 0.091, 0.085; 0.083, 0.062 |
| In turn, on 4 busy cores | 0.810; 0.819 | 0.087; 0.064 |

In the last pair a round's last gradient came after 2,543 ms in place of 2,589, with as many samples. That is half of the model's gain, and **0.85 is still missed.** The gain in the share, about 0.01, is within the spread of runs.
The window holds only some 23 rounds, so one more is worth 0.036. Its first two have short batches and the most misses. Over the later rounds of that pair, the last gradient came 60 ms sooner.

**Learning.** The turbulence example's model was trained offline for as many steps as 600 s allow, with three seeds and its own rate. The held-out loss x1000 was 29.9, 31.0 and 30.8 for 230 steps of 2,048 samples,
and 29.3, 30.5 and 30.2 for the 238 that the model above gives. So this change counts. But 1,160 plain steps of 245 gave 18.4, 19.3 and 19.8, so accumulating itself still does not.

## Exact batches

A batch could be short at the start, in a drain, beside a sample that may have killed, and for a slow trainer. `exact=True` waits for enough samples, and is never cut for time. What is still lacking is made up by repeating
the batch's own samples as replays, which is one rule for all the rare cases. Dropping the last few samples would have lost them, and rows of zeros would need a mask in every loss.

## A trainer that came back from a pause held a round up

In the simulator, with gradients of 1 s, one pause in eight gave a gap of 3.2 s where the others gave at most 1.9. The pause had caused a second miss, so the leader owed the trainer a last chance, of 2.5 gradients' time.
But the trainer had been told that it was too late, and sat that round out. Its stager now sees that, and claims nothing for it. In the test's story the longest gap went from 3.6 s to 1.6.

## A joiner stayed at half batches

Its first batches are halves, as it has nothing to replay. Time was taken to follow size, so a whole one seemed to need twice as long, and was never tried. A trainer is now cut on such a guess only if its largest batch so far is too slow as well.

## Steadier predictions

The level of a trainer's cost was the median of five batches, which errs by 5.5% at a spread of 0.1. It is now that of 32, unless the last five differ from it by more than chance, and errs by under 4%. So a batch is now cut
when it would be 3% too long, and not 10%. **What this gains in goodput was not measured.** [Where the time goes](uneven.md#where-the-time-goes) has what is left.
