# Bug 106: resuming a backup of a live run deleted its only checkpoint

**How it showed.** In a backup of a live run, etcd named a later checkpoint than the one that had been copied. The resume stopped, rightly, but had first deleted the one that was there.

**Who found it.** Independent review and testing.

**Cause.** `CheckpointRepair` removed earlier checkpoints after every look for the latest, whether or not it was found, and also if it was found only on another keeper.

**Fix.** It removes only those behind a commit of which it has just read a good copy on its own disk, and only once the pointer is confirmed.

**Cost.** Availability: a keeper whose disk has room for one checkpoint alone keeps the old one, and cannot take the new.

**Test.** `test_a_checkpoint_is_deleted_only_once_a_confirmed_successor_is_on_this_disk` in `tests/storage/test_checkpoint_repair.py`.
