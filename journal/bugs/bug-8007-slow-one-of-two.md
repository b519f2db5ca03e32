# Bug 8007: of two nodes, the slow one set the other's pace

**How it showed.** With one link at 10 Mbit/s, the healthy node took 1.0 steps a second for 8.4, and nobody was named. A trainer that was four times slower left the other 0.26 of its pace, in the simulator.

**Who found it.** Independent review and testing. The slow trainer came up while following one of its leads.

**Cause.** Slow meant slower than most. Two stagers share all transits, no minority of two exists, each mean waited for its second copy, and the slower set every median and the leader's patience.

**Fix.** The leader compares the two answers to each heartbeat (`protocol/round/pair.py`). Once sums cost half of the time, the one that keeps being later is sidelined and quarantined.
That needs sums that were once far quicker, or a large delay seen from a third machine, so that a network that is merely thin locks nobody out. Patience goes by the quicker stager, and a round's deadline by the quicker trainer if that is over twice as fast.
In a run of any size, a stager that answers but always too late now runs up debt. At 2 Mbit/s it had dropped out of `status`.

| Real processes, versions a second after 13 s; about 8 in calm | |
|---|---|
| 10 Mbit/s from the start | 8.4 |
| 100 Mbit/s, 9 MB | 7.6, from 1.0 |
| A quarter of all packets lost | 7.9, from 0.25 |
| A stager stopped for 45 ms in 50 | 4.3, with most gradients of both |

**What failed.** Mean answer times missed the loss and the 100 Mbit/s, as a busy machine delays both alike by more than the queue does. Leaving out the stager with most slow answers picked the healthy one, once the other gave few.
With both links thin, the two were sidelined in turn, and once no version came for 8 s. Now neither is, once both have been. Deciding on one copy beside a merely sidelined stager would have needed a new excuse in I9's check.

**Cost.** While one is out, versions rest on one node, as in a cut, which widens [bug 5010](bug-5010-late-peer.md). It comes back only at its next trial, up to about as long after it mends as it was slow. Each trial costs most of a second.

**What is left.** If small messages do not queue, as under fair queueing or where only the path between the two is slow, nothing tells the ends apart. A guess would lock the healthy trainer out half of the time. Heartbeats with padding could tell, and were not built.
A link that was always slow, with the leader on one of the two, looks like a thin network. With the leader on the slow node, the other is named.

**A lead that is none.** A trainer four times slower than two others left them 7 versions a second of at most 10. That is its rationed extension.

**Test.** `test_so_it_is_with_one_of_only_two` in `tests/simulator/test_grey.py`, and `test_nor_does_the_slower_of_only_two_set_the_pace` in `test_stragglers.py`.
