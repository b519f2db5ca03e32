# Bug 823: each manifest held a keeper's loop for longer, and on busy cores compaction fell behind

**How it showed.** With a day's 38,000 parts, a keeper answered nobody for many times as long as with an hour's. Beside other work, the compactor could not keep up, and segments filled the disks.

**Who found it.** The project's own developers.

**Cause.** A manifest lists every part. The keeper decoded it, compared it with its directory and sorted it for the scrubber, each in one turn of its loop. The compactor always ran at low priority.

**Fix.** `storage/archive_files.py` does that work 256 files at a time, and keeps the files packed in sorted pages. The longest turn is 2 ms after an hour, and 3 ms after a day.
A thread would not have helped, as msgspec holds the interpreter's lock while it decodes. A compactor that ends with segments left over is replaced by one at the keeper's own priority.

**Cost.** Going through a manifest takes more processor time in all, and it is still done more rarely the longer the manifest is. A compactor that is behind competes for its core.
The manifest still lists every part, so the compactor's own work on it grows with the run. The format is unchanged.

**Test.** `tests/storage/test_archive_files.py`, and `test_a_compactor_that_has_fallen_behind_is_no_longer_nice` in `tests/keeper/test_compactor.py`.

**Tried by a second tester.** Both tests fail without their fixes. Fifty seeds of the simulator with compaction, faults and slices of one file deleted nothing too early.
But the last manifest and the last check take about a second of processor time for each day of the run, and a closed run's keeper gives up on a copy that shows no progress for 10 s.
So after a week, or sooner on a busy core, it could have called a whole copy incomplete. Each slice now counts as progress: see `test_the_last_check_of_a_large_archive_shows_progress_so_that_it_is_waited_for`.

**Still open.** `tests/known/admitted/compactors_work_grows_with_the_run.py` shows what is left: a generation writes 0.1 MB after an hour, and 2.3 MB, in 28 ms, after a day.
A manifest in pages would end that. It changes the archive's format, and has not been tried.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/guarantees.md#further-promises), and its script is gone.
