# Bug 235: a new leader took a vote of two for a vote of one, and undid sound training

**How it showed.** In simulator seed 2250615, two replicas agreed on version 3. Then one of them died, and the leader changed. A slow third replica got version 3 wrong, and the run went back to its last commit,
though a live trainer held sound versions after it. Under one leader, the slow replica is only reloaded. So the check was right, and the system was not.

**Who found it.** The project's own developers, on fresh seeds of the simulator.

**Cause.** A new leader did not know how the votes before its term had gone, and opened them all again. It then counted only the living: one against one, which is a tie.

**Fix.** A digest goes on record together with whether two replicas voted for it: in `Version`, or in the commit pointer if it goes by itself. The log state keeps those versions until they are committed.
A new leader leaves their votes closed, as the old one did.

**Cost.** Format 5 and protocol 6: one more field each in `Version`, `CommitPointer` and the log state. Versions that an older format left uncommitted still count as votes of one.

**Test.** `test_nor_does_it_after_a_change_of_leader` in `tests/protocol/test_late_vote.py`. The seed's timing has changed since, and it no longer draws this.

**Tried by a second tester.** Two real runs of format 4 with three keepers, one closed and one killed outright, were audited, exported, resumed, and audited and exported again. Two cases broke, both with a late second vote.

## A late second vote was forgotten too

**How it showed.** One replica settled a vote, and a second confirmed it late and then died. A third that dissented made a tie. So did a late vote that had been won, if a backer died and the leader changed while the dissent was still told.

**Cause.** A late vote was counted only while a status told of it. That a vote had been won was only in the leader's memory.

**Fix.** The log state keeps what each replica has computed of the versions whose vote is open (`LateVoter`), until they are committed. Those replicas count for the record together with the living, each once.
This replaces the memory of votes that were won. The vote stays open, so a larger majority can still overrule two.

**Cost.** One more field in the log state, with at most 256 entries of about 30 bytes. While such a vote is open, a replica's progress has a segment filed even if nothing else is new.
A late vote is durable with the next segment. One whose replica and leader both die before that is not counted, like one that no leader ever heard.

**Test.** `test_a_late_vote_for_the_record_outlives_its_replica_and_the_leader`, in the same file, and `forgets_a_late_vote` in the model.

**Tried by a second tester, again.** With real processes, one trainer of three trained alone, the second caught up and was killed, and the third took a wrong step. Nothing was undone, with or without a restart of the keeper. Without the fix, 216 versions were.
In the simulator the vote also outlived its stager, two changes of leader, and a restart of all keepers.

**What is left.** The vote that is not yet durable makes a tie of two against one, which I20 does not allow: `tests/known/admitted/late_vote_is_lost_with_its_replica_and_the_leader.py`. The model does not have that gap.
A segment is filed every 0.25 s, or less often with many feeders. Filing one at once would shorten that time and not end it, as a replica can always die before its vote is written down. It was not tried.

**Ended.** A digest on record is now final, so there is no late vote for a leader to forget. See [two computations](../two-computations.md).
