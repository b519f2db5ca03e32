# Bug 3012: a keeper exited with 0 though its copy was damaged

**How it showed.** Early segments of a keeper's ledger were cut to nothing, or 12 of its 16 checkpoints were damaged. It exited with 0, and `audit` or `export` failed beside it.

**Who found it.** Independent review and testing.

**Cause.** At the close a keeper read only 16 MB of its ledger, and looked at the other files' names. And it excused an earlier checkpoint that no keeper in reach had, even if it had not yet heard any.

**Fix.** It reads the whole ledger, at full speed, until one pass finds nothing wrong. No checkpoint is excused, and each that failed is asked for again when another keeper is heard.

Comparing sizes would have been cheap, and would have found these segments. It would not have found a flipped bit, and this exit status is the word on which people delete the other copies.

**Cost.** A keeper that was started by hand exits later, by the time that its disk takes to read the ledger. Launchers end their keepers a few seconds after the close, as before, so a job takes no longer. A listed checkpoint that is lost everywhere now gives status 3.

**Test.** `test_at_a_close_the_copy_is_whole_only_once_all_of_it_has_been_read`, in `tests/storage/test_ledger_repair.py`, and `tests/storage/test_history_repair.py`.

**That cost is bug 8028, which stays open.** A bit can flip in any file after its last reading, so a keeper that reads less than all of them at the close has this bug again.
