# Bug 343: copies that were gathered for reading later vouched for an old model

**How it showed.** Two keepers' directories were copied to the third's machine, to read a closed run. The run was resumed, and that third keeper dropped out. `export` there wrote its early checkpoint, with no caveat.

**Who found it.** An independent tester.

**Cause.** A reader counted every directory in sight as one that would have a later commit pointer, but for those that [a move had marked](bug-338-copies-left-by-a-move.md).

**Fix.** A keeper notes its directory's inode in it, so a reader can tell a copy (`storage/copies.py`). A copy that was made before the latest write in sight does not count.

**Cost.** One more file in a keeper's directory. A directory in which only an older Headrace has run counts as before.

**Test.** `test_copies_vouch_only_for_what_was_written_before_they_were_made` in `tests/ledger/test_reading.py`.
