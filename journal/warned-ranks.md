# Letting a warned rank write its restart file

**The problem.** Slurm ends a task's other processes when the task exits, and with `--kill-on-bad-exit` every task when one fails. A warning, or a preemption's notice, sets both off by accident ([7113](bugs/bug-7113-warning-kills-a-scripts-solver.md)):
it kills the shell of a script that started the solver, and a rank that exits with 143 after its file ends those that are still writing.

Sites also differ in whom a signal reaches. Under `proctrack/pgid` and `linuxproc` every process of a task gets it. Under `cgroup` only the task itself does, as I remember its source; no such site was at hand.

| Option | Why not |
|---|---|
| Start the tasks with the signal ignored, as was advised | A shell cannot trap a signal that was ignored when it began, so a script's own `trap` would stop working. For SIGTERM, a solver with no handler would run on. It does nothing for an exit with 143. |
| Send the warning only to processes that catch it | bash catches every signal once a script has `trap ... EXIT`, and then dies of it. And a notice is Slurm's to send. |
| `--kill-on-bad-exit=0`, with the launcher deciding | Slurm still kills the solver when its shell has gone. |
| Hold the task in its epilog | Slurm allows a task's epilog only a few seconds. |
| A wrapper in `sh` | It would run inside any container. But it cannot adopt orphans, and a command in its background ignores SIGINT. |
| **A wrapper in Python, with no site packages** | Chosen |

None of the others was built; each was ruled out by how the shell or Slurm is known to work.

**How it works.** `launch/slurm/task.py` adopts orphans, and otherwise ends as its command did. Only once the launcher has filled a file does it outlast its orphans and exit with 0. A signal alone is not enough for that:
a user may send USR1 for a periodic checkpoint, and a later crash must not pass for success. Since a notice reaches the ranks before the launcher, a rank that fails after SIGTERM waits up to 15 s for that file.

An idle child shows whether Slurm has signalled the whole task. If it has not, the wrapper passes the signal on, and again to the orphans of any process that died of it. So a solver gets each signal once, at either kind of site.

**The cost.** Two small processes for each rank, and one start of Python with no site packages. At a site that signals only tasks, a signal comes 0.5 s later. `srun` options that replace or move the command (`--multi-prog`, `--bcast`, containers) need the step in the changelog.

**Not tried:** `proctrack/cgroup`. There Headrace's own step may not see a notice either, since its task is a shell. The job then learns of it only when the simulation exits.
