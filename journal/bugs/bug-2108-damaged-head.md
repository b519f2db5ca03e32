# Bug 2108: with a damaged `head.json`, the next job trained on nothing and exited with 0

**How it showed.** The simulation ran to its end beside a keeper that had found the run closed, and the launcher reported the earlier job's figures.

**Who found it.** Independent review and testing.

**Cause.** A commit pointer that could not be read was taken for a run that had never closed. A deleted one did the same.

**Fix.** A run with a ledger and no readable pointer is launched as after a crash: no rank starts until a leader has said how the run stands. If it is closed, the keeper has mended the file by then, and the launcher begins again with `--resume`. A Slurm job likewise goes on past that close.

**Cost.** One more start of the keepers, in that case only.

**Test.** `test_a_closed_run_is_resumed_though_its_only_commit_pointer_on_disk_is_lost`, in `tests/system/test_carry_over.py`. Slurm's path has none.
