# Bug 564: a restart during an even split let the faulty trainer win

**How it showed.** Of two trainers on two nodes, one gave the same wrong bits each time, and both had repeated their step. If the leader was then killed, the wrong step became the version in 2 of the first 33 random stories of such faults, though the sound trainer was answering.

**Who found it.** A tester who did not write the code.

**Cause.** A repeated step counts as two computations, and the vote went by the statuses of the moment. A new leader took the first that it heard. Likewise, a leader forgot a rival whose stager restarted.

**Fix.** In a run of several nodes, a new leader takes one node's word only once the digest has been awaited for 0.5 s. A leader that has seen a split takes only a digest that two nodes have.
Waiting for every member was rejected, since a node that is paused together with the old leader would then stop the rest.

**Test.** `tests/protocol/test_two_computations.py` and `test_vote.py`.

**A rest of it, with no change of leader.** In 1 story of 40, the sound node's stager restarted before it had reported its repeat. Its ballot went with it, and the faulty node's repeat was recorded 32 ms later.
The leader now keeps a node's ballots until the same stager takes them back, or the next reports others. `Split.tla` has all three guards.
