# Bug 808: in a run's first seconds a trainer's samples came mostly from one rank

**How it showed.** With two equal ranks, a trainer's mix over the first ten seconds was outside 0.35 to 0.65 for one simulator seed in eight. The test's own two seeds passed by luck, and one failed
once another fix had changed the order of events.

**Who found it.** Independent review and testing.

**Cause.** The first steps were sent to whichever stagers had joined, each from one feeder, and their trainers then replayed those samples.

**Fix.** Before a run's first version, the leader gives the feeders the layout only once it has stood still for half a second, or three seconds after its first stager.
Over 24 seeds the mean of the worst bias fell from 0.11 to 0.07.

**What was left.** One seed of 40 was still over the bound: replays repeat the chance of a trainer's first few samples. Rounding a batch's parts in order of rank ended that, but small blocks then got
less of their share under a greatest age (0.87 against 0.90 over 16 seeds, and its test failed), so that was undone.

**Cost.** A new run's first steps wait in the rings for 0.5 to 3 s more. A stager that joins later than that starts with later steps, as before.

**Test.** Seeds 200 and 240 of `test_the_shuffle_crosses_racks_and_training_outlives_one` in `tests/simulator/test_racks.py`.

**Tried by a second tester.** A leader that took over before the first version withheld the layout again, so feeders hung up on their stagers, which leaves any block in flight in doubt.
It now waits only if the log has no stager yet: `test_a_new_leader_before_the_first_version_leaves_the_feeders_their_stagers`.

## The second attempt

**Cause of what was left.** A batch of four has two fresh samples, and each was in effect an independent pick among the open blocks. Replays repeat the first picks many times, which makes the variance five times as large.
And a stager that joined a running stream began at once if it had 64 blocks, though they were all of one put.

**Fix.** A batch's parts are rounded in order of rank, as was tried before. The small blocks that this seemed to harm had 0.89 of their share without it, and 0.88 with it, over 32 seeds: picking blocks until
enough are open always ends on a large one, so small ones waited longer. A few blocks that are mostly small are now all opened, and the share is 1.00.
Replays are evenly spaced round a circle that is in order of rank.
A stager that joins also holds its first batch until it has 0.7 of what the others hold, for up to 1.5 s. Over 12 seeds, the worst bias of a restarted stager's first ten batches fell from 0.50 to 0.23.

**Wrong guess.** That rounding errors should be carried from batch to batch, block by block. That was no better.

**What is left.** Over 65 seeds the worst bias was 0.12. But once other changes had moved the seeds' events, two of 40 broke the bound again, with 0.17 and 0.21. In both, the trainer's fresh samples were
themselves about two thirds of one rank for seconds on end, so its stager's stock was probably uneven. Stagers deal blocks along a row by bytes, whatever their rank, and drawing the newest steps first
([801](bug-801-light-load-is-shed.md)) leaves fewer blocks to even that out. Dealing each feeder's blocks in turn has not been tried.

**Cost.** A trainer on a stager that joins late gets its first batch up to 1.5 s after that stager's first samples, where it was up to 0.7 s. Each batch sorts the reservoir's blocks, 8,192 at most; that was not timed.

**Tests.** `test_every_trainer_has_an_even_mix_from_its_first_seconds` in `tests/simulator/test_racks.py`, and `test_even_a_batch_of_four_has_two_equal_ranks_equally` in `tests/stager/test_replay_buffer.py`.

## The third attempt

**Fix.** A stager now also counts what each member of its row is owed of each rank (`Shuffler._choose`), and deals a block to the one that is owed most by both counts together.
Ranks that are 64 apart share a count. None of those 40 seeds breaks the bound now, nor any of 80 others. The worst of the 80 has 0.136, and their mean is 0.058.
A mix is still a matter of chance, so some seed will pass any bound.

**Cost.** Twice the arithmetic for each block that is dealt, and up to 64 more numbers for each member of the row.

**Test.** Seeds 220 and 660 of `test_every_trainer_has_an_even_mix_from_its_first_seconds`.
