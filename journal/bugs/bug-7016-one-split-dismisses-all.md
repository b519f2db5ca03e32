# Bug 7016 (N70): one wrong step on one node of two ended the sound trainer too

**How it showed.** One trainer got one version wrong, twice alike. The run went back by that version, and then dismissed both.

**Who found it.** Independent review and testing.

**Cause.** The first even split was taken for one that would recur.

**Fix.** A split costs its version, with a warning in the keeper's log. Trainers are dismissed at the third within 1,000 versions, under one leader.

**Options and wrong guesses.** Dismissing only when splits follow each other with no version between would never tell a user whose hook differs at every 50th step.

**Cost.** Trainers that always split get their error two restores later, which is about 7 s with the default settings.

**Test.** `test_one_even_split_costs_one_version_and_no_trainer` and `test_an_even_split_that_recurs_suspends_training_at_the_version_before`.
