# 7113: `--warn` kills a solver that a script has started

**Found** by independent testing, under `proctrack/pgid`. The solver wrote 10 of its restart file's 50 parts.

**Cause.** The signal kills the script's shell. Slurm takes the task for ended, and kills what it has left, and every other task. A preemption's SIGTERM does the same, and so does a rank that exits with 143 after its own file.

**Fix.** Each rank runs under `launch/slurm/task.py`: see [the decision](../warned-ranks.md).

**Test.** `tests/slurm/test_task.py` has a table of signals, ways to send them and ways to start a solver. `tests/slurm/test_usual_site.py` has it on a real Slurm.
