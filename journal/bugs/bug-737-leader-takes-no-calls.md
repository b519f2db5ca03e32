# Bug 737: a leader that could not be called stayed in charge

**How it showed.** A firewall dropped what was sent to the leader's ports. Nothing more was committed, training stood still after 256 versions, and `status` and `stop` found no leader.

**Who found it.** Independent review and testing.

**Cause.** Heartbeats travel on links that their sender dials. So the standbys still heard the leader, while it heard none of them and could publish nothing.

**Fix.** A leader that hears fewer than a majority says that it cannot commit, and a standby that hears a majority takes over.
A firewall that spares old links leaves heartbeats alone. So a standby to which callers come, while none comes to the leader, knocks on the other keepers, and takes over if twice in a row only the leader fails to answer.

**Cost.** One more message, `Knock`, and at most one call to each keeper in 3 s from a standby that is being called. A leader that is too crowded to take a call for 10 s is replaced too.

**Test.** `test_a_leader_that_is_heard_and_hears_no_keeper_is_replaced` and the one after it, in `tests/protocol/test_partly_reached.py`.
