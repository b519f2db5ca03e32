# Bug 1106: `forget` deleted the sound repeat of a rank that was added

**How it showed.** One rank blew up, and the next job did those steps again on two. `headrace forget` said that the repeat was kept, and deleted all 480 saved samples of rank 1.

**Who found it.** Independent review and testing.

**Cause.** Each rank was judged alone, and one with no earlier life had no repeat.

**Fix.** `client/forget_orders.py` decides for the member. A rank's last life is a repeat too if it began with the latest repeat, and after the attempt that this replaces. The command prints the steps and ranks that it kept.

**Test.** `test_only_steps_that_were_repeated_are_spared`, for numbers, clocks, wrong clocks and format 8.

**Cost.** None.

**Elsewhere.** A rank that died a step before the named ones is in the same table. A rank that the last start lacks has no repeat any more (`test_a_rank_that_the_last_start_lacks_has_no_repeat`).
A start that the ledger has yet to hear of is now covered if it is earlier, since an order says "before". Two leads stay as they were: a run that attached after the rewind has no earlier attempt, so to it the repeat is the only one, and goes when it is named.
And a command that is killed between its note and its word to the leader takes effect only under the next leader; it has printed nothing by then.
