# Bug 814: one fate, or an export of two steps, took gigabytes or read half the archive

**How it showed.** `headrace ledger fate` took over 2 GB for one particle of 100 million. `export --steps 0,LAST` took several times the memory of exporting everything.
And where one rank's steps went up twice as fast as another's, one fate read half of the archive's parts.

**Who found it.** Independent review and testing.

**Cause.** The command listed a put's every index to learn whether it had one. A batch of wanted steps was weighed without the steps between them, which were read too.
And the manifest has one range of steps for each part, which widens for ever as ranks drift apart.

**Fix.** The command asks `Ledger.samples_at`. A batch is weighed with all that lies between its ends.
A part whose steps overlap those of older parts gets an index of each rank's steps (`ledger/step_index.py`). The indexes form a Fenwick tree, so a fate reads a few of them, and only the parts that have its rank's step.
Compaction uses them too, when it looks for a put's offer.

**Cost.** The keepers' format is now 4, since a part may name one more file. Older archives are read as they are, with no index. A run whose ranks keep in step writes none, unless its samples wait for long.

**Test.** `tests/ledger/test_cost_of_a_question.py`.
