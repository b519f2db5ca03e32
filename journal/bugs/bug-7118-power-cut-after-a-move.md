# Bug 7118: after `move` had returned, a power cut left a keeper that would not start

**How it showed.** The next job exited with "A move of this run's keepers was cut short".

**Who found it.** Independent review and testing.

**Cause.** The mark `moving` was removed, and its folder not synced.

**Fix.** It goes by `durable.remove`, as does the mark `unused`. `init` syncs `job.sbatch`, and any folders that it makes. See [1105](bug-1105-power-cut-undoes-a-forget.md).

**Cost.** A sync for each keeper.

**Test.** `test_a_move_leaves_no_sign_of_being_cut_short`, in `tests/core/test_durable.py`.
