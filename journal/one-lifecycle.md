# One lifecycle for both launchers

**Problem.** `LocalRun` and `SlurmJob` each decided for itself when to start a member, when a drain is stuck, when to give up and how to close, in loops that slept and read the clock.
None of it could be tested without processes, the two had drifted apart, and whatever is added next, such as replacing the trainers, would have been written twice.

**Chosen.** `launch/lifecycle.py` is a pure machine. Its main event is one *look*, with all that the launcher sees, since launchers poll and a missed look must cost nothing. `launch/launcher.py` carries out the effects.
Its two subclasses say only how to look, and where a simulation is started.

| Weighed | |
|---|---|
| An event for each change | Each shell would have to remember and compare, which is the state that was to leave it. |
| The machine places simulations | Slots and nodes have nothing in common. It asks for the next start, and the shell says whether there was room. |
| Restarts of single processes in the machine | They happen on each node, in the supervisor, which both launchers already shared. |

## Where the two differed

| | Local | Slurm | Now |
|---|---|---|---|
| The stop after the last rank | Once a leader has been stuck for 3 s | Every 3 s | Local's, which gives feeders time after an election |
| Starts after `headrace stop` | Until the disk showed the drain | None | None |
| The sentence at a dead end | With the culprit's log | "fix what their logs say" | With the log |
| Most keepers keep failing | No stop is sent | A stop went to whoever had their addresses | No stop |
| A dead end before any training | Closes at once | Drained first | At once |
| A member that is given up | Silent until the end | Logged | Logged |

Four differences are meant. Three are `is_job`: a pause, giving up on a failed simulation without a whole drain, and more than 2 s to close an untrained run. The fourth is that `LocalRun` raises
the keepers' error to its caller, and sees an earlier launch's close through with keepers alone. Both of those are still in `local.py`.

## One record

`exits.json` took over `pausing`, `simulation-starts` and each job's `stop-asked`, and `launcher.lock` does the work of `exits.lock`. A job that cannot write a start into the record puts the start off, and one that cannot
read the record refuses to run: a `HEADRACE_RESTARTS` of 0 would have the simulation ignore its restart files. The counts of starts later moved to `starts.json` ([two-jobs.md](two-jobs.md)). These stay files:

| | Because |
|---|---|
| `stop-asked` | Another process writes it, also on a full disk. |
| `simulating` | Keepers read it, and `keeper --hold FILE` is documented. |
| `finished-members` | It is appended to for each of up to millions of members, and users are told to delete it. |

**A wrong guess** was that `launch/` would shrink by 600 lines. It grew by about 400, from 3,555, of which 70 are the kinds of job below. Only some 150 lines had really been written twice. The rest was
placement, which differs, and a machine's events, effects and shell cost more than the loops that they replaced. What was gained is that the rules stand once, and that their tests need no process.

## Kinds of Slurm job

A job believed its variables. One that is submitted from another inherits every `SLURM_*` that Slurm has no reason to overwrite: we saw the other's `SLURM_MEM_PER_CPU`, `SLURM_ARRAY_JOB_ID`,
`SLURM_CPUS_PER_TASK` and `SLURM_RESTART_COUNT` arrive. So the obvious fix for arrays, to requeue `$SLURM_ARRAY_JOB_ID`'s task, would have requeued the *submitting* job. The job now asks `squeue` what it is,
and drops the variables for what it did not ask for. A node's check reports failure in words, so that an error of `srun` is no longer blamed on the file system.

A heterogeneous job runs Headrace's processes as one step across its components. [two-jobs.md](two-jobs.md) says which of them trains.
All of this was run on Slurm 22.05 only, and with no GPUs.

## A launch that has never trained

It used to give up at once, with its simulation, on the guess that a script which has never worked was mistyped a moment ago. But the first batch may come after an hour's set-up, and run out of memory.
Now nothing that is running is ended, and `retrain` works before any trainer has joined: its trainer makes version 0, and then takes over from that. No change to the protocol was needed, only a refusal to delete.
Two quick ends remain, as they cost no simulation: a dead end before it has started, and `headrace run` at a mistake in a program's first minute. The cost is a job that simulates to its end with no training, if nobody reads its log.
