# Bug 235: a new leader took a vote of two for a vote of one, and undid sound training

**How it showed.** In simulator seed 2250615, two replicas agreed on version 3. Then one of them died, and the leader changed. A slow third replica got version 3 wrong, and the run went back to its last commit,
though a live trainer held sound versions after it. Under one leader, the slow replica is only reloaded. So the check was right, and the system was not.

**Who found it.** The project's own developers, on fresh seeds of the simulator.

**Cause.** A new leader did not know how the votes before its term had gone, and opened them all again. It then counted only the living: one against one, which is a tie.

**Fix.** A digest goes on record together with whether two replicas voted for it: in `Version`, or in the commit pointer if it goes by itself. The log state keeps those versions until they are committed.
A new leader leaves their votes closed, as the old one did.

**Cost.** Format 5 and protocol 6: one more field each in `Version`, `CommitPointer` and the log state. Versions that an older format left uncommitted still count as votes of one.

**Test.** `test_nor_does_it_after_a_change_of_leader` in `tests/protocol/test_late_vote.py`. The seed's timing has changed since, and it no longer draws this.

**What is left.** If one replica settles a vote, and a second confirms it late and then dies, a third that dissents still makes a tie.
So does a late vote that was won, if a backer dies and the leader changes while the dissent is still told. The run then goes back to its last commit, as it did before this fix. No mend has been tried.
`tests/known/admitted/late_second_vote_is_forgotten_when_its_replica_dies.py` shows the first, and with `leader` the second.

**Tried by a second tester.** Only those two cases broke. Two real runs of format 4 with three keepers, one closed and one killed outright, were audited, exported, resumed, and audited and exported again.
