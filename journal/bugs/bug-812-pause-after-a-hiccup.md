# Bug 812: after one hiccup of the network, a pause of the leader cost nearly all of its length

**How it showed.** If the keepers' links had stalled for 0.4 s ten seconds before, a 2 s pause of the leader stopped training for 1.5 to 2 s.

**Who found it.** The project's own developers saw it once in the `straggler` benchmark.

**Cause.** A standby waits eight times the network's delay before it takes over, so that a lossy network does not change the leader again and again. That delay was the longest of any one heartbeat.

**Fix.** That delay now counts only for 0.6 s after a hiccup, or while there have been three separate hiccups within 30 s (`RecurringDelay` in `protocol/log/peers.py`). A lossy network has that many within seconds. The same pause now costs 0.2 s.
Taking the third longest delay instead was tried first. At 5% loss it let the leader be replaced twice.

**Cost.** When a network turns lossy, the leader may be replaced before three hiccups have been seen. Nothing is lost by that.

**Test.** `test_a_paused_leader_is_replaced_as_soon_after_a_hiccup_of_the_network` in `tests/simulator/test_stragglers.py`.
