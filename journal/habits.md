# Metrics, progress, a main trainer, and other hyperparameters

**Problem.** Ordinary loops lean on things that a run lacks: a known number of steps, a rank 0, collectives, and a checkpoint that the script may
edit as it loads it. Each stand-in must give the same bits on every replica at a version (P3), also on one that catches up from a log of updates.

## One mechanism: the decision

A decision is made once, is durable, and reaches every replica with its update. So whatever all must agree on is written into it (`protocol/round/annotation.py`).

| What | Chosen | Not chosen |
|---|---|---|
| Metrics | Pooled by each stager and then by the leader. Only the pooled values are recorded. | In the all-reduce: the leader never sees the result, and names would have to be fixed at the start. With each contribution: 16 metrics from 512 trainers would be, by arithmetic, some 150 KB a version. |
| Progress | The furthest step and the samples offered, as the leader knows them | The steps in a trainer's batch: they differ by trainer, and replays go back. Steps alone: an ensemble's members each count from 0. |
| Main trainer | Named by each decision, and kept while its stager says that it is attached | The least id among the contributors: a trainer that saves a plot misses a round, so the role would move just because it was used. |
| Minima, maxima | New records only, pooled by `max` on the metrics' path. Most versions list none. | As buffers: the mean of trainers' minima is no minimum. |

In nine runs that killed the main trainer, one version had no main trainer in seven, and two in the other two.

A running mean and variance are ordinary buffers. Each trainer makes Chan's update with its own batch, and the changes are averaged. That loses only
the spread among the trainers' new means, which falls with the square of a batch's share. Sums of squares would be exact on paper, but travel in single
precision, which has no digits left for a pressure of 10<sup>5</sup> ± 10.

The moving average is part of the replica, not of the model. As buffers it would have trebled the vector, and as a step hook it would rule out `step_ahead`.

## Other hyperparameters

A trainer is admitted by its fingerprint, which covers the rate, so a resumed run refused a lower one. And had it been admitted, loading the checkpoint would have brought the old rate back.

| Option | |
|---|---|
| Change the settings as the checkpoint is loaded | One version would have two states, against P3 |
| A version of its own kind, which only changes settings | The log of updates, the audit and the simulator would each need a new case |
| **Make the change part of the next update** | Chosen. The state notes which settings it was made under, and a replica whose script has others adopts them before it steps. A restore to an older checkpoint adopts them again, with no further code. |

The leader changes the run's fingerprint only while the current version is a commit's state, so newcomers need not catch up across the change.
P3 does not rest on that: each decision names its fingerprint, and a replica with another reloads instead of applying it.
Rounds were at first also held while the change was being published. A scripted race, in which an old trainer joins just then, showed that this guarded nothing,
and found a real fault: the new trainer was refused under the old layout, and the old one under the new. Newcomers now wait until the change has arrived.

The first design allowed the change whenever no trainer was attached. A test of long standing showed why not: with every trainer gone for a moment, a stray one
with a wrong rate would take the run over and lock the right ones out. So a stager remembers that it has served the run's model, and the change is open only while none has:
that is, when the run has been started again.

A schedule is replayed to the same count of steps, and not begun again. Otherwise halving the rate late in a cosine would raise it.
