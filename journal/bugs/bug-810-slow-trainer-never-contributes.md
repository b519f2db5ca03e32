# Bug 810: a slower trainer never contributed

**How it showed.** A trainer that was eight times as slow, with batches that could not be cut, missed every round. One at half speed had no gradient in any version either, if the optimizer's step was most of a round.

**Who found it.** Independent review and testing.

**Causes.** A deadline extension was cut to three times a usual gradient, so the others waited in vain. And only a trainer that missed rounds could ask for one.
One that applies updates more slowly than they are made never reaches the current version, so it never misses.

**Fix.** An extension is granted in full, or not yet (`Extensions` in `protocol/round/pacing.py`). A long one must be earned by a lockout three times as long, and trainers that are locked out together share that allowance.

A trainer that does not gain on the run while updates are waiting for it is *outpaced* (`UpdateLag` in `protocol/replica/speed.py`), and asks for an extension for those updates and its gradient.
Its debt may grow faster than its allowance, so once it has lost twelve versions it is sent no more updates, and loads a snapshot. Slowing every round to its pace was the other choice, which would let one node halve a large run's goodput.

Skipping ahead must not undo training if the other trainers die. So the stager keeps the updates, and sends them after all once no version has come for 0.3 of `lost_after_s`.
The leader no longer restores at once while a trainer that waits for a snapshot still holds an older version.

| Real processes, gradients applied | A fast trainer | The slow one |
|---|---|---|
| Eight times as slow, 40 s | 284 | 9 |
| Half speed, with a long optimizer step, 30 s | 52 | 30 |

**Cost.** Long extensions can take up to a quarter of a run's time, and each stops the others for as long as the slow trainer needs. An outpaced trainer costs a peer a snapshot now and then.
A restore for trainers that are too far behind to catch up comes up to 3 s later.

**What is left.** Where versions are more than 1.5 s apart, an outpaced trainer skips ahead only when the logs no longer have its next update, so it contributes more rarely.

**Test.** In `tests/simulator/test_stragglers.py`: `test_trainers_that_are_many_times_slower_contribute_and_cost_the_rest_little`, `test_one_that_applies_updates_more_slowly_than_they_come_contributes`,
and `test_nothing_is_undone_if_the_only_other_trainer_dies_while_one_waits_to_skip_ahead`.

**Tried by a second tester.** Nothing broke. In 36 simulated runs with trainers 1.5 to 20 times as slow, the fast trainers or their nodes were killed, or a trainer or the leader was paused, and no version was undone.
On real processes, a trainer that had skipped ahead ended with the others' weights, also after they had both been killed.
If only a trainer that is far behind survives, no version is made until it has applied every update. That took 80 s for 134 of them. `status` says how far it has got (`test_the_status_says_that_a_lone_survivor_is_catching_up`).

**Still open.** `tests/known/admitted/outpaced_trainer_in_slow_rounds_is_left_out.py` shows what is left: with rounds of 2.8 s, the slow trainer has no gradient in 114 versions.
With no limit on the time since the last version, it had 2 in 103. That was not kept, as the limit is what saves training from being undone when the other trainers die.

**Ended.** The assignment now says whether a live replica is current, in place of a timer. `test_so_it_does_where_versions_are_seconds_apart` shows it. See [two computations](../two-computations.md).
