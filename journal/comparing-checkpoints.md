# Which checkpoint is the best, and what a score rests on

This ends N28, 3048, 3051 and 8037, and rewords 860, N30 and N39.

**The problem.** "Best" was the lowest held-out loss, and each of those was of one new batch a trainer. Equal weights got losses up to 0.28 apart.
Worse, a later draw has later steps, so where the physics gets harder the earliest checkpoint wins. With samples of 80 MB a loss rested on the one
sample that fitted in 64 MB, and named the whole run.

## Options for "best"

1. *Refuse unless `best_by` is set.* It is honest, but leaves the user to compare the same losses by eye. Kept only for where nothing else can be done.
2. *Keep the best's weights in each trainer, and score both on each new draw.* That is exact. But it takes another copy of the weights, which joiners, teams
   and resumed jobs would have to be sent. Not built.
3. *Score each draw twice, at two evaluations in a row, and add up the changes.* Each link adds the weights' jitter, and there may be hundreds between two checkpoints. Rejected on paper.
4. *One fixed set.* It can only be drawn from the run's start.
5. **A set that is kept until the held-out samples have grown by a factor,** and then replaced. The version at the change is scored on both, which links them by a ratio.

`python -m tests.stager.best_checkpoints` trains a model of 48 random features by SGD, with 12 checkpoints. In half of the runs noise spoils the weights from some checkpoint on.
The truth is each checkpoint's loss on all 3,840 held-out samples of the run. The choice is made by the real buffers, grades and history, with batches of 32.
A cell has the share of 40 runs that chose the truly best, and one within 5% of it; then the mean and the worst ratio of the chosen one's true loss to the best's.

| Stream, trainers | As it was | 1 batch, renewed at 1.25 | 8 batches, never renewed | 8, at 2 | **8, at 1.25** | 8, each time |
|---|---|---|---|---|---|---|
| steady, 1 | 22%, 48%; 1.13, 1.6 | 22%, 55%; 1.05, 1.2 | 65%, 95%; 1.01, 1.1 | 62%, 92%; 1.01, 1.1 | 70%, 98%; 1.01, 1.1 | 75%, 98%; 1.01, 1.2 |
| harder, 1 | 0%, 5%; 1.45, 2.4 | 22%, 52%; 1.06, 1.2 | 68%, 98%; 1.01, 1.1 | 70%, 98%; 1.01, 1.1 | 68%, 92%; 1.01, 1.1 | 60%, 88%; 1.02, 1.1 |
| easier, 1 | 35%, 65%; 1.06, 1.3 | 35%, 50%; 1.06, 1.3 | 80%, 98%; 1.00, 1.1 | 62%, 92%; 1.01, 1.1 | 72%, 98%; 1.01, 1.1 | 72%, 90%; 1.01, 1.2 |
| drifting, 1 | 18%, 35%; 1.32, 3.0 | 18%, 32%; 1.34, 3.0 | 40%, 45%; 1.28, 3.5 | 52%, 70%; 1.13, 3.5 | 60%, 88%; 1.02, 1.2 | 65%, 85%; 1.02, 1.5 |
| steady, 4 | 25%, 52%; 1.05, 1.2 | 48%, 78%; 1.03, 1.1 | 62%, 98%; 1.01, 1.1 | 78%, 100%; 1.00, 1.0 | 88%, 100%; 1.00, 1.0 | 85%, 100%; 1.00, 1.0 |
| harder, 4 | 0%, 0%; 1.69, 2.4 | 40%, 75%; 1.04, 1.2 | 68%, 92%; 1.01, 1.1 | 78%, 100%; 1.00, 1.0 | 80%, 100%; 1.00, 1.0 | 80%, 98%; 1.01, 1.1 |
| easier, 4 | 52%, 80%; 1.02, 1.1 | 45%, 80%; 1.03, 1.1 | 78%, 98%; 1.00, 1.1 | 78%, 100%; 1.00, 1.0 | 80%, 98%; 1.01, 1.1 | 82%, 100%; 1.00, 1.0 |
| drifting, 4 | 28%, 50%; 1.13, 1.6 | 48%, 70%; 1.07, 1.7 | 38%, 45%; 1.28, 3.5 | 62%, 82%; 1.05, 1.5 | 57%, 82%; 1.04, 1.4 | 78%, 92%; 1.02, 1.4 |

