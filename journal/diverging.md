# The verdict "diverging", and a steady share of shedding

## The problem

A run whose learning rate was wrong was called "Healthy" at a loss of 6e7. But a simulation's loss also leaps when an instability grows, and the right answer to that is to wait.

## The curves

`benchmarks/diverging` trains small models in plain PyTorch, with half of each batch replayed: five models, three optimizers, four losses, and nine streams, among them jumps and growth of up to 1,000 times in amplitude.
Every other run has its rate raised 10 to 3,000 times. A run's true squared error labels it: *diverged* if that is 10 times an untrained model's over 50 versions, *set back* if it is only worse than untrained, and otherwise *sound*.
Seeds under 300 chose the rule. Each sound run is also watched from version 150 on, as if it had begun with trained weights.

## The rules

The *level* is the median loss of 21 versions. The runs were still being made, so the rows have different totals.

| The verdict is given when the level is above | False alarms | If begun trained | Found in 50 versions |
|---|---|---|---|
| 10 times the best so far | 51 of 93 | | 45 of 51 |
| 10 times the worst so far, usually the first | 22 of 93 | | 34 of 51 |
| The same, times the square of all growth in the samples' values | 0 of 93 | | 25 of 51 |
| The same, with that allowance fading by 3% a version | 1 of 93 | 26 | 33 of 51 |
| The same, only if the loss is also erratic | 0 of 93 | 6 | 30 of 51 |
| 3 times the worst, fading by 1% | 0 of 131 | 38 | 43 of 54 † |
| **That, and 300 times the best** | 0 of 141 | 0 | 42 of 58 † |
| The same, with the allowance's logarithm fading by 1% | 3 of 141 | 7 | 46 of 58 † |

† Without the runs whose loss is a likelihood.

So the loss alone cannot tell the two apart, and the samples' values can. Each stager reads 64 values of up to eight fields in each batch, about 0.1 ms on a busy core, and tells of a range only when it has widened.
That goes with the gradient, so the leader hears of it in the same version as of the loss. Two other signals were not built. The weights' norm grows in a new regime too, as the outputs must.
The loss on old samples alone would be the best, but a loop gives one loss for a whole batch.

## On curves that it was not tuned to

`python -m benchmarks diverging` makes 400 runs.

| | From seed 1000 | The same, mended as below | From seed 5000, mended |
|---|---|---|---|
| False alarms | 0 of 179 | 0 | 0 of 189 |
| If begun trained | 1 | 1 | 1 |
| Found in 50 versions | 59 of 98 | 64 | 58 of 101 |
| Of those with a squared error | 51 of 55 | | 49 of 52 |
| With an absolute or relative error | 7 of 22 | | 9 of 27 |
| With a likelihood | 1 of 21 | | 0 of 22 |
| Median delay, in versions | 12 | 13 | 11 |
| The last good version was not good | 0 | | 0 |

**The first rule missed the turbulence example** at 300 times its rate, though its loss went from 0.016 to 2e9. The fields had just grown, each step of the explosion was within the allowance, and so each became the new worst.
A rise of the worst now uses the allowance up.
One seed in three was still missed, as several fields' growths had multiplied to an allowance of 3e8. Each field now has its own, and the largest counts, which was 53 there.
That changes one figure in the table: from seed 1000, 2 runs that begin trained get a false alarm.

**Losses that are not squares were mostly missed,** which is bug 860. They grow too little to pass 300 times the best, and a likelihood hides its error in its variance. Without that floor, runs that begin trained get false alarms.
A second trigger, for a level that goes on climbing once it is above the worst, found at most 2 more of 77, and gave 1 to 10 false alarms in 141 such runs.

These runs give the watch each batch's true range, where stagers only sample it. `tests/watch/test_diverging.py` has both cases on real processes.

## The weights tell what the loss cannot (bug 860)

Above, the weights' norm was dismissed untried, since it grows in a new regime too. That was a wrong guess: a new law hardly moves it, and larger values move it by at most their own growth.
Seeds under 1,400 chose among these. The first rows had 221 sound runs and 115 that diverged, and the others 312 and 163.

