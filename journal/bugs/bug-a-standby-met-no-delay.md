# A standby that had met no long delay replaced a sound leader

**How it showed.** With 5% of packets lost, a simulated run changed its leader twice in 30 s. Once is allowed, since the first long delay looks like a pause. A merge had moved that test's timing.

**Cause.** A standby allows for eight times the delays that it has lately met itself. The first takeover came after 0.31 s of silence on one link. The other standby had met only 0.17 s on its own, so it gave up on the next leader after 0.86 s.

**Fix.** Each keeper's heartbeat says the longest delay that it has met, if delays are a habit there. A standby goes by the longest of all. A single hiccup is not passed on, so it still costs a real takeover no more than 0.6 s.

**What that gains.** Little that can be shown: the case is rare. Of 18 draws of that scenario before, only the test's own had two takeovers, and four had one. Of 31 afterwards none had, and five had one.

**Test.** `test_it_allows_for_the_delays_that_another_keeper_keeps_meeting`, and the one that failed, unchanged.
