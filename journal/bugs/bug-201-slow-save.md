# Bug 201: a slow save was never committed

**How it showed.** With saves of 6 s, two trainers made versions for over a minute and nothing was committed.

**Who found it.** Independent review and testing.

**Cause.** A trainer is silent while it saves. After `lost_after_s` its stager took it for inactive, and told the leader that there was no snapshot. When the share came, the
leader asked for a later version, so the trainer had to save again.

**Fix.** A stager keeps a reader waiting for as long as a live trainer owes it that share, and keeps that version's digest however many versions follow. Only the leader gives up.
Its allowance doubles without limit, and stays at twice what the last save took. After a single donor was late, the leader asks for that same version or a later one, so the late share counts.

**Cost.** The first commit of a term may waste about two saves while the allowance grows. A commit may be one save older than the latest version.

**Test.** `tests/protocol/test_slow_save.py`. The case with two nodes fails without the fix.

**Tried by a second tester.** `stop --patience-s N` undid a lone trainer's training while it was writing the last checkpoint, if that save was slower than the leader expected. A trainer now says when it has begun
a save (`Present`), and only a patience of 0 or `wait_for_trainer_s` gives up on it. That costs one small message a save. Tests: `test_a_stops_patience_does_not_cut_the_last_save_short` in
`tests/cli/test_busy_trainers.py`, and the last story in `tests/protocol/test_slow_save.py`.
