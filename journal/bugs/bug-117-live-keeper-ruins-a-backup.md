# Bug 117: a live keeper wrote into a backup that was moved to its path

**How it showed.** After `mv run run.bad; mv good run`, the keeper filed its own checkpoints and `head.json` in the backup, whose checkpoint was then deleted.

**Who found it.** Independent review and testing.

**Cause.** It worked by path, and asked only whether some file had its lock's path.

**Fix.** The keeper and its compactor reach the directory through a descriptor, and etcd through its working directory, so they go on in the one that they began in. The keeper exits within a second once the file at its lock's path is another.

**Cost.** None.

**Test.** `test_a_directory_that_is_moved_to_a_keepers_path_is_left_alone` in `tests/etcd/test_disk.py`, and `test_a_keeper_exits_once_another_directory_is_moved_to_its_path` in `tests/system/test_damage.py`.
