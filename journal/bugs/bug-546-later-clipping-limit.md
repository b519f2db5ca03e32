# Bug 546: under Lightning, a clipping limit that was set during the fit was ignored

**How it showed.** A hook set `gradient_clip_val` to 0.001 at step 10, and step 16 still moved the weight by 1.

**Who found it.** An independent tester.

**Cause.** The strategy read the limit once, as it made its `Trainer`.

**Fix.** A change is refused at the next step, with what to do instead. It cannot be honoured: each trainer's hook would make it at another version, and the replicas would part.

**Cost.** Such a script must move the rule into `configure_gradient_clipping`.

**Test.** `test_a_clipping_limit_that_is_changed_during_the_fit_is_refused` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** The finder's script meets the refusal, and a limit that `configure_gradient_clipping` works out is obeyed.
A module that also writes that limit to `trainer.gradient_clip_val` there used to work, and is now refused. It must leave that unset, as the guide now says.
Taking what that hook sets was tried, and undone. The limit is no part of the saved state, so a hook that builds on its last value would go wrong in silence after a resume. The refusal is the safer.
