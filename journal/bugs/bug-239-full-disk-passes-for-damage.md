# Bug 239: a full disk passed for damage to etcd's files, and ended the launch

**How it showed.** The run's disk was kept full for 25 s under `headrace run`, with one keeper or three. The launcher exited with 2, ended the simulation and committed nothing.
It said that etcd keeps failing, and advised a new run.

**Who found it.** Independent testing of the fix of bug 234.

**Cause.** A keeper told a lack of room from damage by etcd's last words. On a disk with no block left, `etcd.log` cannot take them.

**Fix.** If the log names no hindrance, the keeper tries to write 64 kB beside it. If there is no room, etcd has not rejected its data, and is started again until there is.
Both launches now go on once the disk is freed, and exit with 0.

That first left a lone keeper waiting in silence, which four cases of [the sweep of damaged disks](../disk-sweep.md) found. `status` now asks for room.

**Cost.** Real damage on a full disk is reported only once there is room.

**Test.** `test_an_etcd_whose_disk_had_no_room_for_its_last_words_has_not_rejected_its_data` in `tests/etcd/test_cold_start.py`, and `test_a_lone_keeper_whose_etcd_has_no_room_says_so` in `tests/benchmarks/test_disks.py`.

**Tried by a second tester.** It held under `headrace run` on a disk that was full for 40 s: with one keeper and with three, with the keepers or etcd killed meanwhile, and with no inode left.
In all seven launches `status` asked for room, nothing was undone, and the exit status was 0. A quota could not be tried. By the code, `status` does not ask for room if etcd's log has the words `disk quota exceeded`.
