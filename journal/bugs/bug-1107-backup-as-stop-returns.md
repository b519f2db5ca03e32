# Bug 1107: a backup that was begun as `stop` returned could not be resumed

**How it showed.** The keepers said that etcd had forgotten part of the run, though the copy lacked nothing.

**Who found it.** Independent review and testing.

**Cause.** A closed run's leader goes on swapping, and `reached-N.json` follows the serial. That file was copied after etcd's.

**Fix.** A mark's serial counts for nothing against an etcd that has the mark's segment as its close, or a later segment. The second part matters: the resumed run may change leaders before its serial has passed the mark's.
Noting nothing after the close was the other option, but leaves a race with the close's own note, and does nothing for backups that exist.

**Elsewhere.** A compaction that was under way can still be named just after the close. A `head.json` that is copied after that, beside an etcd from before, is refused as in 8043.

**Cost.** None.

**Test.** `test_a_mark_that_was_copied_after_a_closed_runs_etcd_is_no_sign_of_loss`, in `tests/protocol/test_election.py`.
