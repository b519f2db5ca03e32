# Bug 8032: on thin links, the last to catch up was left behind again

**How it showed.** In the simulator, one trainer of six had run alone, and links then carried an update in 2 s. After unrelated changes had moved the random draws, the sixth trainer first counted after 21.3 s, where the test allows 20. Whether this is the cause of the 29 s that were once seen behind one thin link is not known.

**Who found it.** The project's own simulator.

**Cause.** The leader's wait for most stagers ended after 8 s, though they were advancing. It could then plan between a stager's return and the review that ends its quarantine, or before that one had had 50 ms to compute. Each version without it cost it two more. And every return changed the routes, so that all slices were sent again on the donor's full link.

**Fix.** The 8 s count from the last version that one of them gained. While the leader waits, nobody leaves quarantine. Then all come back together, no plan is made before that, and they have up to 1 s to compute. On 24 seeds of the same scenario, all six now count within 13.7 to 16.6 s.

**What failed.** The longer wait alone failed the test's own seed. With no plan before the review, the last came at up to 19.0 s. With time to compute, the donor was quarantined for its clogged link in one seed of ten.

With a snapshot of twice the size, the first version came only at 19.8 s. The lone trainer makes three more versions before the wait begins, so the first two joiners did not pass their snapshot on, and one link carried four. That is not mended.

**Cost.** Versions may stand still for longer than 8 s, while most stagers are catching up.

**Test.** `test_a_trainer_that_was_left_alone_waits_for_the_rest_to_catch_up`, now on three seeds.

**The 29 s have another cause, which is still open.** A node whose link carries updates more slowly than they are made never holds the current version, so its loop gets no batch, and no round waits for a sidelined node.
It would need a snapshot and a rationed wait, as a trainer gets that applies updates too slowly. That was not tried. `tests/known` has the inbound case.
