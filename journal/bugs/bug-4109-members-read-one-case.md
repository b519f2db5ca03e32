# Every member read a part of the first member's files (4109)

**Found by** independent review and testing.

**How it showed.** In an ensemble that was one job, four members replayed `case{member}/...`. All read a quarter of `case0`.

**Cause.** The replay took the member only from `HEADRACE_MEMBER`, and shared rows among all of the job's ranks.

**Fix.** It reads `ranks_per_member`, as a `Producer` does. A job of several members that names neither `{member}` nor `{rank}` is refused. `--lose-nothing` counts the ranks of all members that run. See [the design](../replay-only-reads.md).

**Test.** `test_each_member_of_one_job_reads_its_own_files`.

**Cost.** None.