| Also give the verdict when | Found in 50 versions | False alarms | If begun trained |
|---|---|---|---|
| (nothing more) | 72 of 115 | 0 | 2 |
| The floor is 30 times the best, for 300 | 79 | 2 | 29 |
| There is no floor, if the loss was seen to halve at first | 80 | 1 | 6 |
| A loss that has been negative rises by a few units | 86 | 9 | 11 |
| (nothing more) | 108 of 163 | 0 | 3 |
| The loss is not good, and the weights are 2 times what slow growth explains | 153 | 4 | 7 |
| 4 times | 148 | 1 | 4 |
| 2 times what that and the samples' growth explain | 145 | 3 | 6 |
| **4 times that** | 139 | 0 | 3 |

Allowing for the samples costs nine finds here, but without it a linear model that follows a leap in its targets would get the verdict.
From seed 5000, run once: 85 of 99, and 35 of the 49 with other losses than squares, for 9. No false alarm in 189, and one if begun trained, as before.
Still missed are a divergence during or soon after a growth of the samples, and a likelihood under SGD that is thrown off in its first versions.

**A surge.** The samples' growth excused larger weights for hundreds of versions, but a wrong rate makes them leap. Seeds under 600 chose among these, each of which also needs a loss that is not good.
The first rows had 217 sound runs, and the last two 276.

| Also give the verdict when, in 32 versions, the weights grow by | Found in 50 versions | False alarms | If begun trained |
|---|---|---|---|
| (nothing more) | 93 of 115 | 0 | 1 |
| 1.3 times | 111 | 8 | 9 |
| 2 times | 109 | 2 | 3 |
| 3 times | 106 | 0 | 1 |
| (nothing more) | 117 of 142 | 0 | 2 |
| **3 times the samples' growth in the last 80** | 126 | 0 | 2 |

The samples' growth is again allowed for because of the linear model. The margin is thin: a run whose rate was raised 23 times, and which recovered, reached 2.97.
The length of the optimizer's steps, which would be a new signal, did no better than the size: 100 of 108 with no false alarm, and 5 if begun trained.
A test with that linear model found an older false alarm. If it learnt slowly, the allowance had faded before the median caught up with its loss, so that never became the worst. That lag is now allowed for, and no count changed.

From seed 5000: 89 of 99, and 39 of the 49, for 35. The false alarms are as before. In one run of the 99, the last good version was too late.
Seven of the ten that are missed train by SGD, three of them with no change of rate. **Bug 860 stays open.**

**What is left.** Of 14 misses in 480 runs with seeds under 800, five are likelihoods that SGD throws off in the first 64 versions, while the loss stays below its first value. In six the rate and the samples rise together, and in the other three the loss rises late or little.
Each rule below was also put to 18 sound runs of a model with one weight, whose target leaps, or is reached from near 0 and then changes its sign.

| | Found in 50 versions, of 117 | False alarms, of 227 | If begun trained | With one weight |
|---|---|---|---|---|
| (as it is) | 103 | 0 | 1 | 6 |
| The samples explain a surge only by the root of their growth | 106 | 0 | 1 | 9 |
| They explain no surge | 109 | 1 | 2 | 13 |
| In the first 64 versions, weights are explained only up to 1 or their first size | 106 | 0 | 1 | 7 |
| Weights that grow tenfold in those versions get the verdict | 108 | 0 | 1 | 9 |
| There is no floor once the loss has fallen tenfold | 105 | 2 | 2 | 6 |

Each adds false alarms, and none finds all, so none was taken. The six that are there already are a weight that passes through 0, which looks like a surge; a model's weights would all have to do that at once.
We think that the rest needs another signal, such as the loss on replays alone, or the sign of the gradient's product with the weights. Neither was tried.

At every eighth version a trainer reads 256 values of up to 32 tensors, and sends their root mean square with its gradient. That takes at most about 0.9 ms of processor time on a busy core, and has not run on a GPU.

## The share that is shed

The verdict swung from 69% to 8% in seconds. For the first 30 s of an overload nothing is dropped, and then the backlog is thinned at once, so a window of 10 s had 30 s of drops.
Two real runs of 170 s were recorded, and each rule was put to their counts. The table has the least and the greatest figure shown.

| | Steps of 0.1 s; truly 44% | Steps of 3 s; truly 49% |
|---|---|---|
| Dropped over offered, in 10 s | 38 to 100% | 43 to 100% |
| The same in 60 s | 41 to 64% | 46 to 74% |
| At most what was not taken, in 10 s | 38 to 47% | 38 to 56% |
| **Both** | 41 to 45% | 45 to 50% |

The cost is that the figure takes a minute to follow a change. Trainers that starve are still judged by the last 10 s, or an overload that has passed would be called waste.
