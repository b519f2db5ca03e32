# After a backup had been resumed, the same backup could be taken again, and undo that job

**How it showed.** A backup's `reached-0.json` was some hundred swaps ahead of its etcd, as [1107](bug-1107-backup-as-stop-returns.md) now allows. It was resumed, and a short job committed and closed. Then only the old `keeper-0/` was put back. A keeper led it with no word, and decided that job's versions again.

**Who found it.** Testing of the fix for 1107.

**Cause.** Marks were still ordered by their serial. So a keeper wrote none until the resumed run had passed the old mark's, and an old mark hid another keeper's newer one. Meanwhile that old mark stood for nothing more than the close.

**Fix.** Marks are ordered by segment, and then by serial, both where they are written and where they are compared with etcd. Within one history the two orders are the same.

**The relaxed guard itself is safe.** A leader that reopens a run serves nobody until the segment that says so is published, and a commit is an entry of a segment. So a closed pointer with the mark's segment lacks no version and no commit. The model has no etcd that goes back, so it is unchanged; the guard has mutants.

**Cost.** None.

**Test.** `test_a_backup_that_goes_on_is_noted_at_once_though_its_marks_had_later_serials`, in `tests/keeper/test_high_water.py`.
