# Bug 301: one faulty replica outvoted two that were slow

**How it showed.** One trainer of three took a wrong step while the others spent a second in their own loops. Its result became the version, the sound ones were reloaded from it, and it was exported.

**Who found it.** The project's own developers, who had excused it in the simulator's check (W2).

**Cause.** After 80 ms the vote was settled by whoever had answered. Busy trainers and those of suspected stagers did not count as voters at all.

**Fix.** Every live replica is a voter: absent ones, those of suspected stagers, and a guess for stagers that the leader has not heard yet. Fewer than half never settle the vote, unless all have voted.
At a stop's deadline, a version that only a minority holds is undone and not saved.

**Cost.** Availability. While more than half of the trainers are busy or paused, the rest wait: for up to `wait_for_trainer_s`, once, and `status` says so. When most nodes die together, the rest wait for `lost_after_s`.
A pause of up to half of the trainers costs what it did.

**What is left.** Half are enough, or a pause of one trainer in two would stall the other for all of its length. So a wrong step in one of two still wins if the other is slow just then.
A replica whose stager is lost, or is cut off from the update, has no vote: training must go on during a long cut (`tests/simulator/test_cuts.py`, `test_bad_networks.py`).

**Test.** `tests/protocol/test_minority.py`, and `takes_a_minority` in the model. In every seed of the simulator, `replicas.py` fails if a wrong state goes on record while more sound replicas live than computed it. It excuses no cut.

**Tried by a second tester.** Three things broke, and each now has a story in `tests/protocol/test_minority.py`.

- The wrong step still won if the two sound replicas shared a stager that was restarted, since the new one was supposed to have only as many as the others. It now stands for its predecessor's until it answers.
- While one of two trainers validated, every vote gave it a moment, and the other made 8 versions a second in place of 38. That moment is no longer given once it has been silent for `lost_after_s`.
- The vote waited for absent replicas that were too far behind to vote at all. They no longer count.

One cost stays. A 2 s pause of a node that has more than half of the trainers costs the others all of it, where it cost 0.1 s.

## Late votes: what is built on can still be undone

**What was left.** A step that one replica took alone was final at once. When the sound replica came back with another result, it was reloaded from the wrong one, and the wrong one was saved.

**Fix.** The vote on such a version stays open until it is committed (`protocol/log/late_votes.py`). A replica that gets it otherwise later makes a tie, and the run is restored. No donor is named for the dissenter.
A checkpoint with such versions is not entered while another replica may still compute them. This outlasts a change of leader and a restart of the dissenter's stager. A joiner's copy is no vote on the versions before its own.

**Cost.**
- While one trainer works alone and another is busy, paused or out of reach, a commit is up to half an interval late (15 s by default), and `status` says so. A leaving trainer or the close waits for up to `lost_after_s`.
- If it is the slow one of two that goes wrong, the run now goes back to its last commit, as it always did if both were prompt. It used to reload that one, which was right only by luck.
- The protocol changes (`Outvoted`, `Attach.loaded`, `Status.computed`), and a status is some 20 bytes longer for each trainer.

**What cannot be fixed, and why.** Versions are still *built* on the wrong step until the other answers, and a commit still makes it final if the other stays away for longer than the commit waits.

Take two runs with one replica that answers and others that do not. In the first, its step was right, and the others are paused, or dead. In the second it was wrong, and they are sound. Nothing that any process
that answers can see differs between the two, since a wrong state bears no mark. The first run is promised that a pause costs a small part of its length, that training goes on with one trainer, and that commits come at their interval.
So it must build and commit, and then so does the second. Only another computation of the step tells them apart, and the replica that answers is the only one that could make it: [bug 330](bug-330-a-lone-replicas-wrong-step.md) says why it cannot.

Holding the commit for as long as the other could catch up was tried first, and then for one whole interval. Both stop commits for too long while one of two trainers lags, which `test_a_laggard_does_not_hide_what_its_neighbour_holds` showed.
Two replicas that go wrong in the very same way, while the rest are out of reach, also count as agreed. A dissenter can take a copy from a trainer on its own node before the leader has heard, and that is then undone with the rest.

**Test.** `tests/protocol/test_late_vote.py`. The simulator's check of restores (`replicas.py`) now also allows one that undoes a version which just one replica computed as recorded, and another otherwise.
`tests/model/LateVotes.tla` shows that a commit which had its second vote is right, and that no late vote restores a run in which no step went wrong.

**Tried by a second tester.** Nothing broke. In 103 drawn stories with no wrong step, one to three trainers joined, left, paused and died, while leaders and stagers were restarted. None had a restore, and every leave and close ended.
Where a commit, a leave or a close took long, it took at most a few seconds more than before this change.

**A won vote that became a tie.** Simulator seed 3250041 showed it. The votes were counted afresh from each status, so a backer that died or was reloaded lost its vote while the dissenters' were still told.
Three against two became a tie, and all training since the commit was undone. The leader now remembers by how many the record won, for as long as a dissent is told. The model does not cover this, and a new leader counts afresh.
The test is `test_a_late_vote_that_the_record_has_won_is_no_tie_once_a_backer_has_gone`.

## After bug 226

[Its fix](bug-226-late-majority-loses-its-training.md) makes a late vote cheaper: two sound replicas now lose only what was built on the wrong step, and a tie waits for a third. It does not open a way to the rest.
It acts once a second computation of the step exists, and what is left is the time before that.

Overruling a wrong step that has already been *committed* was considered, since a dissenter's state can now be saved. That would take a commit back, which P4 forbids, so one wrong answer would be traded for another.
Keeping a lone replica's versions provisional, so that they are no versions until confirmed, would withhold its verdicts for as long as its peer is paused, which is the stall that it is promised not to have.

## After bug 230

A stager can now keep [the version before an unconfirmed step](bug-230-deadline-undoes-confirmed-versions.md). Two uses of that were weighed, and neither ends what is left.

- *Committing that version in place of the unchecked one* works once. The next commit must move forward (P4), and every later version rests on the unchecked step. So it is holding the commit by another name.
- *Having the lone replica take its step again from that version* calls the user's optimizer and hooks twice, with the harm that bug 330 describes. And a faulty hook or core that gives the same wrong bits again would count as a second vote.

**In the simulator's seeds.** Its check excuses no cut, so a seed fails if it happens to draw what is left. Seed 94 did after the fix of bug 230 had changed its timing: five trainers of six were cut off for 6 s, and their stagers declared lost.
The sixth made and committed 40 versions alone, as it must during a long cut, and then took a wrong step. Giving lost stagers' replicas a vote would have prevented that, but only by making no version for as long as the cut lasted.

**A node that returns.** Seed 58 of `test_direct.py` drew a case that could be fixed. A node with three sound replicas had been declared lost, and had just joined again. Until its stager answered it was supposed to have one replica, like the rest,
so one wrong vote was half. Such a stager now stands for what its node last had, as a restarted one does. That can hold a vote up for `lost_after_s`, once, if it never answers.
The test is `test_and_through_its_being_declared_lost_and_joining_again`. Seed 94 passes only because later changes moved its events: its case is still open.

**Ended.** No digest now goes on record unless two computations gave it. `test_a_wrong_step_is_never_built_on_and_undoes_no_earlier_version` shows it, and seed 114059 passes. See [two computations](../two-computations.md).
