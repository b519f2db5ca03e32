# A leaver that had been declared lost exited in the middle of its bequest

**Who found it.** Testing of the fixes of [2105](bug-2105-bequest-of-256-mb.md) and [2138](bug-2138-cut-at-the-keepers-erases-the-past.md).

**How it showed.** One of two stagers was paused until it was declared lost, and then got SIGTERM and SIGCONT, as from systemd. 614 of the run's 4,768 used samples went, and nothing said so. The same run now loses none.

**Cause.** The word that it was lost ended the incarnation at once, and a leaver has no successor.

**Fix.** Until it has signed off, a leaver goes on as if that word had not arrived, which a cut could cause anyway. Its heirs already refuse a giver that has missed a restore, and sort its samples by their own retrains and orders to forget.

**Cost.** Such a stager exits up to `lost_after_s` after its last block has moved. What nobody takes of it is only in its log, as the leader no longer listens to it.

**Test.** `test_one_that_hears_meanwhile_that_it_was_declared_lost_still_hands_its_reservoirs_on`, in `tests/protocol/test_farewell.py`.
