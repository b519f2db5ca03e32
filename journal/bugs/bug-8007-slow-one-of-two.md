# Bug 8007: of two nodes, the slow one sets the other's pace

**Still open for a slow link.** A fix worked, and was taken back. A slow trainer is fixed.

**How it showed.** With one link at 10 Mbit/s, the healthy node took 1.0 steps a second for 8.4, and nobody was named. A trainer that was four times slower left the other 0.26 of its pace, in the simulator.

**Who found it.** Independent review and testing. The slow trainer came up while following one of its leads.

**Cause.** Slow means slower than most. Two stagers share all transits, two have no minority, each mean waits for its second copy, and the slower sets every median and the leader's patience.

**What is fixed.** A round's deadline goes by the quicker of two nodes if that is over twice as fast, which keeps 0.88 of the pace. The slower then checks each step late, so a commit waits for it two of its gradients' time longer.

**The fix that was taken back** (`../patches/slow-one-of-two.patch`). The leader compared the two answers to each heartbeat. Once sums cost half of the time, the one that kept being later was quarantined.

| Real processes, versions a second after 13 s; about 8 in calm | |
|---|---|
| 10 Mbit/s from the start | 8.4 |
| 100 Mbit/s, 9 MB | 7.6 |
| A quarter of all packets lost | 7.9 |
| A stager stopped for 45 ms in 50 | 4.3, with most gradients of both |

But the slow node is the only one that can check the other's steps, and for that it needs every update. If versions come faster than its link carries them, it returns by a snapshot, and commits rest on one node's word.
So, by reasoning, a merely slow link would open [bug 5010](bug-5010-late-peer.md), which is worse. Commits that waited for its check would fall ever further behind, with no bound on the updates to keep.
With two nodes and a thin inbound link, the pace and the check cannot both be had. Where only the outbound way is thin they could, and the patch's test could also just name the node. Neither was built.

**What else failed.** Mean answer times missed the loss and the 100 Mbit/s, as a busy machine delays both alike by more than the queue does. With both links thin, the two were left out in turn, and once no version came for 8 s.
Where small messages do not queue, nothing told the ends apart. And with the patch, `test_a_stager_that_is_suspected_in_haste_is_still_owed_its_copy` failed, which was not traced.
Charging a stager that is heard but stays silent kept a link of 2 Mbit/s in `status`, but one that was only cut from its relays then lost touch, so that went too.

**Cost.** A commit may wait longer. A slower trainer that falls further behind than its stager has room for updates comes back by a snapshot, and checks nothing before that.

**A lead that is none.** A trainer four times slower than two others left them 7 versions a second of at most 10. That is its rationed extension.

**Test.** `test_nor_does_the_slower_of_only_two_set_the_pace` in `tests/simulator/test_stragglers.py`, and `test_a_commit_waits_for_a_peer_whose_gradients_take_long` in `tests/protocol/test_disputes.py`.

**Part of that fix was given up again,** for [bug 5010](bug-5010-late-peer.md): a trainer that would lose updates is waited for. With 5 s for its gradients and an 8 MB model, a tester saw the other fall from 7.5 to 3.5 versions a second. Wrong weights are the worse. That cost is bug 8044.
