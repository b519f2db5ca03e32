# Bug 2015 and N6: with five nodes, a step that differed among trainers was never refused

**How it showed.** A hook drew from `random` at every 50th version. 197 of 214 versions were undone, and nobody got an error. An even split likewise cost all since the last commit (N6).

**Who found it.** Independent review and testing; N6 came from the project's own documents.

**Cause.** With no copy, no replica could repeat its step and see it differ, or go back by one version.

**Fix.** The copy of [bug 2016](bug-2016-no-copy-in-large-runs.md). Each trainer now raises the first time, and the version before is committed.

**Cost.** As there.

**Test.** `test_a_step_that_differs_on_every_trainer_is_refused_and_costs_only_itself`, and `test_one_even_split_costs_one_version_and_no_trainer` at six nodes.
