# What a sample's `chance` can promise

Summed over a run's fresh samples, `1 / chance` should come to what was offered. Three things made it miss: the thinning of a backlog, a small ring (N99), and the deadline (3018).

## The backlog

**The problem.** In a trial of samples that span ranks, an 18-fold overload gave sums from 49 to 1,190, for 1,200 offered. It was not known whether the released code did so too.

**It did.** These are real processes, with two stagers. The figure is the sum over what was offered, one for each run.

| Load | Before | After |
|---|---|---|
| One rank, samples of 2 MB, 40 a second for 30 s; training takes 2 | **0.054** | 1.001, 1.000 |
| The same, put by 8 ranks in turn | 1.026, 0.994, **0.050** | 1.000, 1.000 |
| 8 ranks in turn, 0.5 MB, for 45 s | 1.020 | 1.040 |
| 8 ranks, 12,800 small samples a second for 40 s; training takes 640 | 1.064 | 1.027 |

The runs after had the second option below. With the last, the first two loads each gave 1.000 in one more run. In the simulator, four stagers that each take two samples a second under a five-fold load gave 0.36, 0.98, 1.00, 1.00, 1.02 and 1.02 over six seeds.
They now give 0.96 to 1.06. Two stagers under a twenty-fold load gave 1.00 in all twelve runs before, so the simulator alone would have hidden it.

**Why the keep rate stayed at 1 for 30 s.** That is meant: a load counts as an overload only once it has lasted so long, or has filled the memory ([bug 801](bugs/bug-801-light-load-is-shed.md)). The trial lasted just 30 s.
Meanwhile the newest steps are trained on with a chance of 1, and the rest wait. Then that backlog is thinned to a quarter of a second of training, which for large samples is **one sample for all the stagers**, with a weight of 1,100.

**The cause.** Every step of that was unbiased, but the one sample could be lost, and the sum was then 0.05. That was made up for by rare runs with twice the sum, or far more. There were three ways:

- The stagers round by one draw, so that together they leave a whole number. They agree on it only if they have joined the same steps, and have sifted equally often.
- Straight after, the ordinary thinning cuts the stock to half a second of training. If that is under one sample, it takes the survivor too.
- A survivor that is handed to another stager is sifted there again, at the same share as samples that stand only for themselves.

| Option | Result |
|---|---|
| Count steps otherwise than from each rank's first | The trial's own suspect. It had not settled it, and one rank shows the fault too. |
| Each stager leaves a whole sample of each step, if half a period of training allows | Sums of 0.96 to 1.06. But over 1% of the fresh samples had then waited long: the 99th percentile was 9.5 s, against a limit of 8. |
| Share the draw if the stagers together can leave one of each step, and else leave whole samples | Two seeds in six gave 0.68 and 1.46. A later, small sifting had few steps, each on one stager, and one of them was a survivor that had been handed over. |
| **Share it only if each stager also has several blocks of each step, none of them thinned** | 0.96 to 1.06, and the waits are within their limit. |

In every case a survivor is now exempt from all but a full buffer on its stager. And within a stretch, a sample's odds are in proportion to what it stands for, so the survivors' weights add up to just that.
The arrears of a stall are thinned by the same rule, since two seconds of slow training can be under one sample too.

**What is left.** The weights add up, but one sample a stager says little of 1,200. A weighted mean over such a run is still mostly those few samples.

## Room (N99)

N99's script no longer showed it: a large array among 30 small boxes had sums of 1.02 and 1.02. But its feeder keeps up. I played that load with a feeder that answers one or two steps late, for 200 or 300 steps.
Each cell is the array's sum over what was offered, and then the boxes'.

| Odds of room | On time | A step late | Two late | 0 to 2 late, at random |
|---|---|---|---|---|
| Counted by kind over 8 steps, as before | 1.08, 1.00 | 0.81, 0.95 | **0.35**, 1.05 | 0.65, 0.67 |
| The same, with array and boxes in one kind | 1.01, 1.00 | **0.49**, 0.94 | **0.18**, 1.02 | 0.46, 0.69 |
| Those of the plan's own draw | 0.88, 0.91 | **0.24**, 0.95 | **0.15**, 0.91 | 0.40, 0.64 |
| **Counted by kind and size, and for longer while none finds room** | 1.09, 1.00 | 1.01, 0.96 | 0.83, 1.06 | 0.77, 0.73 |
| The same, in one kind | 1.05, 1.00 | 0.89, 1.05 | 0.66, 1.05 | 0.73, 0.69 |

