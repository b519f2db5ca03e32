# Bug 736: a leader that was cut off from the feeders, or from the only trainer, stayed in charge

**How it showed.** The paths between the leader and one node broke, and both standbys reached everybody. If that was the simulation's node, training stopped. If it was the only trainer's, training went on by way of a relay, and nothing was committed.

**Who found it.** Independent review and testing.

**Cause.** A standby took over from a leader that it could hear only if that heard no trainer at all.

**Fix.** The leader's heartbeats say whom it reaches (`LeaderReach`). A standby sends a feeder that has searched for 1.5 s on to a feeder that the leader hears, and takes over if there is none.
It also takes over if the leader has twice failed to call each stager that could give a checkpoint. Until then `status` says what a commit waits for.

**Cost.** More fields in `Heartbeat` and `FeederJoin`. If no keeper can call a trainer's node, they take turns every 15 s or so for as long as that lasts.

**Test.** The first five in `tests/protocol/test_partly_reached.py`.

**Tried by a second tester.** The leader was cut from the feeder and both standbys from the trainer. Real keepers took turns every 3 s and committed nothing, and in the simulator a stop's deadline then undid 125 versions
that a live trainer held. Before the fix, that run committed and closed. Now a keeper that has led without reaching the trainers leaves feeders' calls alone for two minutes, so each standby tries once in that time.
None tries from 15 s before a deadline, or once the last commit is due: a feeder that is cut from the leader then is lost, as before the fix. A stop with a shorter deadline that is given during such a try can still undo work.
Also, a feeder that was sent on to one that it could not reach called no keeper for up to 4 s each time, which could bring bug 424 back. It now goes on calling (`tests/protocol/test_keepers_outage.py`).
Left as it is: when a lone feeder comes back from a cut from all keepers, the leader may be changed once for nothing.

## A short deadline during such a try

**How it showed.** In the simulator, `stop` with a patience of 0, given just after a keeper that reached no trainer had taken over, undid 29 versions that a live trainer held.
With `lost_after_s` at 2 s any short deadline did, and it was enough that the leader alone was cut from the trainer.

**Cause.** Past the deadline the leader restored after 1 to 3 s without a replica, and a standby needs about 3 s to replace it. The next leader could then restore before the trainer had found its restarted stager.

**Fix.** No deadline ends the wait for a node in its first 5 s under one leader, nor that for a live trainer in its new stager's first 2 s (`Absences.is_any_on_its_way`).

**Cost.** A stop with a deadline, given just as the only trainers' nodes die, closes up to 5 s later.

**Test.** `test_a_deadline_undoes_nothing_before_a_keeper_that_reaches_the_trainers_is_back` in `tests/protocol/test_partly_reached.py`.

## A leader that hears some other trainer

**How it showed.** The only replica's node was cut from the leader and from the other stager, which had a newcomer. The leader heard a trainer, so it stayed, and undid the training at a deadline or after `wait_for_node_s`.

**Fix.** A leader that hears no replica of the current version, while a node that may hold more has been silent for 1.5 s, says which version it has at hand (`LeaderReach.lacks_after`). A stager that asks to join says which its trainers hold.
A standby takes over if one with a later version keeps calling it. Each tries once in two minutes, as for feeders, so a node that no keeper can call is still given up.

**Cost.** Protocol 6: one more field in `LeaderReach` and in `StagerJoin`. Each takeover starts `wait_for_node_s` afresh.

**Test.** `test_a_leader_that_hears_only_a_newcomer_makes_way_for_one_that_reaches_the_replica` and `test_keepers_do_not_take_turns_for_a_node_whose_trainers_hold_nothing`.

**Tried by a second tester.** With `wait_for_node_s` near two minutes or more, and a node that could call the keepers but not be called, they took turns for ever, where the node used to be given up.
A keeper now tries again only after two minutes *and* that wait (`test_a_node_that_no_keeper_can_call_is_given_up_however_long_the_wait_for_it`).
