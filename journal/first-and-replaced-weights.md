# Whose weights a run begins with, and how a script replaces them

## The problem

In a run that has never trained, a trainer with other weights may be a correction (363) or a joiner that drew its own (242). The leader guessed from whether
it remembered a holder. In a trained run, weights that a script had loaded were discarded in silence, while its new rate was taken.

## First weights

Each commit now names the first weights that it was trained from: their digest, the job that gave them, and how often the run had been resumed then. One function,
`choose`, reads that on the stager and on the leader. Where it cannot tell, the trainer is refused with both cures.

The log state seemed the place for it, but that changes before the swap lands. A stager that saw it early would have its trainer load the *old* checkpoint,
and if the leader then died, the new weights would be gone. The commit changes with the version, in one swap. For the same reason, an assignment no longer shows first weights as a restore before they land.

The digest is of the model alone, at the loop's start. A replica's first digest is from the constructor, before a script may have loaded anything.

One timer is left. A trainer that is started by hand waits 1 s before it acts on whether anybody holds the weights, as that news may be older than a holder's death.

**Limit:** once a run has closed untrained, its weights stay open to replacement until it trains or takes others, even if a trainer with the same ones has come and gone.

### After a crash of everything

A power cut between the first weights' commit and the first update left a run that refused the very command that began it: the new launch has another job, and its script another draw.
But "restarting processes is all it takes".

| Option | Why not, or why |
|---|---|
| Load the run's | Right for a draw, but a script that was corrected after a crash would be overruled in silence, which is 363 again. |
| Take the new ones from any other job | A job that only joins a live run would replace weights that the first job had loaded from a file. |
| Go by the log state's `outages` | One is presumed at each change of leader until a feeder writes, and an idle feeder writes nothing. |
| **Take them if the leader's process and every stager are newer than the last trainer that held them** | Chosen. The run is then as at its first start, when the first trainer's weights are taken too. Nothing trained is lost, and the new version has a higher number. |

A trainer of the same job, or with `HEADRACE_JOIN=1`, still loads.

## Replacing trained weights

The same script is run again by restarted and late trainers and at each requeue, so the request needs an identity.

| Option | Why not, or why |
|---|---|
| `True`, known by the weights' digest | A new, unseeded head gives each start another digest, so each requeue would go back. Nor could one go back to the same file twice. |
| The version to replace | A restore takes a number first, and a stale number looks like a request that has been met. |
| A name | The run must remember all names, or an old script sends it back. |
| **A number that must rise** | Chosen. The run keeps one integer, and the warning can print the next. |

It uses version 0's path: a checkpoint from one trainer, and one swap for the version, its commit and its model. Unsaved versions are restored first.

What of the samples in the replaced versions? A file of weights does not say what it was trained on. To call them `rolled_back` is false for those before the export,
and would empty the reservoirs (I13), which are the only way to learn those steps again. So committed versions stay in the history, and the version that follows says that it `replaces` them.
A command that goes back to one of the run's own checkpoints would know better.

A wrong guess: I took a `VersionRun` with no `restores` for the sign of training. Updates extend the run of the restore before them, and the simulator's P2 check caught it.

## The rules, as the leader applies them

A new trainer whose fingerprint is not the run's is refused, unless none with the run's is attached, or has held a version on a live stager. Then it waits,
and the leader takes its fingerprint once the current version is a commit's state, after a restore if need be. Its replica loads that state as it is, and
changes the settings as part of the next update. No replica applies an update that names another fingerprint than its own (I3). See [the journal](habits.md#other-hyperparameters).

*First weights* are a script's own. They are stored like version 0's, and one swap makes them the next version, which restores itself, with its commit and its model.
No round is planned while that swap is on its way, and until it lands the run is as it was. They are taken only at a saved version, while no trainer is active,
and no absent trainer or unreached node is waited for (I20). Every commit says which first weights it was trained from, so the choice rests on nothing that a crash forgets (`protocol/replica/first_weights.py`):

| A new trainer | Then |
|---|---|
| has a higher `replace_weights` than the commit | Its weights are taken, also in a trained run (C4). |
| comes to a trained run, or has the run's weights and settings | It loads. |
| has another model, or the same weights with other settings; or the run has closed since it took its own | Its weights are taken. |
| has the commit's `HEADRACE_JOB`, or `HEADRACE_JOIN=1`; was attached when the run took its own; or finds a live holder | It loads. |
| is any other | It is refused. |
