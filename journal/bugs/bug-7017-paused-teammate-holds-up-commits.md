# A paused teammate held up every commit

**How it showed.** Independent review and testing. For 52 s nothing was committed, though another team trained on.

**Cause.** The leader asked only whether a donor's stager answered, and else waited for as long as the whole file might take. A lone trainer that froze in its save did the same.

**Fix.** The leader gives an attempt up when a donor's stager reports only silent trainers and another donor is at hand. It does so once for each commit: a trainer is silent while it saves, so if all are slow, leaving each would commit nothing. For the same reason the stager does not refuse its readers.

**Cost.** Where a save keeps its trainer silent for longer than `run.lost_after_s`, a commit may take one attempt more.

**Test.** The last in `tests/protocol/test_slow_save.py`.