- **The same samples alone** take away the bias of a stream that gets harder (1.45 to 1.06). But the first guess, that one batch would then do, was wrong: it found the best in a quarter of the runs, and did nothing for a drift.
- **Eight batches** bring the mean to 1.01. They are taken only where 32 evaluations lie between checkpoints, so comparing adds at most as much again as the evaluations cost, and far less with many versions in 30 s.
  A test has under 2, 1.4 and 1.2 times the batches, for 1, 8 and 100 evaluations between checkpoints. A run whose versions take over 0.2 s gets the second column, unless it evaluates more often or saves less often.
- **Renewing** matters only where the stream drifts (1.28 to 1.02). To renew at every checkpoint did as well here, and better on one row. It was not chosen because each link adds its error, and a day has 2,880 checkpoints, not 12. That was not measured.

The stagers learn of a checkpoint from `is_saving` in the assignment, since a large one is committed long after its version. As before, what is scored is the first evaluated version at or after the checkpoint's, and not its very weights.

**What cannot be compared.** The sets are only in the stagers' memory, so a resume begins a new *series*. The last weights of one job are the first of the next, but neither job scores them, so to link
the two there would be a guess. `best` then refuses, and lists the best of each series. Checkpoints of formats up to 7 have no comparisons, and keep the order that their release gave them.

## Enough samples

The trainers together score at least 16, in as many batches as that takes. With 32, a lone trainer with batches of 16 would have paid twice what it did; with 16, only those with smaller batches pay, and a batch of 2 costs 8 forward passes in 20 steps.
The default room grows to 64 samples, up to a third of the samples' memory, which is what each of the other two buffers then has. In 4,000 MB that is 14 samples of 80 MB, where there was one. If fewer than 16 fit, the log says so.

## Steps, and what is missing

`steps` had two meanings: where the samples are from, and of what they are a fair draw. Each fix for one broke the other (3025, 3046, 3048, 3051). It is now read from the samples, and the inference from eras is gone.
What could not be drawn is `missing`. The leader keeps each era's kinds, members and steps, and the stagers tell it what they leave out of a save. `forgotten` takes those too.
The commit pointer has only the span of each checkpoint's steps, since every swap carries it.

## A pool of metrics that is cut

To list the names that were dropped has no bound. So a pool only says that it was cut, and a later pool then keeps just the names that every cut part has. A name that all gradients give is always among them.

## The verdict

"Diverging" was a diagnosis, and wrong once in 189 sound runs that began trained. It now says what was measured: by what factor the loss rose, and since which version. Its rule is unchanged, so it is still silent on some.

## Tried from outside

Six real runs set the weights to a known distance from the truth in each version, on a stream that gets harder, and recorded what `evaluate` was given. They had a team on an ensemble, samples of 4 MB, a loss that crosses 0,
a killed stager of two, two killed keepers of three, and retrains with and without a resume. The best was the nearest kept checkpoint in each. With its only stager killed, a run refused, and named the right one of each series.
All 874 losses had just the steps, samples and mean of the batches without `is_repeat`. Five rested on 8 samples, while one of two trainers was away. The stager with large samples held 689 MB at version 200, and 671 MB at 700.

The table's simulation was then given other losses, in 30 runs each of a steady and of a harder stream.

| Loss | Within 5% of the best | Worst ratio |
|---|---|---|
| As above, or shifted to be negative, or to cross 0 near the best | 97%, 93% | 1.1 |
| Shifted to cross 0 halfway | 87%, 93% | 1.3 |
| One checkpoint is 10^4 times worse, unevenly over the steps | 80%, 73% | 1.5 |

A spike costs most, probably because that version may be the one that links two draws, and its ratio says little of sound weights. Putting a renewal off at such a version was not tried.

**A crash.** With several batches in an evaluation, a `close()` inside `evaluate` made the next one be read from memory that had been given up, which raised `ValueError`. A team's test showed it. The evaluation now ends there.
