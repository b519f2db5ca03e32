# A joiner that only loaded a wrong state put it beyond dispute

**How it showed.** While the sound node paused, the other took a wrong step, and a third joined. The sound one then computed that step, long before a commit, and was outvoted.

**Who found it.** Independent testing.

**Cause.** A second node's agreement at any later version counted for all before it.

**Fix.** A status says from which version its replica has computed every step itself. The leader keeps the uncommitted steps that two nodes have computed, and assignments list the oldest eight stretches of the rest, which may still be disputed.
A commit waits, as briefly as before, for a peer that has yet to compute one.

**Cost.** A stager that restarts vouches only for later steps. What is left of [bug 5010](bug-5010-late-peer.md) stays: a peer that comes after the commit, or by a snapshot.

**Test.** `test_a_joiner_that_loads_a_wrong_state_does_not_second_it` in `tests/protocol/test_disputes.py`. `Dispute.tla` has the joiner only as a planted bug.
