# 2054: another run's fault cost samples

**How it showed.** Seed 27217 broke M2 once: 585 samples of one attached run were `lagged` after a fault of another.

**Who found it.** The check from outside.

**Cause.** Not traced. In that run a feeder crashed nine times of [7037](bug-7037-feeder-crashes-as-a-shared-ring-goes.md), and ranks waited for a core in 0.86 of their calls, so it may be N10.

**Fix.** None was tried.

**After 7037's fix** the seed was run once more, on shared cores. No feeder crashed, but M2 broke again, by one sample, and D5 found 13 `lagged` with no cause that it knew. So the crashes were not the whole cause.

**Traced and fixed.** Samples were taken from a run when nobody needed their room: see [lagging runs](../lagging-runs.md).
