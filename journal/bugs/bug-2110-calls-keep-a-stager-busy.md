# Bug 2110: 400 calls of `forget` had a stager declared lost

**How it showed.** With one rank that rejected every fifth step, training nearly stopped, and 18,880 sound samples were dropped.

**Who found it.** Independent review and testing.

**Cause.** Each block was held against every order of its rank, at each edition.

**Fix.** Orders are found by bisection, and do not grow with starts ([attempts](../attempts.md)). The sweep itself is a chore.

**Test.** `test_the_state_is_small_with_32768_ranks_that_forget_at_their_1000th_start` counts the orders that one look-up sees. The first case now loses nothing.

**Cost.** A sweep still looks at every block, but at only the few orders near its step. So it was not worth a second table of only the new orders.
