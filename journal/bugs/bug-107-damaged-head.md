# Bug 107: a flipped bit in head.json was believed

**How it showed.** In the checkpoint's digest, it made the keeper delete the checkpoint. In `keep_from`, it made it delete segments that no archive held. In `serial`, it spread by heartbeats and stopped all three keepers.

**Who found it.** Independent review and testing.

**Cause.** The file had no checksum, and repair acted on it before etcd had been asked.

**Fix.** `head.json`, `mark.json` and `settled.json` end with a checksum (`core/checksums.py`). One that fails it counts as absent, and is written again. Nothing is deleted until etcd or a leader has confirmed the pointer.
Segments go only once every file of the archive has been read on this disk: a restart used to go by names and sizes, and now does so only as far as the mark says that they were read.

**Cost.** Format: one more key in each file. An older `head.json` or `settled.json` is still read, unchecked. An older `mark.json` is not, so an older run's ledger is read through once. The files can no longer be edited by hand.

**Test.** `test_no_flipped_bit_in_a_note_or_a_mark_is_believed` and the next in `tests/etcd/test_disk.py`; the cases `not confirmed` and `file damaged` in `tests/storage/test_ledger_repair.py`.
