# Bug 8101: `prune` freed nothing once a backup was named

**How it showed.** With a backup of the first close, none of the next saves was ever listed.

**Who found it.** Independent review and testing.

**Cause.** A file of a later job than a directory has on record was kept, as it may be of a close that is under way. That is true of everything after a backup.

**Fix.** That is asked only of a directory whose run may be open, and of the latest of all. The files are listed before the records are read, so a backup that is resumed meanwhile loses nothing.

**Cost.** None. A backup of a live run still keeps all later saves, since it looks like a run that is open.

**Test.** `test_nothing_outside_the_directory_goes_but_by_a_prune...`, in `tests/histories/test_histories.py`, which had asserted the old answer.
