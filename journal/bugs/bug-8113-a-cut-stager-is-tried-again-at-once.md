# 8113: a cut stager was tried again at once

**Found** on [448 machines](../shorter-versions-on-machines.md#what-stands-in-the-way), where the network cut a stager from some of its peers in three runs of ten. Each time the pace fell to half or less.

**Cause.** A stalled attempt cost 1.8 to 3.1 s, and the stager was then left out for 1 to 4 s. That term was chosen for a few nodes, where one's gradients are a large share of all.
With 2.5 s of compute it did not even grow, since the next stall came too late to count as the same cut.

**Fix.** In a large grid, those that are left out stay out until as many gradients have been missed as the stall cost the others, and for at most 20 s (`Quarantine.lengthen`). That is less than the 30 s for which a drain waits for their samples.
Doubling without a limit would have taken six stalls to get there, and would need the same cut to be recognised.

**Simulated,** with 16 stagers that count as a large grid, and one cut from two row-mates. These are the versions in 40 s, for three seeds.

| Compute | Before | After | The most |
|---|---|---|---|
| 0.5 s | 58, 51, 52 | 71, 64, 63 | 80 |
| 2.5 s | 12, 10, 10 | 14, 14, 13 | 16 |

**Test.** `tests/simulator/test_lasting_cuts.py`.

**Cost, and what is left.** After a short cut, those trainers contribute nothing for up to 20 s. A lasting cut still stalls the run every 20 s, since only a round tries the links: hails outside a round could.
It has not run on machines or real processes. The standstill of 17 s in one run was not traced.
