# The launcher

`LocalRun` starts the same processes as a cluster would have, so that tests, benchmarks and the demo exercise nothing
special. Fault tests freeze and kill those processes, and are themselves killed by time-outs. That set the requirements.

## Leaving nothing behind

| Option | Why it is not enough |
|---|---|
| Clean up on leaving the `with` block | SIGKILL skips it, and a frozen process does not act on SIGTERM. |
| `prctl(PR_SET_PDEATHSIG)` in `preexec_fn` | Python code between fork and exec can deadlock when the launcher has threads, and a test process with PyTorch has them. |
| The same from a small script that then execs the command | The kernel sends the signal when the *thread* that forked ends, clears it when credentials change, and does not pass it to a command's own children. |
| A warden that kills process groups when its pipe closes | It misses a process that the launcher had forked but not yet named. |
| A PID namespace or a cgroup | Not open to every user. |

We use the script and the warden together, since each covers the other's gap, and start every process from one thread
that lives as long as the run. These were reasoned out, not raced. `tests/cli/test_supervision.py` ends a launcher with
SIGINT, SIGTERM and SIGKILL while some of its children and grandchildren are frozen and all ignore SIGTERM. A process
that leaves its process group on purpose is beyond both.

## Knowing that the run has closed

The phase on disk says `closed` from the moment that a finished run is started again, and a launcher may have no route
to keepers in a network namespace. So the launcher goes by a keeper's exit with 0. Keepers get `--resume` at their first
start only, or one that was restarted during the close would open the run again.

After that, a trainer that is evaluating its model should be waited for, and one that was still importing PyTorch never
will end. No time limit suits both. The ledger does: a trainer that contributed, or a rank that closed its stream, is
waited for unless it does nothing for 20 s; the others are ended after 3 s.

## A mistake in a script

A mistyped name in a trainer took four starts to end a run, each importing PyTorch: 29 s for a new user, and 21 s in the runs below.

| Option | Verdict |
|---|---|
| Give up at any first failure | One lost device would end a day's simulation |
| Give up if nothing has been trained on yet | Misses `print(los)` after the first `step`. For ranks it races with the count of what was offered. |
| Give up on the exceptions of wrong code, such as `NameError` | Misses a wrong shape, which is a `RuntimeError` like a lost device |
| Either of the last two, at a process's first start only | Chosen: `launch/mistakes.py` |

It is `headrace run` that applies the rule, and `LocalRun` restarts as before, since programs that use it inject such failures on purpose. The run is
closed without draining, so `status` afterwards names the failure and is not "Out of touch". Seconds from the command to its exit, one run each, on a shared machine at a load of 57 and then 28:

| | Before | After |
|---|---|---|
| Trainer, `NameError` | 21.0 | 6.7 |
| Trainer, a wrong shape | 20.3 | 6.7 |
| Simulation, `AttributeError` | 7.9 | 2.0 |
| Simulation, `ValueError`, which still closes the run in the ordinary way | 7.8 | 7.9 |

The programs' output is shown by following their log files, for the reason below that they have no pipes.

## What `make demo` installs

It shared one set-up with `make test`. Now each has its own extra and its own stamp, and pip's output goes to a log. From a fresh clone, with PyTorch's CPU build:

| | Packages | `.venv` | Lines of set-up |
|---|---|---|---|
| Before | 127 | 2.61 GB | about 300 |
| After | 47 | 1.43 GB | 1 |

`make setup` afterwards brought it to the same 127. That clone was built with zlib's header hidden: the ledger's native decoder was left out, and the demo and its audit passed.

## Restarts, logs and ports

- A death by signal is always restarted, however often: it is somebody's fault injection or the kernel's doing. Four
  failures in a row with an exit code, each soon after its start, end the wait with the log's tail.
- Processes write straight to their files, which the launcher cuts back twice a second. Pipes would give an exact bound,
  but a launcher that is slow or frozen would then block a rank in `print`. Lines written during a cut can be lost.
- Keepers' ports lie below the ephemeral range. Otherwise any outgoing connection could take one while its keeper is
  restarting. Finding a port free does not hold it, so launchers also claim each triple by an abstract socket.
- Cores were first shared among ranks and trainers alone, which gave each three threads in the demo on 32 cores. A 20 s
  demo then took 414 CPU-seconds and reached an overload of 7.5; with one thread each, 59 and 3.7 (one run each, on a busy
  machine). Idle threads spin, and rounds wait for stagers. Now every process counts in the share.

## Where the example lives

`headrace demo` must work from an installed wheel, and a second copy under `examples/` would drift. So its one home is
`src/headrace/examples/turbulence/`, and it uses only `import headrace`.

## What each file in a run's directory is for

| | |
|---|---|
| `keeper-N/` | That keeper's etcd data, checkpoints, and the ledger's segments and archive. It holds no samples. |
| `carry-over/` | The samples that were [saved at the last close](../docs/guides/long-runs.md), unless `carry_over_dir` names another place. |
| `trace.json` | A few rounds' timeline, if `headrace trace` has been run. |
| `lightning/` | Under Lightning, the list of the best checkpoints, and an empty lock file for each trainer that is in its `fit` or was killed there. |
| `tensorboard/` | Scalars, if `headrace tensorboard` has been run. |
| `reached-N.json` | How far that keeper saw the run get. It lies outside `keeper-N/`, so that the run starts neither afresh nor from a backup if that is lost. |
| `former-keepers.json`, `begun` | For the next move: every address that the keepers have had, and that they have something to lose. |
| `job.sbatch`, `jobs/`, `task-ends/` | The batch script; what each Slurm job told its nodes; a line for each task of the simulation's latest start that has exited. |
| `finished-members` | A line for each member of an ensemble that exited with 0. The next launch strikes out those that the ledger shows a reason to run again. |
| `exits.json`, `launcher.lock` | The record of the latest launch: how the user's programs exited, and whether the close is only a pause between two Slurm jobs. And the lock that a launcher holds. |
| `retraining/` | The command that `headrace retrain` has given the launchers. A requeued job goes on with it, and a new launch runs its own. |
| `starts.json`, `simulation.lock` | How often the simulation has been started and, if it has a job of its own, how that ended. And the lock of whoever runs it. |
| `stop-asked` | `headrace stop` has been run since the latest launch, so a requeued job does not go on. |
| `logs/NAME.names` | The names that a trainer chose for itself, by which its launcher knows that it took part. |
| `logs/NAME.log` | Under `headrace run` or Slurm, each process's output. At 4 MB its end moves to `NAME.log.1`. |
| `logs/bridge-RANK.attributes` | The attributes of the ADIOS2 stream that a bridge reads, [for its successor](../docs/guides/adios2-and-openpmd.md#units). It goes as the stream closes. |
| `logs/overruns` | Only if a step broke the 500 ms: a line from each such rank, for the audit. At most 1 MB. |
| `logs/NODE.feeder` | The id of that node's last feeder, so that the next, or a reader of the ledger, can [report one that was never heard of](../docs/ledger.md#open-ranges). |
| `logs/headrace-*.starts` | A line for each rank that found no feeder on its node, so that it has an [open range](../docs/ledger.md#open-ranges) if none ever took its ring. At most 1 MiB a node. |
| `logs/headrace-*.ends` | A line for each rank whose ending is not yet in the ledger. If the node's feeder is down or dies, the next reports them. Whichever has them filed removes the file. At most 1 MiB a node. |
| `logs/headrace-*.left` | In an ensemble, the size of each ring that a finished member left with a paused feeder. The feeder removes the file as it wakes. At most 1 MiB a node. |
