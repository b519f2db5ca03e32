# Bug 2003: a stager with only saved samples served none

**How it showed.** A resume that was to train on made no version, and exited with 0. So did a run whose stager restarted while it trained on.

**Who found it.** Independent review and testing.

**Cause.** A stager's first batch waits for a mix of fresh blocks. The wait was counted from when there was last none, so with none it never ended.

**Fix.** It applies only if fresh samples are waiting. And training on that is missed no longer passes in silence. It waits for a first stager and a first version, for as long as its usual patience. If it made no version, or ran out of samples, the run fails with `training_on_cut`. That used to take a restore, so two fields of the log state have gone.

**Cost.** With no trainer, a short `train_on_s` now takes 30 s.

**Test.** `tests/protocol/test_remembering.py`.
