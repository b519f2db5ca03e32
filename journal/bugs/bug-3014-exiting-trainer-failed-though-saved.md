# Bug 3014: an exiting trainer failed though its version was saved

**How it showed.** A trainer with no stager exited with status 1, after "cannot schedule new futures after interpreter shutdown".

**Who found it.** Independent review and testing.

**Cause.** It reads the ledger in an exit handler, and a ledger of over 256 segments is read on a pool of threads. Python has shut those down by then.

**Fix.** All the ledger's pools are `ReadingThreads`, which do the work in the caller once the main thread has ended.

**Cost.** None.

**Test.** `tests/ledger/test_threads.py`.
