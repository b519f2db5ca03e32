# Bug 405: a held-out pair's states were trained on in its neighbours

**How it showed.** In the evaluation guide's example, most held-out samples had their input in a gradient as a target, and their target as an input.

**Who found it.** The project's own developers (K12), and independent review and testing.

**Cause.** The feeder kept steps apart only for a kind that names `targets`.

**Fix.** `Holdout.leaks` judges pairs too. Where a stretch can hold a pair, the rule is that of windows. Where it cannot, that rule could leave nothing to score, so the pair is held out by its first step and its two neighbours are dropped. The draw is unchanged, so older runs go on.

**Cost.** Up to twice `held_out_share` of the pairs are dropped as `held_out_overlap`. From a share of a third, single steps and an unlucky `target_after` can leave no pair to train on; longer stretches cure that.

**Test.** `test_no_state_of_a_held_out_pair_is_in_a_pair_that_is_trained_on` in `tests/windows/test_windows.py`. The simulator and the observer check the same. The observer's test of fairness now leaves out the pairs that touch a held-out step, as it did the steps themselves, and it checks that no other pair is dropped for that reason.

**Still open.** Each rank has its own draw, so a halo that is read from `ghosts`, or from another bridge's rows, can show the edge of a neighbour's held-out step. A fix needs one draw for all of a member's ranks, which changes what older runs hold out. And with stretches shorter than two pairs, another kind can show a held-out pair's target.

**Tried by a second tester.** The simulator's check for leaks had been narrowed to one kind, after it showed the case that is still open. It now judges across kinds again, and excuses only that case: the second step of a pair that is longer than half a stretch. The check from outside judged only windows, and now judges pairs by the same rule.
