# Bug 1008: `go-on` gave up commits that a live trainer knew of

**How it showed.** The only keeper with all commits was destroyed, one lagged, and one came back from a backup. `go-on` succeeded, and commit 240 became 27 with no error, though the stager and the trainer had never stopped.

**Who found it.** Independent review and testing.

**Cause.** The longest log that was left passed for the latest. Only keepers were asked.

**Fix.** Live processes now [testify](bug-1009-backup-under-a-live-trainer.md). While one knows of a commit that no keeper in reach has, the roll call says so, and neither `go-on` nor a note of custody lets etcd start without every keeper. `status` and `go-on` name the witness and the keepers that are awaited.

To refuse only to lead would have been less code. But etcd would have held its election by then, and would overwrite the log of the missing keeper if that came back after all.
Only commits are compared at this stage, because a commit is in most keepers' `head.json` before anybody is told of it, and a version is not.

**Cost.** To give such a commit up, the operator must first end every process of the run. The roll call's answer has one more field.

**Test.** `test_nobody_goes_on_without_a_keeper_while_a_witness_knows_of_a_commit_that_the_rest_lack`, in `tests/etcd/test_cold_start.py`.
