# Bug 334: after a slow commit, `status` called committed training rolled back

**How it showed.** Over 256 versions were made between a snapshot and its commit. After the next restore, `status` had far more samples `rolled_back` than the ledger.

**Who found it.** A tester from outside.

**Cause.** The log state keeps the fresh samples of the last 256 uncommitted versions, and lumps the older ones together. A commit inside that lump struck none of it out.

**Fix.** The leader remembers the counts of its last 65,536 versions, outside etcd, and each `Commit` says how many samples the versions after it have used. A save does not outlive its leader, so that is nearly always known.

**Cost.** `Commit` has a new last field, which older runs do without.

**Test.** `test_a_restore_rolls_back_only_what_a_slow_commit_left_out` in `tests/protocol/test_losses.py`.
