# Bug 8025: `tensorboard` deleted its scalars, and then failed

**How it showed.** On one keeper's machine it left an empty file, and advised `--close`, which it lacks.

**Who found it.** Independent review and testing.

**Cause.** It deleted the earlier events first. Then it opened the ledger more strictly than the overview that it had just read.

**Fix.** It writes a draft, from the records at hand, and publishes that as [the ledger's export does](bug-3029-tables-of-two-exports.md). It writes on its own thread, so a full disk gives a sentence. A score that changes as its parts come in is written again.

**What failed.** The first version had `--watch` write everything anew at the end, for steps that are put again. That threw away the course of the counts, which only a watch has. So under `--watch` such a step keeps its first point.

**Cost.** None.

**Test.** `check_the_scalars_outlast_a_failure_and_need_one_keeper`, in `tests/watch/test_history.py`.
