# Excuses that followed a failing run

Between d9f578cf and cc3b1b97, judges and tests gained 14 excuses. A reviewer who wrote none of them held each against the words of
[its promise](../docs/reference/guarantees.md), by reading its commit and the judge at 46a42a2a. A sentence that came with an excuse does not count for it.
Only 10 and 12 were run again. Each "No" is followed by what the product must do, or has done since.

| | Excuse | Where it is now | The words | Allowed? | What the product must do instead |
|---|---|---|---|---|---|
| 1 | A gradient that is not finite may be `missed` as the run closes (8f0605f2, cc3b1b97) | `check/judge/gradients.py`, `_fate` | P5: "If it is in none, its trainer is told". `Outcome`: `"missed"`, "if it is in no version". That it is in none is still checked. | Yes, though the cause is only a guess. | |
| 2 | A sample that a feeder dropped as too old, or that died with a stager, splits no held-out stretch (b19b9a9f, 1830b364) | `check/judge/held_out.py`, `_share` | "A held-out sample is in no gradient." Neither fate says on which side a sample was, and H1 still reads every gradient. Despite its subject, efbbf3ea does not touch this rule. | Yes | |
| 3 | A follower may call a restore committed that the next restore repeats (cea2c67e) | `check/judge/following.py`, `_stays` | W2: "no crash undoes weights that it calls committed". Both restores have one checkpoint's bits, and the last must survive. | Yes | |
| 4 | An attached run owes nothing for a start that began after it left, and is not judged on feeders' exits (393936bb) | `check/judge/evidence.py`, `is_owed`; `processes.py` | P1: "Offered = used + dropped". Nothing is offered to a run that has left. The first run is still judged on those puts and exits. | Yes | |
| 5 | A step in which a rank died is no target for particles (8fcef75b) | `check/judge/reasons.py`, `died_in` | "Bytes, dtype, shape and grouping arrive exact." Particles may be in any put of a step, so a part of one is no true target, and the drop is reported. The manual's sentence on it came in the same commit, and was not relied on. | Yes | |
| 6 | A rank's own open range stands for a start with no record (2ed406c2) | `check/judge/ledger.py`, `_complete` | P1 allows a range for "records that never left their node", which is meant for a node that died, or closed while cut off. The form is right, but D2 asks for no cause, and D8 was content with the death of any feeder anywhere. | **No,** not so widely | Count every sample of a start whose node neither died nor was cut off, also if no feeder listened yet (bug 2024). **Partly done.** [A holder](bugs/bug-2024-ring-with-no-feeder.md) keeps such a ring for two minutes, and D8 now asks for a feeder's death on that rank's own node. D8 still passes over a rank with no recorded sample, and every run with a fault at its close. D2 still asks for no cause. |
| 7 | A keeper exits with 3, if its node was struck within 5 s of the others' exit (described in c23b85a0) | `check/judge/processes.py`, `_missed_the_close` | R6: "A keeper whose copy is not whole exits with 3." One that was cut off at the close cannot know that its copy is whole, and P4 prefers a loud stop. Only a cut's smaller side is excused. | Yes | |
| 8 | Any error of a team in which a trainer was killed (957ddc19) | `check/judge/processes.py`, `_exit` | T15: "If one teammate dies, the others end within 30 s." That allows any error after the kill. The judge compared no times, so it also excused one from before. | **No,** not before the kill | Raise nothing in a team until a teammate has died. **Done.** No such error is known, and the judge now excuses only one that follows the kill. |
| 9 | The time to exit counts from when a slow disk's queue has emptied (f75bdab4) | `tests/simulator/story.py`, `_play` | R6: "Each role exits with 0 once the run has closed". It names no time, and a keeper must read its copy to call it whole. The wait is still bounded. | Yes. But seed 175727, which fc017ab0 took off the list, was its test. | |
| 10 | Replays may stray by 0.08, for 0.04, and the first half of the run is not judged (b46aaad0) | `tests/stager/test_shortlist.py` | "What is kept, and each trainer's mix of it, match what was offered: by region, time, size and kind." The measure is what was offered, not what was used, and no start is exempt. | **No** | Replay each size within 0.04 of its offered share, over the whole run. The strict test is back, and passes: the largest error is now 0.027. No change was made for that, so other draws may fail it again. Smaller reservoirs still stray further: bug 8033 is open, with a script in `tests/known`. |
| 11 | The cost of replays is summed over six seeds (95df5ba3) | `tests/simulator/test_replay.py` | The test's own claim, that under overload replays take no time from fresh samples, is of a mean. The bound of 0.97 stayed, the seeds are the first six, and one alone varies by 6%. | Yes | |
| 12 | The thin link is outbound, not inbound (cb6b8636) | `tests/simulator/test_grey.py` | P5: "Trainers join and leave". And "a trainer that is always slow still contributes". Neither names a direction. | **No** | Let a trainer behind a thin inbound link catch up and contribute now and then. It still fails: at version 303 of 522, it had not contributed for 29 s, and its loop never came round to leaving. A `close` from outside the loop does work, in 0.4 s. **Not done.** The test still has the outbound link, and the inbound one is [bug 8032](bugs/bug-8032-last-to-catch-up-is-left-behind.md), with a script in `tests/known`. Its cause is known, and no fix was tried. |
| 13 | A test counts as hung after 900 s, for 300 (d81a6464, bad95a02) | `pyproject.toml` | No promise bounds a test's time, and these commits changed no wait on the product. | Yes | |
| 14 | `ring_full` for an ensemble's members in an outage, and 300 s for a close (aca53e5f, 448aee6e, fd273d75) | Taken back by ee4dc825 | P1: "each drop with its reason", and those rings were not full. "One slow, lossy or throttled node, link or keeper does not set the others' pace." | **No** | Keep what members leave while the node has room, and give a true reason beyond that (N12). Close without waiting for the last checkpoint to cross one slow link (N60). |

## Since 21069f41

Another reviewer read each change to an existing test or judge, up to 1c00c151, and ran none. Two ask for less than before.

| | Excuse | Where it is now | The words | Allowed? | What the product must do instead |
|---|---|---|---|---|---|
| 15 | Holders of rings that were closed are ended before Q2 is judged (7a429c3f) | `check/cluster/gauges.py`, `end_holders_of_closed_ranks` | Q2: "Killed processes leave no shared memory and no children behind." Word 7 is set only by a rank's own close, so a close left these, and no kill. A killed rank's holder would still fail Q2. | Yes. But it would also hide a holder that a live feeder failed to end, or one that outlasted its two minutes. | Q2's words do not allow two things that pass for another reason. A rank that is killed under a launcher leaves a holder, and the check sets no launcher's mark. A feeder that is killed while its note is slow leaves [a spare](bugs/bug-n64-ending-lost-with-a-slow-note.md) in `/dev/shm`. Both are in the known issues. |
| 16 | A sleeper of an earlier run must be harmless only if a keeper noted that run's close | `tests/protocol/test_witnesses.py`, `after_a_close` | P4: "it never falls back to an older one". With no note, a sleeper [cannot be told](bugs/bug-7030-sleeper-of-the-old-run.md#the-second-fix-with-bug-1009) from a witness of emptied disks, so the old test demanded bug 1009. A new test demands the error. | Yes | |
