# Bug 747: at full size, training stopped for 5 s with no fault (K19; open)

**How it showed.** With 4,096 + 512 nodes packed on 195 virtual machines and 10 M parameters, training stopped for 38 s. After [a fix](../full-size.md), the one further run still had a gap of 5 s. Gaps of 0.6 to 1.85 s at smaller sizes were not traced.

**Who found it.** The project's own developers.

**Cause.** For the 38 s, the leader kept suspecting healthy stagers. For the rest it is not known.

**Fix.** None. Nothing of that size has been run since, and [runs of 24 and 64 nodes](../own-links.md) did not show it. [Several ways](../control.md) in which a large grid overwhelmed its leader have been closed, but neither is known to be the cause. On 64 machines, healthy stagers were [still suspected behind queues](../crowded-links.md), at about 2 s each time, and plans now wait for them. The leader now [records why each long gap came](../rows-and-gaps.md#why-a-gap-came), so the next one will name its cause.

**Test.** None: it has only been seen on many machines. `python -m benchmarks scaling` prints the longest gap.
