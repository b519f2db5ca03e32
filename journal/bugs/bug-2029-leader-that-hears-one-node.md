# Bug 2029: a leader that heard one node of five undid the training

**How it showed.** No process died. Training stood still for 63 s, and then all 176 versions since the commit were undone.

**Who found it.** Independent review and testing.

**Cause.** The one replica in reach had no copy, so the vote was stuck. Yet it counted as a trainer, so no standby took over.

**Fix.** That replica now repeats its step ([bug 2016](bug-2016-no-copy-in-large-runs.md)), and a standby takes over for the other four ([bug 2030](bug-2030-leader-cut-from-most.md)).

**Cost.** As there.

**Test.** `test_it_is_replaced_before_it_declares_them_lost`.
