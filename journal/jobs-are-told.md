# Slurm jobs are told, and guess nothing about each other

This ends bugs 2049, 8049, 2045, 3043 and N43.

## Whose ending is it? (2049)

A training job that starts after a simulation has finished may be the second of a chain of pairs, and must wait. Or it may be a spare for that one simulation, and must end.
The run's files are the same in both cases. `launch/slurm/chain.py` told them apart by searching the queued jobs' arguments and scripts for `--only simulation`.
It missed words in a variable and jobs not yet submitted. From Slurm 23.02 on it also missed the documented command, since `squeue` no longer shows a job's arguments.
Each miss closed the run with status 0, and a whole simulation went untrained.

| Option | Why, or why not |
|---|---|
| Read `SubmitLine` on newer releases | A finer guess. Variables and jobs that are yet to be submitted stay unseen. |
| Always wait | Nothing is lost, but a spare job holds its GPU nodes through 20 requeues. |
| Read the job's `--dependency` | Slurm removes a dependency once it is met. |
| **`--simulation-job ID`; without it, wait `--wait-s` and fail** | Chosen. No case ends with 0 by mistake. |

Only one case needed a new rule: a simulation that had *finished* at the job's first start. One that had failed or vanished already led to the same wait and failure.
That job's id is kept in `Lasting.found_finished`. In memory it would be lost at a requeue, and the requeued job would take the old ending for its own.
The old rule also counted an ending while the simulation's lock was held. A job holds that for a while after its ending, so the next pair's training could be misled. It went too.

**Cost.** A chain of training jobs for one simulation must now name it, or its spare jobs fail.

## A refused job (8049)

A new job removed the stop's mark, deleted the retrain's order and set `goes_on`, all before its checks. Three earlier fixes each put one of these back at a refusal.
Now `NewJob.take_over` makes all those changes, after the checks and the keepers' move, as `LocalRun` always did. `orders_kept_if_refused` is gone.

Writing the launch's record after the checks too would have been simpler. But `headrace stop` relies on seeing that record, and the checks can wait five minutes for a lock.
So the record comes first, and a refusal withdraws it. A stop that comes during the checks has a newer mark, and holds.

The simulation's side had a twin. A refused job overwrote `starts.json`, so a job that was requeued in its hand-over forgot that it had finished. `finished_job` now outlasts that.

## Feeders and the first run's close (2045)

When the first run stopped, its feeder told the ranks to stop copying, signed off from the attached runs, and exited at the close. The simulation's job then started new feeders.

Now a feeder of such a job asks once, when the first run stops, whether the stream goes on (`client/outlasting.py`). If so the ranks keep copying and the outlets keep sending.
Once the old keepers have gone it begins anew in the same process: 6 and 21 ms in one run, and the attached run's claims stay in the rings.

- Keeping the signed-off feeder for good was rejected: it has shut its sockets, so a rank that restarts could not offer its ring.
- Beginning anew right at the close was rejected: the keepers linger, and would end the new feeder again and again.
- A cached look at the disk was rejected: it could be half a second stale, and the real end of the stream would then pass for a pause.

On a real Slurm, through a requeue and then an end of the first training, the attached run was offered all 50,200 samples of its 251 steps, with no open range.
Our first test demanded that every step be *used*, and failed on crowded cores, where 12 steps were thinned away. It now reads the ledger.

**Left.** When the first run's next job moves the keepers, the step of feeders is replaced. That took about 5 s on crowded cores, for which the rings must have room.

## A failure that no file can carry (3043)

A node passed a trainer's failure on by its own exit status, but `srun` reports only its worst task, and one that was killed outranks any status. Now the node prints the name,
and the step's output goes to a file in memory. That replaces both the statuses and the empty files.

## Locks that do not hold (N43)

A free lock was taken as proof that no keeper or launcher lives. A job with `--no-locks` now leaves a file that says so. While it is there, or where `flock` itself fails,
the ledger's reader says "unknown", and a launcher counts as at work until Slurm says that its job has gone.

Where `flock` fails outright, as on Cray's DVS, etcd cannot open its database, and the keeper took that for damage and advised a new run. Launchers, keepers and `move` now try a lock first.
Refusing in `locked` itself was shorter, but would also have refused a simulation's job or a `retrain` there, which need no etcd.
