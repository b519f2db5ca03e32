# Bug 2003: a stager with only saved samples served none

**How it showed.** A resume that was to train on made no version, and exited with 0. So did a run whose stager restarted while it trained on.

**Who found it.** Independent review and testing.

**Cause.** A stager's first batch waits for a mix of fresh blocks. The wait was counted from when there was last none, so with none it never ended.

**Fix.** It applies only if fresh samples are waiting.

**Cost.** None.

**Test.** `tests/protocol/test_remembering.py`.
