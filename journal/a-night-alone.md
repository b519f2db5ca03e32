# A night with nobody watching

Four ordinary failures threw training away, or waited for a person. `python -m benchmarks failures` plays each under overload.
These are single runs, on three cores of a busy machine, with Slurm 22.05. The promises held in all eight.

| Failure | At 4cb478ff | Now |
|---|---|---|
| Slurm preempts the job, with 20 s of notice | 69 versions undone; no samples saved, and 19,552 lost | 0 undone; samples saved, and none lost. The run had closed 2.2 s after the notice. |
| The weights overflow | 3 of the commits were not finite | 0. The run went back by itself, and trained on. |
| Every trainer hangs, with `wait_for_trainer_s = 10` | Nothing ended them; a kill undid 32 versions | All had exited after 20 s, and 0 were undone |
| The only training node is replaced by a second job's | 61.6 s with no version | 9.4 s, most of it that job's start and its import of PyTorch |

## Preemption

Slurm sends SIGTERM to every process of every step, and not to the script. So each must do something sensible by itself.

| For the trainers | |
|---|---|
| Block or ignore the signal, and drain as at the time limit | Both are inherited. A `multiprocessing.Pool` or a DataLoader ends its workers with SIGTERM and then waits for them, so it would hang. |
| A handler that does nothing | The script's workers still die, and a trainer in a long validation would miss the notice. |
| **A handler that exits** | Chosen. An exit already commits, for a team too, so nothing new can go wrong. The unseen samples are dropped, where a drain would have used a few seconds' worth. |

The handler is set only under Slurm's launcher, and only if the script has none. Everywhere, it would have made each end of a local run wait for trainers that have no stager left.

- Roles pass over the signal. etcd cannot be told to, so all three members end, and their keepers start them again. We expected to have to hide etcd from the signal, and did not.
- A wrapper such as `sh train.sh` dies at once, and the supervisor used to kill what it left. It now waits for the processes that have joined.
- A simulation may write a restart file at the signal and exit with 0, which would pass for its end. So the job asks Slurm for `PreemptTime` whenever a simulation ends. The nodes' word is only the cue.
- `squeue`'s time left is still that to the limit, so the close goes by `EndTime`.
- The job now requeues itself before Slurm does. That made `--requeues` end a job at its 21st preemption, so a preempted job is exempt.

## Weights that overflow

| Option | |
|---|---|
| Test the weights at each step | It costs every step a pass. |
| Keepers test the file | They do not know which tensors are trained, nor what the script meant to be infinite. |
| Trainers refuse to save, and the run waits for a retrain | A close, a leaving trainer and a retrain all begin with a commit. Each would need a case of its own. |
| **A trainer that is asked to save such weights gives up its version** | Chosen. A run with no replica is restored, and the leader needed no change. |

The test is a sum of each trained tensor, at a save or a load. Only a sum that is not finite leads to a count.
Up to `checkpoint_every_s` of the stream is still trained on in vain, and followers may get those weights meanwhile.

A count is held against that of the weights as they were built or last loaded. That is sound only because joiners are refused such a snapshot too.
A hook may prune to `-inf` as training goes on, and refusing that would undo a sound training for ever. So `-inf` counts only if a stock optimizer alone has made it.
We weighed taking a later finite gradient as proof of health. But the run that committed five infinite checkpoints had finite gradients.

With a mistake that recurs at the same update, each restore is followed by a commit that is due already. So the checkpoint creeps up to the last finite version.
That is why the verdict stays until the second commit after an overflow.

## Trainers that hang

Silence cannot tell a hang from a validation, and processor time cannot either, since NCCL spins. So the remedy has to be harmless to a sound trainer.

| Option | |
|---|---|
| SIGKILL | It undoes what only that trainer holds. |
| SIGTERM, with a handler | It needs the handler everywhere; see above. |
| **SIGINT, again, and then SIGKILL** | Chosen. Python has the handler, the exit commits, and the traceback shows where it stood. A team holds the first Ctrl-C and obeys the second. |

The stager's `absent` would have needed no pulse. But it covers only a trainer that owes a message, and a node's supervisor does not talk to its stager.
The trainer instead touches its `.joined` file 20 times in the limit, which by default is every 90 s. A call reads the clock, and nothing else.

Each restart doubles that trainer's limit, or a compile of 31 minutes would never end. Time before joining is not counted, so a script that hangs in its imports is not restarted.
A sole trainer that stays in one native call for 35 minutes is killed, and loses what is not committed.

## Nodes that are gone

The leader is told names, and forgets them once such a node answers. Keeping them in the log would have spared a second telling after a takeover, but a name comes back with the next job.
The job repeats itself every 5 s instead. It knows the names from the specs that each of the run's steps has left.

A node that fails in a `--join` job that goes on is still waited for, and so is a stager that `headrace run` no longer starts after a crash.

## etcd 3.4.28 and later

We read the source of each release, and did not run these. The gateway dials its own socket as `unix://NAME`. From 3.4.28 on, that line has gRPC 1.58 or later, which takes NAME for an authority and refuses it.
The 3.5 line changed the form to `unix:NAME` in 3.5.10, together with the same upgrade.

## In the outside check

The deck `night` has a hang of all trainers, a notice, and nodes that are gone for good. It is drawn only by name, so no seed has changed.
It also kills all trainers at once, which must undo nothing, and makes the weights overflow, by a step hook. Gradients near the largest float were tried first, and were refused. Each trainer records whether its weights are finite, and the judge requires that just those versions are undone.
