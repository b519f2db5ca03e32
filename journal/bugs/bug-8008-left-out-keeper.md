# Bug 8008: a keeper that a move left out hid a current one

**How it showed.** A run was moved without a lost keeper, resumed and closed. `export` refused the two current directories.

**Who found it.** Independent review and testing.

**Cause.** The reader took the number of marked directories from the number of pointers, though the marked one had given none.

**Fix.** It knows whose each pointer is, and leaves out only those.

**Cost.** None.

**Test.** `test_a_keeper_that_a_move_left_out_takes_nothing_from_the_count`, in `tests/ledger/test_old_disks.py`.
