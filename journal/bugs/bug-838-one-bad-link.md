# Bug 838: one link that trickled, or lost packets, slowed all trainers (K25)

**How it showed.** In the simulator, one such node of six left 0.13 of the versions. One that lost 5% of its packets left 0.09.

**Who found it.** The project's own developers.

**Cause.** Every stager owned slices of the sum, and one whose slices kept trickling in never counted as stalled. So it set everybody's pace: see [bad-links.md](../bad-links.md#what-is-left).

**Fix.** Slices are timed on their way. A stager whose slices are late owns none, and is then left out of rounds if that is not enough: see [slow nodes](../slow-nodes.md).
The other part of K25 is [817](bug-817-slow-round-trips.md).

**Test.** `tests/simulator/test_grey.py`.
