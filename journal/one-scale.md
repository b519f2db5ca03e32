# One scale for a run's checkpoints

This ends [1101](bugs/bug-1101-best-checkpoint-deleted.md), [8102 and K73](bugs/bug-8102-best-refused.md). [Grades](comparing-checkpoints.md) link versions that were scored on the same samples.
A resume, a restart or a `forget` takes those samples away. The question is what grade the next version gets, at such a *seam*.

The table is from `regrets` in `tests/stager/best_checkpoints.py`, with `job=4`: one trainer, 12 checkpoints, and so two seams. A cell has the share of 30 runs that chose within 5% of the truly best, and the worst ratio of true losses.

| Grade at a seam | Steady | Harder | Easier | Drifting |
|---|---|---|---|---|
| No seam, for comparison | 97%, 1.1 | 93%, 1.1 | 100%, 1.0 | 93%, 1.1 |
| No grades: the lowest held-out loss | 33%, 1.4 | 10%, 1.8 | 70%, 1.2 | 27%, 2.2 |
| Its own held-out loss | 63%, 1.1 | 0%, 1.7 | 100%, 1.0 | 73%, 1.3 |
| That loss, restated as the last five were (their median) | 70%, 1.1 | 7%, 1.7 | 100%, 1.0 | 73%, 1.3 |
| The last grade | 90%, 1.1 | 83%, 1.3 | 93%, 1.2 | 90%, 1.2 |
| The last grade, unless the restated loss is off by 1.5 times | 90%, 1.1 | 20%, 1.3 | 97%, 1.1 | 90%, 1.2 |
| The same, by 2 times | 90%, 1.1 | 70%, 1.3 | 93%, 1.2 | 90%, 1.2 |
| **By 2 times, restated as the last three were** | 90%, 1.1 | 77%, 1.3 | 93%, 1.2 | 90%, 1.2 |
| By 3 times, likewise | 90%, 1.1 | 83%, 1.3 | 93%, 1.2 | 90%, 1.2 |

- **The first guess was wrong.** Restating the loss looked better than assuming that nothing had changed, since it uses a measurement. But that measurement is one draw, and on a stream that gets harder the median lags behind. Weights change less in one interval than that.
- **The last grade alone is blind.** None of these runs diverges just at a seam. One that does would tie with the last sound checkpoint, and win as the later. So the restated loss decides once it is far off. The factor is 2 and not 3, since it is also the most that can go unseen.
- **A restated loss never makes a new best by itself.** When spoilt samples are forgotten, the held-out loss falls by any factor with no learning. It may come down to the best grade so far, as after a retrain, and no further.

**Not built.** Scoring the last weights at the close and again at the start would make a resume exact, but not a `forget` or a crash, so the estimate would be needed all the same. Keeping a panel's losses by batch saves little: a batch is drawn from the whole run, so nearly each has some forgotten step.

**What is left.** A change of under twofold just at a seam is not seen, and a hundred seams were not measured. So the lowest held-out loss is kept too, and `best_by = "loss"` finds it.
