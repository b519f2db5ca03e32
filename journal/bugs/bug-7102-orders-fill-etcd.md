# Bug 7102: orders to forget piled up until no version could be made

**How it showed.** 128 ranks in their 24th start made 300 calls each. The leader could never record anything again.

**Who found it.** Independent review and testing.

**Cause.** Each call added 20 bytes for each start that its rank had ever had, to one value in etcd.

**Fix.** An order is steps, ranks and "before this attempt", and ranks share it ([attempts](../attempts.md)). Every list in the book has a bound, and a call that finds no room is reported as unsure.

**Test.** `test_the_state_is_small_with_32768_ranks_that_forget_at_their_1000th_start`, `test_a_call_that_may_have_missed_is_unsure_until_the_command_is_given`.

**Cost.** Blocks, labels and `RankOpened` have an attempt, and the ring two more words, which leaves its header room for 117 waiting incarnations in place of 118.
