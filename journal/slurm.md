# Slurm, and keepers that change hosts

All of this was run on Debian's Slurm 22.05.8 and etcd 3.4.23, on one busy 32-core machine. Each of up to eight nodes was
a set of namespaces with its own address, host name and `slurmd` (`tests/slurm/site.py`). No real cluster, parallel file
system or GPU was tried. The tests' jobs run as root. The script was also run once as written by the user `nobody`, through
a warning, a requeue and an audit: with 50,736 samples unseen, the requeue came 33 s after the signal.

## Moving etcd

A requeued job gets other hosts. etcd keeps its members' addresses in its log and changes them only by a vote, for which
they must meet at the old addresses.

| Option | Verdict |
|---|---|
| `--force-new-cluster` on the longest log, then add the others | etcd's own advice. After `kill -9` of all three, it **lost the last acknowledged swap in 5 runs of 8**. It drops entries that it does not know to be committed, and that knowledge reaches the disk late. A version number would be reused. |
| Found a new cluster from `head.json` and the segments | They lag the versions in etcd, so the same. Not tried. |
| Ask Slurm for the same hosts | A failed one never comes back. |
| Fixed names, through a proxy that stays | Every swap would pass through Python, and a paused keeper would pause its etcd. Not tried. |
| Edit the addresses in etcd's files | Three formats, none of them public. Not tried. |
| Run all members on one machine for a moment, behind a proxy, and let them vote | Chosen. |

etcd calls its peers through `HTTPS_PROXY`, so a proxy of fifty lines makes the old names lead to local ports. Their
certificate is derived from the secret, so it can list the old names too. Who starts first is decided by the roll call's
rule ([etcd.md](etcd.md)), and Raft does the rest.

One cluster was killed just after a swap and moved twice, 25 times over. A keeper's directory was deleted in 9 of those
rounds, and the first move was killed at a random moment in 8. No swap was lost. The second move took 0.4 to 0.7 s.

A move that is cut short leaves old and new addresses mixed, so `former-keepers.json` lists every address with its keeper.
Hosts can change places between jobs, so each job takes ports that the run has never used.

## What Slurm did that we had not expected

- **`srun` exited with 0 when the simulation's only node failed.** The first job took that for the end of the simulation,
  and began to close the run. Now an exit counts only once `squeue` shows all of the step's nodes still in the job.
- **With `--no-kill`, a job outlives its batch script.** We had expected a requeue when the first node failed. Slurm left
  the job running, with its steps and with nobody in charge. Now the other nodes notice, ask Slurm, and requeue it.
- Draining took as long as it was allowed. With full buffers, the first version trained on for more than two minutes
  after the time limit's signal. `--drain-s` now bounds it, and the test of the time limit runs with its default and with
  default buffers.
- A requeued job is warned anew, at Slurm's next look at time limits, which it takes every 30 s.

## When has the simulation finished?

Asking `squeue` cured one case of a wider fault. When PMIx could not make its socket, `srun` said "task 0 launch failed",
exited with 0, and the job closed the run for good. By hand it did so 4 times of 4, on one node and on two. Its exit code is
the worst that any task has reported, and a task that was never launched reports none.

| Option | Verdict |
|---|---|
| Ask the ledger whether the ranks closed | A simulation need not open a `Producer` on every rank, or at all. |
| Ask `sacct` | Not every site keeps accounts. |
| Read `srun`'s messages | They are no interface, `--quiet` hides some, and the log is cut back. |
| A shell round each task, which notes its status | Slurm signals either a task alone or all its descendants, by the site's settings, so the shell would lose `--warn`'s signal or double it. It would also break `--multi-prog` and `--bcast`. Not tried. |
| A task epilog, which notes that the task has exited | Chosen: the command is untouched. It did not run for tasks that failed to launch. |

The epilog is not told the task's status, so that still comes from `srun`: 2 for a missing program, 137 for a cancelled step.
That leaves one gap, which we have not seen: a task fails, its epilog runs, and `srun` gives up before the status reaches it.
An epilog that cannot write its note errs the safe way: the simulation is started again.

The two checks at a job's start now count an answer from each node. Headrace's own step, also in a joining job, never had
this fault: whatever its exit code, it has ended early unless the keepers' directories show that the run has closed.

## The shape of a job

One step runs a small supervisor on every node, and restarts are local. A step for each role would have let Slurm do that,
but 4,608 nodes would need as many `srun` processes on the first node. The simulation is a step of its own, so that its MPI
sees an ordinary `srun`. Slurm is asked about nodes only when something is amiss.

The time limit closes the run, as `headrace stop` does, and does not merely commit. Stagers then sign off, so their samples
are not reported as lost in a crash, and no version is undone.

Following the guide once: a job took 3 to 5 s from placing its keepers to starting the simulation, and 3 s from the signal
to the commit, with little staged. With `SlurmdTimeout=10`, a simulation node that lost power was replaced after 32 s.
