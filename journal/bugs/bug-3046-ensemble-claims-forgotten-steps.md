# 3046: an ensemble's saved samples and held-out losses claimed steps of which members were forgotten

**Found** by a tester of the clients. The only stager was killed after 4 of 8 members. `SavedSamples.steps` was still 0 to 19, with a weighted mean of 5.45 for 3.50.

**Cause.** What is covered was the union of the remembered eras' steps. Members put the same steps, so a forgotten era left no gap.

**Fix.** In an ensemble, a lost era's steps are taken out of both claims, and `SavedSamples` warns. One simulation is as before: a step that it puts again makes up for the lost one.

**Cost.** The claim is mended, and the lost members are not brought back. Where members run one after another, no step is claimed: the tester's script
passes because `steps` is empty, and the mean is still 5.45. To name the members that are covered, eras would have to record them.

**Tests.** `test_an_evaluation_claims_no_step_of_which_members_are_forgotten` and `test_saved_samples_claim_no_step_of_which_a_member_is_forgotten`.
The second first demanded that no step be claimed at all, which was wrong: a step may be claimed for a use if the lost member had nothing of it for that use.
