# Bug 332: a rank with another seed was told nothing, and its puts were in no open range

**How it showed.** The rank got receipts that said `kept`, and exited with 0. The ledger had neither its puts nor a range, and the audit passed.

**Who found it.** A tester from outside.

**Cause.** An offer has no answer, and the feeder only logged a wrong token.

**Fix.** The feeder marks such a ring as refused, so that the rank's next call fails with a sentence. It also records that some rank's start was missed.

**Cost.** Every rank then has an open range, since the number that such a rank gives itself cannot be trusted.

**Test.** `test_a_rank_with_other_settings_is_refused_told_so_and_given_a_range` in `tests/producer/test_faults.py`.

**Tried by a second tester.** A feeder that was restarted with the wrong seed, on a node that sees no keeper's directory, refused the node's sound ranks for good, and so ended the simulation.
It now leaves a ring alone if an earlier feeder of it was in touch with a leader. The test is `test_a_feeder_with_other_settings_does_not_end_a_rank_that_the_run_has_known`.
