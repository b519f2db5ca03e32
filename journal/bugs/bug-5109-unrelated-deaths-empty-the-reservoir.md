# Bug 5109: three unrelated deaths took most steps out of replay

**Who found it.** Independent review and testing.

**How it showed.** A trainer was killed three times, 100 versions apart. Afterwards 8 of 12 steps were never replayed again.

**Cause.** Each death counted against the replays in its batch, with no trial, and nothing ever cleared the count. At three, the whole block was withheld for one sample.

**Fix.** An applied gradient clears the counts of all its samples, so a fresh sample's deaths do not follow it into the reservoir either. A score does the same for held-out samples. A replay's third death counts only in a trial, and only that sample is withheld. Replayed puts and steps have cases as fresh ones do. See [the decision](../only-a-trial-convicts.md).

**Cost.** After two deaths with the same replays, each of their puts has one batch that is a trial.

**Test.** `test_deaths_of_other_causes_cost_no_replay` and the two after it, in `tests/stager/test_blame.py`.
