# Tests that can fail: stories, invariants and mutants

**The problem.** At 283ceb9, regression seeds 12, 17, 2407 and 2943 passed with their bugs put back, since any change to a machine moves a seed's events.
Four guards could be removed with all 500 seeds passing: a voided gradient never counts, two copies are held before deciding, the update's digest is checked,
and no commit is made during a restore. So a passing simulator said little about any one guard.

**The choice** has three parts. Each guard cites an invariant of [the protocol](../docs/protocol.md#invariants). Each race is a scripted story in `tests/protocol/`. And
`python -m benchmarks mutants` removes each guard in turn, and requires a story to fail.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which mutants? | One for each citation, made from the syntax tree | A list of patches breaks at every move: all 77 citations came through the move into `protocol/` with no edit to the tool. A general mutation tool changes every operator, and most of those are estimates of time that no test should pin. Neither was tried. |
| What is a guard? | An `if` that refuses, one condition of several, or one statement | Guessing which way an `if` points. Many guards were rewritten into one of these forms, with the fingerprints of 11 seeds unchanged. |
| A fix that only changed an expression? | Two entries in `reversals.py`, found by their text (seeds 113 and 1878) | Bending the code into a guard that it does not need |
| What kills? | An assertion in a test, or a broken invariant or promise, in a file that names the guard's invariant | Any failing test: see below |
| What do invariants look at? | Messages, syncs and swaps | The machines' fields, which were being rewritten that same day, and which a wrong machine keeps consistent |
| What do stories drive? | The simulator, by holding up a message or a swap; or one machine, if the race is inside it | Only single machines: seeds 12, 17, 425 and 466 were races between two |

The monitor costs about 4% of the simulator's time: six seeds took 7.3, 7.4 and 6.9 s of CPU without it, and 7.8, 7.2 and 7.4 s with it, on a shared machine.

## The survivors

| Scenarios | Mutants | Survivors |
|---|---|---|
| The tests that `tests/protocol/` had before any story | 76 | 65, among them the digest's check, the commit during a restore, and the fixes of seeds 12, 17, 2407 and 2943 |
| With the first stories, any failure counting | 77 | 2 |
| Only files that name the invariant | 77 | 4 |
| With stories for those, and three more mutants | 80 | 0 |

The first row did not run the 500 seeds or the other folders, which catch some of those 65. The last four survivors were:

- **Silence counts from the first unanswered heartbeat** (seed 2407). A story in the simulator passed with the bug put back, like the seed before it. The heartbeats must be more than `lost_after_s` apart just as the patience drops, which is now played on the machine alone.
- **A status of another term is not counted.** No run can show this guard, since a relay passes on only its own leader's term, and each check implies the other. Both stay, and the leader's has a story on the machine alone.
- **Neither side of a tie is trusted.** Only stories about commits had killed it, because they used a tie to get a restore.
- **A segment is named only once two disks have it.** Without the guard the segment was reported twice, and an `assert` in the package fired first. That is not a kill.

## Seven more at 414a25b2

A whole run there took 3,272 s, and 7 of its 142 mutants survived. Each now has a story on one machine, which fails on its own assertion without the guard.
Each was run once, against that file alone. The whole run was not repeated.

| Guard | Why it survived | Its story is in |
|---|---|---|
| I20: only a retrain replaces what a live trainer may hold | `test_retrain.py` gave no result in 900 s, which is not a kill | `test_new_weights.py` |
| I12: an old trainer's snapshot goes to no new one | The same | `test_new_weights.py` |
| I18: a trainer whose wish is unknown does not wait for ever | The file that expects this refusal does not name I18 | `test_new_weights.py` |
| I1: no round takes a new model's number | No story failed without it. The new one has gradients ready while first weights are on their way. | `test_new_weights.py` |
| I3: neither side of an even split is trusted | Every tie in `test_vote.py` was one node against one, which the next guard refuses too. It takes two against two. | `test_vote.py` |
| I3: nor a side whose rival has merely gone | A dead node's ballot stays counted, so its story was still a tie. The rival's own stager must withdraw it. | `test_vote.py` |
| I3: damage from before the copy does not confirm itself | It is in the PyTorch replica, which the simulator does not run | `test_damaged_copy.py`, on that replica |

These stories show that each machine needs its guard, and not that a whole run would go wrong without it. The first has a second check behind it, when the weights are about to be committed.

## Wrong guesses

- **That any failing story is a kill.** The mutant without "two copies" was first killed by the story about heartbeats, which timed out because the run's timing had moved. Hence the rule that the file must name the invariant.
- **That a story which passes has reached its race.** Two had not: the heartbeat's, which only its mutant showed, and the first try at the hole below. Run with other seeds of the simulated world, six also depended on its timing. Four were mended, and two are now played on one machine.
- The monitor's first alarm, I9 in seed 112, was its own mistake: it took a stager to be answering because the leader had no link on which to send it a heartbeat.

## The hole

Writing down why I13 holds needed the sentence "a stager hears of every restore", which is untrue: an assignment names only the latest. Suppose that a stager is paused while the run goes back to
checkpoint 0, commits version 14, and goes back to 14. It wakes, forgets the samples used after 14, and keeps those of versions 1 to 12, which the ledger calls `rolled_back`. It then replays them
into versions that survive, which breaks P2. No seed had reached this, since it takes two restores and a commit within `lost_after_s`, and links that lose the assignments in between.

Counting restores in the assignment would be exact, but needs a new field in the log state. A stager now forgets all that was used after the last commit that it knew, whenever the restored checkpoint is of a
version that it never heard of. That may throw away a few samples that it could have replayed, and no fresh ones. The story is in `tests/protocol/test_rolled_back_samples.py`.

## What is left

- A guard that cites nothing has no mutant. The ones inside the PyTorch replica (the token of a copy that was stepped ahead, the hashes of a share) are tested in `tests/trainer/`.
- The log state remembers the last gradient of 8,192 trainers. One whose stager died, and which asks only after so many others have had a gradient applied, would be told "missed" whatever happened.
- Seed 200832 has no story, since its bug was in the simulator's own check. All the regression seeds still run.

## The guards that changed after 21069f41

Those fixes changed expressions, or added guards with no citation, so each has an entry in `reversals.py`. All mutants were then run, each against its likeliest stories first, and not by the command itself.
These survived. Each now has a story that fails on its own assertion.

| Guard | Why it survived | Its story is in |
|---|---|---|
| I11: for one that was left out, a recent plan is no progress | Its story passed without it: the timing had moved. It is now played on one machine. | `test_returning_stager.py` |
| I18: a frozen trainer holds up no commit; C3: an unconfirmed pointer is not noted | Perhaps they did not: their stories were in files that did not name the invariant, and the others were not all tried. | `test_slow_save.py`, `test_witnesses.py` |
| Three about sleepers | Every keeper in the stories remembered the close itself, and two checks each implied the other. | `test_witnesses.py` |
| An unfit keeper does not bid for being quicker | No story | `test_slow_keepers.py` |
| Two about donors that have failed | Going to a relay, or to another donor of the update, was enough in every story. | `test_broken_links.py` |
| Three about when a drain's samples count as standing still | No story | `test_broken_links.py` |
| A wait for samples that are out of reach is no stall of training on | Replays went on making versions meanwhile. | `test_broken_links.py` |

A story of a silent link had been replaced by a test of the outlet alone, which shows its fix but not that a stager then sends little. Both are now there.

## All 228 at 329d1d8b

Of these, 41 were of guards that are new or changed since 29413084. The scenarios take over an hour of one core, so each mutant again met its likeliest stories first, and not by the command itself.
They were taken from the files that name its invariant, by the words that they share with the guard, by the commit that brought both, and by their cost. The judge was the command's own.
That killed 221, in 6,200 s summed over the jobs. Each killing story was then run with every guard in place.

Seven survived all that they met, which included the story that had been written for them, where one was found. The first met all 20 stories that name its invariant, and the others a quarter to a third of theirs. Four are among the 41.
Each now has a story on the leader's machines alone, which fails on its own assertion without the guard. The whole run was not repeated.

| Guard | The story that passed without it | Its story is now in |
|---|---|---|
| I17: a cut-off row that finds no relay to borrow joins another | `test_whole_rows_that_are_too_few_to_replace_it_are_reached_through_others` | `test_out_of_reach.py` |
| I18: a stager that is left out of rounds hands its samples over | `test_a_node_that_is_left_out_hands_its_samples_over_in_the_drain` | `test_out_of_reach.py` |
| I18: a wait for what is out of reach is no stall of training on | `test_a_drain_says_whose_samples_are_out_of_reach_and_ends_without_them` | `test_out_of_reach.py` |
| I20: a node that wakes is about to be heard | `test_so_is_one_whose_old_stager_has_just_woken` | `test_awaited_holders.py` |
| I20: a node that has been named a donor may hold any version | `test_it_is_awaited_once_it_has_been_named_a_donor` | `test_awaited_holders.py` |
| I20: a stuck node's version is committed once it answers | `test_the_older_version_that_it_holds_is_committed_first`. A second check, after the checkpoint has been read, stops the restore too. Only this one keeps trainers from being dismissed for a ruined checkpoint. | `test_awaited_holders.py` |
| I20: a trainer that is behind has yet to answer | None was found | `test_awaited_holders.py` |

Why the other whole runs get by without their guards was not traced. As before, the new stories show that a machine needs its guard, and not that a run would go wrong without it.

A story that waits in vain can take minutes, if its condition reads every message so far after each event. One in `test_witnesses.py` used up the time of four mutants so, and they were killed on a later try.
