# Slurm after 22.05

The tests had run only on 22.05. We looked up each option, `squeue` field and variable that we use in the source of the nine release lines from 22.05 to 26.11, and ran `tests/slurm` on 26.11.2.
The tests take whichever Slurm is first on `PATH`. For a newer one they needed a `munged` on each node, and `CgroupPlugin=disabled`.

All our options and fields exist in all nine, and the 47 tests of the last release passed on 26.11 unchanged. They had missed these:

| What | Now |
|---|---|
| From 23.02 on, a job's `Command` has no arguments | [Nothing reads them](jobs-are-told.md) |
| From 23.11 on, `srun` takes `--cpus-per-task` from the job, and then ignores `--whole`. Before, `SRUN_CPUS_PER_TASK` did the same. | Headrace's own steps get none of the variables for a task's resources |
| A step that asks for no GPUs repeats the job's request, so `--gpus-per-task=1` gave all of a node's trainers one GPU | See below |
| `squeue` prints `INVALID` for the time left once a job is over its limit, which was read as no limit | An answer in an unknown form is no answer, and the close hurries |
| Any text from `squeue` with status 0, as from a site's wrapper, was read as a queue without our job | Likewise. Inside a job, the answer must also list that job. |
| With no row for the job, it was taken to have been submitted in 1970, and so before any stop | The job is refused |
| `SINFO_*` and `SCANCEL_*` filter those commands, as `SQUEUE_*` does | They are left out too |

## A node's GPUs

Two nodes of four GPUs, a job with `--exclusive --gpus-per-task=1`, and a step with one task on each. 22.05 and 26.11 agreed.

| The step asks for | Its tasks see |
|---|---|
| Nothing | 1 and 1 |
| `--gpus=8`, which was our first guess | 4 and 1. With 4 and 2 in the job, `--gpus=6` is refused. |
| `--gpus-per-node=4` | 4 and 4 |

So a job with `--gpus=8` had the same fault. The step now asks by the node, for the least that any node has. That comes from `scontrol -d show job`, which follows a node's failure.
`squeue`'s `tres-alloc` was the second wrong guess: it has GPUs only at a site that accounts for them. The check and the probe ask for no GPUs.

## OpenMP's binding

Sites tell users to export `OMP_PROC_BIND` for ranks that each have cores of their own. A node's trainers share all its cores, so each was bound to the first.
Giving each trainer a slice of the cores would keep the variable's meaning, but would also have to place teams, stagers and keepers. Both launchers instead pass those variables only to the simulation.
