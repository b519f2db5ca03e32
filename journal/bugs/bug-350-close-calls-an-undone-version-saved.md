# Bug 350: `close` returned as if an undone version had been saved

**How it showed.** The only trainer validated for longer than the run waits. A newcomer had the run restored, trained and committed. The first trainer's `close` then returned with no error, and its script threw away the only copy.

**Who found it.** An independent tester.

**Cause.** It compared only version numbers, which go on through a restore.

**Fix.** A stager tells its trainers of each restore with the commits, and `close` raises if one undid the version that it holds.

**Cost.** One more field in `Committed`.

**Test.** `test_a_later_commit_does_not_pass_for_that_of_an_undone_version` in `tests/protocol/test_busy_trainer.py`.

## A trainer that heard nothing of the restore

**How it showed.** One that had no stager read a later commit's number from the disk, and took its version for saved. So did one that got a stager only after a second restore, as a stager knows only of the latest.

**Fix.** A later commit proves a version saved only if the latest restore is known to lie before that version. Otherwise `close` looks it up in the ledger's surviving history (`ending.check_survival`).

**Cost.** Such a `close` opens the ledger, and raises if it can read none, even if the version was in fact saved.

**Test.** `test_close_without_a_stager_asks_the_ledger_whether_a_later_commit_has_its_version` in `tests/system/test_leaving.py`, and `test_nor_does_one_after_two_restores_of_which_it_heard_only_the_second` in `tests/protocol/test_busy_trainer.py`.

**Tried by a second tester.** With real processes, `close` raised for an undone version: with a stager, with none, after the close, and after two restores and a restart. It returned for a saved one. One case broke.
A busy trainer whose own version was saved read its waiting updates in `close`, and so came to a version that had been undone. It returned with that model, and with `version` below `committed`.
It now raises if it has heard of that restore, though its own gradients are all saved. One that lost its stager before the restore returned with `version` above `committed`, as any may whose peers go on.
The test is `test_close_raises_if_the_updates_that_it_had_yet_to_read_lead_to_an_undone_version` in `tests/system/test_leaving.py`.

**Tried by a second tester, again.** That test fails without the mend. A restore that comes only after `close` has returned can still undo the version that it read its way to, which is bug 366.
