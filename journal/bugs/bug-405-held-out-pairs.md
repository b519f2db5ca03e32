# Bug 405: a held-out pair's states were trained on in its neighbours

**How it showed.** In the evaluation guide's example, most held-out samples had their input in a gradient as a target, and their target as an input.

**Who found it.** The project's own developers (K12), and independent review and testing.

**Cause.** The feeder kept steps apart only for a kind that names `targets`.

**Fix.** `Holdout.leaks` judges pairs too. Where a stretch can hold a pair, the rule is that of windows. Where it cannot, that rule could leave nothing to score, so the pair is held out by its first step and its two neighbours are dropped. The draw is unchanged, so older runs go on.

**Cost.** Up to twice `held_out_share` of the pairs are dropped as `held_out_overlap`. From a share of a third, single steps and an unlucky `target_after` can leave no pair to train on; longer stretches cure that.

**Test.** `test_no_state_of_a_held_out_pair_is_in_a_pair_that_is_trained_on` in `tests/windows/test_windows.py`. The simulator and the observer check the same. The observer's test of fairness now leaves out the pairs that touch a held-out step, as it did the steps themselves, and it checks that no other pair is dropped for that reason.

**Still open.** Each rank has its own draw, so a halo that is read from `ghosts`, or from another bridge's rows, can show the edge of a neighbour's held-out step. A fix needs one draw for all of a member's ranks, which changes what older runs hold out. And with stretches shorter than two pairs, another kind can show a held-out pair's target.

**Tried by a second tester.** The simulator's check for leaks had been narrowed to one kind, after it showed the case that is still open. It now judges across kinds again, and excuses only that case: the second step of a pair that is longer than half a stretch. The check from outside judged only windows, and now judges pairs by the same rule.

## The halo, and the other kinds

Both cases that are called open above were taken up later.

**Fix.** The draw is by member and step, and no longer by rank: halos, ghosts and a bridge's rows all come from the same step of the same simulation.
And a feeder notes the `target_after` of each kind whose pairs outlast half a stretch. Whatever would show the target of such a held-out pair, be it rows, tiles, or
a pair or window of another length, is dropped as `held_out_overlap`. A feeder that inherits a ring learns those kinds from the ring's table of names, since the pair itself may be settled and gone.

**Cost.** The held-out set is coarser: many ranks no longer make up for few steps. While a stretch is held out, no rank has anything fresh to train on.
Beside such pairs, the other kinds lose up to `held_out_share` of their steps for each `target_after` in use.
The keepers' format is now 3 and the protocol 4. An older run with a `held_out_share` and several ranks to a member is read and audited by its own draw, and refused for a resume, which would train on what it held out.

**Test.** `test_the_ranks_of_a_simulation_hold_out_the_same_steps_since_they_share_halos`, `test_no_kind_trains_on_the_target_of_a_held_out_pair`, and
`test_an_older_run_whose_ranks_held_out_different_steps_is_read_and_not_resumed`. The simulator's check has lost its excuse, and now judges held-out steps across ranks. The observer judges across kinds.
The test of the draw's evenness now spreads over members, where it spread over ranks.
The simulator's bound on recovery already waited, with one rank, until something had been put that is not held out. Seeds 2500051 and 2500075 showed that this can now happen with any number, so it waits likewise there.

**What is left.** A feeder knows only the kinds that its own ranks have put. If a node has put no such pair yet, and its halos show cells that another node put as the target of one, those cells can be trained on.
Stretches of twice `target_after` need no such knowledge. No draw can do without it: to hold out the step that lies any distance after a held-out one is to hold out all.

**Tried by a second tester.** One draw for all ranks had made a flaw of the lattice fatal: some intervals between puts come to almost whole turns. Four ranks that put 100 times, at every 38th step, held nothing out and got no score.
At every 594th, with seed 6, they held out everything and trained on nothing. Before, the other ranks had made up for it. Steps from 1,000 on are now dealt among four lattices; [the journal](../held-out.md) has the numbers.
The same runs now hold out 3% and 39%, for a declared 10%. The tests are `test_no_interval_between_puts_holds_out_nothing_or_most` and the one after it, in `tests/core/test_holdout.py`.
The cost is that an older run with single held-out steps is refused for a resume even if it has one rank.

The observer and the check from outside had judged each rank by itself, and now judge across a simulation's ranks. In seeds 2500051 and 2500075 a recovery takes 16.5 and 13.1 s, where it took under 1 s:
every put until then is held out, and a version follows within 2 s of the first that is not. For the same reason a light run with stretches of 14 s comes close to the 16 s that the check from outside allows for R2.

## Other nodes' pairs

**Fix.** Feeders report the long pairs that they know of, by member, and the leader passes them on to all. A feeder that hears of a new one also judges its unsent samples again.
They report what they have heard as well, so the knowledge outlasts a leader or a feeder.

**Cost.** The protocol is now 6. Reports and assignments grow by two numbers for each such member and `target_after`. A node with no pairs now loses those steps too.

**Test.** `tests/windows/test_neighbours.py`, and `test_what_waits_in_a_feeder_gives_way_to_the_pairs_that_it_hears_of`. The script that showed it now finds none of 290 scored cells in a gradient.

**What is left.** What a node has sent before it hears is not called back: `tests/known/samples/halo_is_sent_before_its_feeder_hears_of_the_pairs.py`.
Ranks that exchange halos keep step, so that is the time from a member's first pair to the next assignment, or to the return of a leader.
The other side would have to give way: a held-out pair would wait in its ring until every feeder had said how far it had sent. One paused feeder would then fill every ring, and a dead one could never say. That was not built.

**Ended.** `declare` now refuses a stretch that is shorter than two spans of a pair, as it did for windows, and the news of long pairs is gone: see [the ways in](../ways-in-without-guesses.md).
