# Bug 3025: a held-out loss named the steps that were trained on

**How it showed.** A loss on steps 150 to 199 was listed as one on steps 0 to 299.

**Who found it.** Independent review and testing.

**Cause.** It took an era's steps, which the leader widens for used and held-out samples alike.

**Fix.** A score names the steps of the held-out blocks that came to its stager. Where a kind has several shapes, it names those that were drawn, since a shape may have only some steps. `SavedSamples(held_out=True).steps` goes by the samples in the files. `status` still gives whole eras for forgotten samples, which lie within them.

**Cost.** None. No record changed.

**Test.** `tests/stager/test_fair_evaluations.py`.
