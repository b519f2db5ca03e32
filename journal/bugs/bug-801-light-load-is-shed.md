# Bug 801: a light load was shed while its trainers warmed up

**How it showed.** After six batches of a second each, 57% of a stream of 24 KB was dropped, with gigabytes free. Trainers that were five times slower for 10 s lost a sixth
of a run at half their capacity. The scan example lost 56% of its windows, and it and four tests were given `stock = "memory"`.

**Who found it.** 801: independent review and testing. 815: the project's own developers.

**Cause.** `keeper/flow/horizon.py` called a load an overload as soon as it was above the intake and a reserve had built up, which takes two or three seconds.
For as long as they last, a warm-up, a slowdown and a burst give the same readings as an overload, so no margin can tell them apart. Only waiting can.

**Fix.** A load is shed only once it has been above the intake for 30 s since the backlog began, or memory is full (`Patience`). A run that has been light for longer
gets that long, up to 120 s, and every run gets four periods. That replaces the wider margin after a join. The time runs on in a drain, which therefore has an end.

Waiting alone would have spent a true overload's first 30 s on its first steps. So while the load is in doubt, stagers draw what has waited for over a period *last*.
Each step then gets the share that a keep rate would have given it, and the drop policy's favourites count as new for longer. If the load passes, the backlog is
trained on. If it lasts, an even sample of an eighth of a period is left of it (`Sieve`), so that the chances still add up to what was offered.

| In the simulator, 60 s | Before | After |
|---|---|---|
| 0.5x, trainers five times slower for 10 s | 401 dropped | none |
| 0.5x, trainers seven times slower for the first 22 s of 42 | 884 dropped | none |
| 3x: bias by time; wait, p99; drain | 0.027; 5.3 s; 3.1 s | 0.041; 7.4 s; 4.5 s |
| 3x: dropped at the ranks, of all that was shed | 0.94 | 0.44 |
| 3x: bias by single steps, weighted by `1 / chance` | 0.047 | 0.12 |
| 20x for 5 s: drain | 3 s | 29 s |

**Wrong guesses.**

- *That the order of picks was enough.* The first steps come in large blocks, which were open already and were drawn to their ends: the bias was 0.10. They now make way.
- *That the backlog could be thinned like any stock.* Whole blocks kept by chance made the sum of `1 / chance` up to a fifth off. With the sieve it is within 3%.
- *That the latest reading of a step's length would do.* It doubled for a second, just as a backlog was thinned, and the bias was 0.078. The median is used while the load is in doubt.
- *That new samples should still go to the stager with the least stock.* One that had restarted then got 60% of each put, and trained on one rank.
  While the load is in doubt they go by intake alone.

**Cost.**

- An overload's first 30 s are copied and sent in full, and held up to `unseen_mb`. A stager's crash in that time loses more.
- A run that ends in that time drains for the rest of it, where it took a few seconds. A new leader begins the 30 s again.
- The few samples that stand for the backlog have weights of a hundred times the usual or more. The weighted sum is unbiased, but noisier by step.
- A steady overload of 60 s is nearer its bound of 0.05 on the bias by time: see the last paragraph.
- `Stocking` has one more field, so the protocol's number is 5. The log's state has one more too, in format 4.

**What is left.** What lasts for longer than the patience is an overload, whatever follows it. No finite wait can avoid that; `stock = "memory"` is the endless one.

**Tests.** `test_a_light_load_loses_nothing_to_what_passes` in `tests/simulator/test_fair_over_time.py`, with the two new tests of overload beside it, and `tests/keeper/test_horizon.py`.
The example and the four tests have the default stock again, as have the simulator's calm seeds.

Four older tests in that file required an overload to be shed within 5 to 12 s, which is this bug. They keep their limits, and apply them from the 36th second on.
The bias, the waits and the drain of a steady overload are still judged from its first second.

**Tried by a second tester.** Two things broke, both in the simulator.

- A new leader in a drain knew nothing of the doubt, so the whole backlog was trained on: 108 s after 14 s at 10x, and without a bound but memory's. The log's state now has the doubted load,
  and that drain takes 32 s: `test_that_drain_has_an_end_under_a_new_leader_too`.
- The steady 3x overload broke a bound on 2 of 9 seeds, and on none of 13 before the fix. One pause of a rank doubles the reading of a step for up to 16 s, which outlasted the median's 64 readings,
  and also doubled the age at which samples are hurried. Both now go by the lesser of the latest reading and the median since the load grew heavy.
  Over 20 seeds the wait's p99 is 5.1 to 7.3 s, and the bias 0.027 to 0.051. So one seed is still over 0.05; the worst before the fix was 0.042. The third step gets about half its share, for a cause that was not found.

A flood of 20x for 5 s has a bias of 0.02 to 0.065 over 12 seeds, where it had 0.17 to 0.27. Its test allows 0.05, which its own seed meets.
An overload that begins after a light spell leaves two or three steps at its start with a tenth to a half of their share, as it did before. Their chances are now as noisy as the rest of the backlog's.

Mended later, as [bug 836](bug-836-noisy-early-weights.md): a burst at an overload's tenth second had a bias of 0.14 once weighted by the chances, where it had 0.04. `test_a_burst_is_thinned_and_the_chances_correct_for_it` no longer covers that,
since it begins at the 36th second. Keeping more of the backlog would lessen it, but the 0.4% of the used samples that stand for it now already take much of the 1% that may wait long.
