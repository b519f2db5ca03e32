# Bug 736: a leader that was cut off from the feeders, or from the only trainer, stayed in charge

**How it showed.** The paths between the leader and one node broke, and both standbys reached everybody. If that was the simulation's node, training stopped. If it was the only trainer's, training went on by way of a relay, and nothing was committed.

**Who found it.** Independent review and testing.

**Cause.** A standby took over from a leader that it could hear only if that heard no trainer at all.

**Fix.** The leader's heartbeats say whom it reaches (`LeaderReach`). A standby sends a feeder that has searched for 1.5 s on to a feeder that the leader hears, and takes over if there is none.
It also takes over if the leader has twice failed to call each stager that could give a checkpoint. Until then `status` says what a commit waits for.

**Cost.** More fields in `Heartbeat` and `FeederJoin`. If no keeper reaches everybody, they take turns for as long as that lasts: every 15 s or so for a trainer's node, and every few seconds for feeders.

**Test.** The first three in `tests/protocol/test_partly_reached.py`.
