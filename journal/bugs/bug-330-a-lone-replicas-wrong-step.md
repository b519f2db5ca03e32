# Bug 330: a lone replica's wrong step is saved

**How it showed.** With one trainer there is no vote. A step hook that was not reproducible was never refused, and a step that went wrong became the version.

**Who found it.** The project's own developers.

**Cause.** The constructor's trial suspends hooks, since they log and count, and expect a trainer that exists.

**Fix.** The first update that each trainer applies is watched (`trainer/state/hook_check.py`). If a hook changed the gradients or the state, the update is undone and made again, and must give the same bits.
If it does not, the trainer raises with the version before in its model, so nothing is built on that result or saved. A hook that only reads is called once.

**What is still open, and why.** A step that goes wrong later, in the only replica, is still saved.

- *Checking a state just before it is saved* cannot work. A state is right only if every update since the last commit was, and nothing in a wrong one marks it. To repeat them takes every mean since that commit, which has no bound.
- *Checking every update* was tried, with the same code. For 4 M parameters and fused Adam, an update and its digest took 6 ms, 47 ms with a hook that reads, and 103 ms with one that writes. The cost alone would not rule it out.
  But it calls the user's hooks twice for every version, and a hook that both clamps the weights and moves something outside the replica, such as a teacher network, would then train wrongly without a word. That is a worse fault than the one that it finds.
- Without hooks, only the hardware can make a stock step go wrong. Repeating it needs a second copy of the state and a second step, which is what a second trainer is. Two on one node find such a fault, and three mend it.

**Cost.** With step hooks, the first update needs one more copy of the state, and a hook that writes is called twice for it.

**Test.** The last two tests in `tests/trainer/test_whole_state.py`.

**Tried by a second tester.** A sound pair of hooks failed, if one only put something by and the other used it up: the second ran alone the second time. If the writers alone do not give the same bits, the update is now made once more with all hooks.

**A second attempt.** What ended most of [bug 301](bug-301-minority-wins-the-vote.md), going on for a while but holding the commit, was weighed for this too. It needs a second computation at some time before the commit, and with one trainer there is none to wait for.
It does now cover a trainer that is alone only for a while, if its peer comes back in time.

For a trainer that is always alone, no fix is possible without stepping twice. Take one run whose optimizer is meant to add 10<sup>6</sup> to a weight at its tenth step, and another in which a fault does so. Every byte that Headrace sees is the same in both,
and the first must be saved. They differ only in what a second call would give. But the optimizer, its hooks and the scheduler are the user's code, and may act outside the replica, so a second call for each version is an update applied twice, which P5 forbids.
A copy of them cannot be made, as a hook is a closure over the user's own objects. Only the user can supply a second, separate set, and that is a second trainer.

**How far that argument reaches.** It holds wherever the step runs the user's code. For one of PyTorch's own optimizers with no hook and no scheduler, a second step from a copy has no side effect, so there it is a matter of cost and not of possibility:
a save, a load and a second step for each version. It would find only a passing fault of the hardware in the step itself. That has not been built.

**Ended.** A lone trainer now computes each step twice. `test_a_lone_trainer_that_steps_wrongly_fails_and_the_version_before_is_saved` shows it. See [two computations](../two-computations.md).
