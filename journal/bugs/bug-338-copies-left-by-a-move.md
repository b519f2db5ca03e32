# Bug 338: copies that were gathered for a move vouched for an old model

**How it showed.** The copies stayed on keeper 0's machine. That keeper later dropped out, and `export` there wrote its early checkpoint with no caveat.

**Who found it.** A tester from outside.

**Cause.** The check of [bug 304](bug-304-old-copy-passed-off.md) counted every `head.json` in sight.

**Fix.** `move` leaves a file `unused` in each directory, and a keeper removes it from its own as it starts. A directory that still has it is not counted. If all have it, the reader says that the run may have gone on elsewhere.

**Cost.** One more file in a keeper's directory.

**Test.** `test_copies_that_a_move_left_behind_do_not_vouch_for_a_keeper_that_dropped_out` in `tests/ledger/test_reading.py`, and `test_a_move_marks_the_directories_until_a_keeper_runs_in_them` in `tests/etcd/test_move.py`.
