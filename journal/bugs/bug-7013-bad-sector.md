# Bug 7013: one bad sector killed a keeper at every start

**How it showed.** With an unreadable sector in etcd's log, the keeper and `headrace move` died of SIGBUS, and the other two keepers waited.

**Who found it.** Independent review and testing.

**Cause.** `read_log` mapped the file, where a read error is a signal.

**Fix.** It reads the file frame by frame. A log that cannot be read counts as none, and the member is refilled. A keeper maps no other file. etcd maps its database, and its SIGBUS was already taken for damage.
Two other files on disk are mapped, both in the user's own process: by `SavedSamples`, and by PyTorch for `retrain --from FILE`. Neither keeps a run from going on.

**What failed.** The first version looked one byte past a record, which in the map had been the next frame's. So a log with an unpadded record of its member counted as none. The bug's own case passed, and many older tests did not.
`test_a_log_is_read_however_its_frames_are_padded` now has every padding.

**Cost.** None that was measured.

**Test.** `test_a_log_with_a_sector_that_cannot_be_read_counts_as_none`, in `tests/etcd/test_cold_start.py`.
