# Bug 8026: ended exports left hidden drafts

**How it showed.** Each export that got SIGTERM left an `.exporting-*` of up to its whole size.

**Who found it.** Independent review and testing.

**Cause.** Only a `finally` removed them, and neither command had a handler.

**Fix.** Both exports clean up at SIGTERM and SIGHUP. A draft is locked while it is written, and the next one in that directory removes this user's unlocked drafts. Another machine's lock may not be seen, so its drafts, and those on a file system with no locks, go after a day. `trace` now writes by a draft too.

**Cost.** None.

**Test.** `tests/core/test_drafts.py`.
