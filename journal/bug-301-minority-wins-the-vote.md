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
