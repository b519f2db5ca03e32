# Bug 201: a slow save was never committed

**How it showed.** With saves of 6 s, two trainers made versions for over a minute and nothing was committed.

**Who found it.** Independent review and testing.

**Cause.** A trainer is silent while it saves. After `lost_after_s` its stager took it for inactive, and told the leader that there was no snapshot. When the share came, the
leader asked for a later version, so the trainer had to save again.

**Fix.** A stager keeps a reader waiting for as long as a live trainer owes it that share, and keeps that version's digest however many versions follow. Only the leader gives up.
Its allowance doubles without limit, and stays at twice what the last save took. After a single donor was late, the leader asks for that same version or a later one, so the late share counts.

**Cost.** The first commit of a term may waste about two saves while the allowance grows. A commit may be one save older than the latest version.

**Test.** `tests/protocol/test_slow_save.py`. The case with two nodes fails without the fix.