I had meant to take the third row, so that a chance is only ever the odds of a draw. It gives just N99's symptom, a chance of 0.9 for an array that is kept in a fifth of the steps.
Whether the array fits is settled before the draw, by what earlier steps still hold. For pairs the plan's odds had already proved five times too low ([3018](bugs/bug-3018-chance-of-a-box.md)).

So room is still counted, and the documents now say that it is a count. Sizes within a factor of four share one. A count that fades over 8 steps can never say less than one in nine, so it fades over 64 in steps without room.

**What is left.** A step in which nobody has room has no sample to stand for it, which is the last column. The ledger reports it as bias. With 60 boxes and the feeder two steps late, the first third of the boxes had a sum of 1.26 and the last 0.92.
A true draw needs a share that is fixed before the step and that the ring can keep up. That would replace all three planners, and keep fewer samples, so it must be raced first.

## Time (3018)

The libraries' odds of time are those of the drawn order. A put that has its turn and still misses the deadline, as in a first or a slower step, is in nobody's chance. Those are mostly a step's last boxes, so no weight on the others could make up for them.
`Ledger.bias()` counts every `deadline` drop against its rank and kind. The documents called the weighted estimate exact, and now say what it leaves out.

The plugin differed. It gave each box the share of the step's boxes that it had gathered, however the others were lost. So the first few boxes of a step that ran out stood for the whole domain. It now gives at least the odds of its turns and halvings.

## A ring that is empty after each cut (N99)

**How it showed.** I swept the Python rank over rings of 1.6 to 9.5 copies of a box, one or four boxes, pairs and windows, and a feeder 0 to 2 steps late, for 400 steps on a clock that stands still.
In seven of the cells the sum of 1 / `chance` was just the part that arrived, and less than 1. So every chance was 1 while up to three quarters were lost. Twenty paired boxes did the same, which is no matter of a few copies.

**The cause.** A share was worked out only in the step after a cut. But a step that is cut takes nothing, so the ring is nearly empty then, and all fits. In the next step the ring was full again, and nobody looked.

**Now** a kind looks at the ring for eight steps after any cut, in Python and C. Each cell is the sum, and then the part that arrived, over 300 steps with the feeder one step late unless it says otherwise.

| Load, and the ring in copies of a box | Before | **Eight steps after a cut** | Also after any share below 1 | That, and a draw for each span |
|---|---|---|---|---|
| Four boxes, 4.5 (400 steps) | 0.50, 0.50 | 1.00, 0.42 | | |
| 20 pairs, 42 | 0.40, 0.40 | 0.99, 0.48 | 0.99, 0.48 | 0.99, 0.34 |
| 20 pairs, 50 | 0.67, 0.67 | 0.99, 0.57 | 0.99, 0.57 | 1.00, 0.41 |
| Four pairs, 9.5 | 0.50, 0.50 | 0.96, 0.46 | 0.96, 0.46 | 0.96, 0.31 |
| Four pairs, 4.5 | 0.72, 0.13 | 0.72, 0.13 | 0.72, 0.13 | 0.86, 0.10 |
| One array, 1.6 | 0.50, 0.50 | 0.70, 0.38 | 0.70, 0.38 | 0.70, 0.38 |
| One pair, 2.4 | 0.33, 0.33 | 0.39, 0.19 | 0.50, 0.17 | 0.77, 0.16 |
| One pair, 3.5, two steps late | 0.50, 0.29 | 0.51, 0.29 | 0.51, 0.29 | 0.57, 0.19 |

**Cost.** A lone array or pair keeps a quarter to two fifths less, and its chance is still wrong. The last column makes none of the wrong rows right, and keeps a third less of those that were.

**What is left** is the rows with a few copies. Paired boxes draw apart, so more win together than fit; and a stretch of four spans needs more copies than one pair does. Four boxes paired two steps apart, behind a feeder two steps late, had 0.13 in a ring of 2.4 and 0.75 in one of 9.5. Windows of two had 0.71 there.
A true chance needs a draw whose winners are sure of room, and a rank cannot know when its feeder will give room back.

**Why it does not say "unknown".** I found no sound way.

| Way | Against it |
|---|---|
| `chance` is NaN, or raises | The documented loss divides by it. Training would stop for as long as the overload lasts, where now one rank's samples weigh too little. |
| A flag beside the number | The number stays wrong, and the stagers thin and replay by it. The flag would lack where it matters most: a put that is cut has no sample to carry it, and samples that left before a cut cannot be told of it. |

The ledger does count every such drop, by rank and kind, as [bias](../docs/ledger.md#bias).
