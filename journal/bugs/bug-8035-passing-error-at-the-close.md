# A passing error at the close held all keepers for a minute

**How it showed.** One keeper could open nothing for 3 s. All three then stayed for 5 s for each earlier checkpoint, or that one exited with 3 on a sound copy.

**Who found it.** Independent testing. It was new since cc3b1b97.

**Cause.** An earlier checkpoint that could be neither read nor fetched was tried again only at the scrubber's turn.

**Fix.** One such is tried every second, or less often if it is large. Once any is mended, all the others are tried at once. One that every keeper has denied still waits for its turn.

**Test.** `test_a_keeper_that_could_read_none_for_a_moment_at_the_close_does_not_keep_the_others` in `tests/protocol/test_checkpoint_history.py`.
