# Bug 2116 (N372): a stalled attached run cost the first run its samples

**Who found it.** Independent review and testing.

**How it showed.** Beside a run whose stager was paused, the first lost 1,643 samples as `ring_full` in 30 s, and trained on 3.2% of its busy rank against 11.9% of the others.

**Cause.** The stalled run's keepers still spoke, so the ranks copied everything for it. It also kept half of the ring.

**Fix.** A run that loses samples as `lagged`, and has sent none for a second, is *stalled*. It asks for nothing, and no longer keeps half of the ring. The first run now loses none, and trains on 7.0% and 7.5%. **Left:** until a paused run has filled its room for copies, it keeps half of the ring. With a feeder that stands still for 1.3 s in every 2.5, that still cost the other run 13 of 1,536 samples, against 49 of 1,520. A newly attached run still asks for everything until it sheds.

**A wrong turn.** At first, what was not copied for the stalled run was `lagged` in its ledger. But the receipts say `keep_rate`, and the check's seed 37 found the two at odds 1,563 times (D4). It is now `keep_rate` in both, and `chance` has the rank's true odds.

**Test.** `tests/fanout/test_claims.py`.

**Cost.** A stalled run has fewer samples waiting when it comes back.
