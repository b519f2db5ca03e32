# Bug 838: one link that trickles, or loses packets, slows all trainers (K25; open)

**How it showed.** In the simulator, one such node of six leaves 0.13 of the versions. One that loses 5% of its packets leaves 0.09.

**Who found it.** The project's own developers.

**Cause.** Every stager owns slices of the sum, and one whose slices keep trickling in never counts as stalled. So it sets everybody's pace: see [bad-links.md](../bad-links.md#what-is-left).

**Fix.** None was tried. The other part of K25 is [817](bug-817-slow-round-trips.md), which is fixed.

**Test.** `tests/known/admitted/one_bad_link_slows_all_trainers.py`, which is expected to fail.
