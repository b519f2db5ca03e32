# 3048: steps whose pairs are left out counted as covered

**How it showed.** Job 1 put pairs with `target_after=1` and one probe a step; job 2 declared `target_after=5`. The old pairs were left out, as documented. But `SavedSamples(kind="state").steps` said 0 to 199 with no item before step 100, and the held-out loss said that it covered steps of which only probes were scored.

**Who found it.** An independent tester of the clients.

**Cause.** Coverage was judged by era over all kinds, so one sample of any kind vouched for its era.

**Fix.** In `SavedSamples`, an era from which a wanted sample is left out is not covered, and it warns if such an era still gives items.

**Options and wrong guesses.** The first thought was to cover only eras that have an item of the wanted kind. That would take the steps of a rare kind for lost whenever a fair draw happened to have none of it. Listing the era as `forgotten` was not done: that makes other stagers stop asking for it, and its probes are still good.

The same rule was put into a score's `steps`, and was undone. Saved pairs are also left out while a job has not put their kind, and a tester saw a score omit steps whose probes it had. But `steps` also promises where the scored samples are from, and one range cannot say both. What made us look was a failed seed, and there our guess was wrong: that was [3051](bug-3051-ensembles-loss-names-no-step.md).

**What is left.** A score's `steps` and `forgotten`. Both would have to be kept by kind.

**Test.** `test_saved_samples_claim_no_step_whose_pairs_are_left_out`, and for the rest `tests/known/faults/left_out_pairs_are_not_listed_as_forgotten.py`.

**Ended** by [a later change](../comparing-checkpoints.md), whose tests have replaced its scripts.
