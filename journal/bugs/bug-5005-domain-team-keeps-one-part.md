# A team that split the domain kept the statistics of one part

**How it showed.** Independent review and testing. The export had a maximum of 3.1 for 269.3.

**Cause.** `Teammate.mean` kept one trainer for each place along `"data"`. That also made the loss, the metrics and the held-out scores those of the last part.

**Fix.** Trainers with the same rows are pooled: extremes by their maximum, and the rest by their mean, with the rows counted once.
Reading found one more: a mean of the parts' variances lacks the spread between their means. Teammates now take their moments about the team's mean.

**Cost.** One more exchange within the team for each gradient of a model with a `RunningNorm`.

**Test.** `tests/team/test_statistics.py`.

**Two leads, from reading.** Copies of a gradient were compared by the norm of a sample, which misses a change of sign or order. They are now compared by their whole norms, which reads each once more, and along one direction.
A tensor-parallel weight that the team averages at `step` was sent from its hook before that. It now waits. We did not see either give wrong weights.
