# 3048: steps whose pairs are left out counted as covered

**How it showed.** Job 1 put pairs with `target_after=1` and one probe a step; job 2 declared `target_after=5`. The old pairs were left out, as documented. But `SavedSamples(kind="state").steps` said 0 to 199 with no item before step 100, and the held-out loss said that it covered steps of which only probes were scored.

**Who found it.** An independent tester of the clients.

**Cause.** Coverage was judged by era over all kinds, so one sample of any kind vouched for its era.

**Fix.** An era from which a wanted sample is left out is not covered, in `SavedSamples` and in a score's `steps`. `SavedSamples` warns if such an era still gives items.

**Options and wrong guesses.** The first thought was to cover only eras that have an item of the wanted kind. That would take the steps of a rare kind for lost whenever a fair draw happened to have none of it. Listing the era as `forgotten` was not done: that makes other stagers stop asking for it, and its probes are still good.

**What is left.** `forgotten` still has no such steps; `status` has only the sentence that the kind is left out. A stager that got its past from other stagers, and read no file, does not know what was left out, and scores' steps are united. That was read from the code, and not shown. And the rule claims too little if a job stops putting a paired kind: its score omits the earlier steps, though it still has their probes.

**Test.** `test_saved_samples_claim_no_step_whose_pairs_are_left_out` and `test_an_evaluation_claims_no_step_whose_pairs_are_left_out`.
