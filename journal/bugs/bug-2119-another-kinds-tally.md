# Many puts of another kind dropped every joined sample (2119)

**Found by** independent review and testing.

**How it showed.** Beside 6,000 small blocks a step of another kind, all 58 pairs of a kind with a `domain` were dropped as `piece_dropped`, though every box had been copied.

**Cause.** Puts that find no slot are only counted, in a tally that did not say whether a box was among them. The feeder took every tally for a sign that one might be.

**Fix.** A tally names the kinds with a `domain` that it counts, by the bits that already named kinds with ids, and only those kinds heed it. A box may own no sample, and a tally begins only with one. So once a box has been counted, each later count of that step names its kind too.

**Cost.** A rank of an earlier release sets no such bit, but cannot use this release's ring anyway. Two kinds share a bit once in 63 times, and the one then suffers from the other's tally as before, if that has ids or a `domain`.

**Test.** `test_another_kinds_puts_that_find_no_slot_cost_no_joined_sample` in `tests/spanning/test_faults.py`.
