# One answer to how a run ended

**Problem.** A run is closed in the same way at its end, between two jobs, and by a launcher that gives up. Followers, attached runs and `status` each told those apart by their own reading of the files, and disagreed:
bugs [3005](bugs/bug-3005-followers-end-at-a-requeue.md), [3006](bugs/bug-3006-attached-run-succeeds-on-a-failed-simulation.md) and [7007](bugs/bug-7007-attached-job-outwaits-a-failed-simulation.md). After `scancel`, `status` said "Paused" for ever.

**Chosen.** `conclude`, in `client/outcome.py`, is pure, and says of the run and of its simulation whether each is running, paused, finished, failed or unknown. It needed two facts that nothing had.

- *Whether the simulation came to its end.* A failure was recorded, and its absence meant three things: finished, not yet exited, and ended by the launcher. The record now has `is_simulating`.
- *Whether a job follows.* A job that is cancelled in the queue runs no code, so only Slurm knows.

| For the second | |
|---|---|
| A time after which a pause has lapsed | A queue can take days. |
| A small dependent job that records the cancel | It needs an account and a partition, and waits in the queue itself. |
| Each reader calls `squeue` | Every rank may have a follower. |
| **One reader calls it, and leaves the answer in a file for 10 s** | Where there is no `squeue`, or it is another cluster's, the pause stands. |

**The first plan** was not to note `goes_on` when a job gives up. But that field is right for what a job uses it for: if Slurm or the user requeues this job, it should go on. It was wrong only as a promise to others, who no longer read it alone.

**A wrong guess** was that the run's own record speaks for its simulation. With a job for each side, a tester cancelled the training's, and an attached run failed beside a simulation that finished. That job's word now counts.

**The other leads.**

| Lead | |
|---|---|
| A `stop` while a job that only trains is queued, with no close | Real, and fixed with [3008](bugs/bug-3008-detach-forgotten-in-a-pause.md). |
| No watchdog while a node waits for its trainers | Fixed. It matters more, now that the wait has no limit. |
| `USR1` before its handler is set | The handler is now set before Slurm is asked anything. Python's own start is still uncovered. |
| A member that no longer fits, within `--min-simulation-nodes` | The job now requeues. |
| A refused job has deleted a retrain's order | Real: a job in the queue would have gone back to its first command. The order is put back. |
| `--join` exits at its time limit with no commit | The first job's trainers hold the same version. If they have all gone, the training since the last commit is undone, as after any crash. Not changed. |

**Cost.** `exits.json` and `starts.json` have more fields, with defaults that read an earlier release's record as before.

**Tests.** `tests/cli/test_outcome.py` has the stories, and checks invariants on every combination of the inputs. `python -m tests.slurm.draws` plays random events on a real Slurm. Of its first 50 draws, 49 ended truly. In the other, the test's own cluster had too few nodes left to start the requeued job.
