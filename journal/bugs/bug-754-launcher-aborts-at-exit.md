# Bug 754: a successful launch aborted as it exited

**How it showed.** About one launch in twelve with a compacted ledger printed its good verdict, and died of SIGABRT.

**Who found it.** A tester from outside.

**Cause.** The launcher's own thread was never joined, and could be inside DuckDB as Python exited.

**Fix.** It is joined. A close that it is waiting for is given up when the launcher leaves.

**Cost.** The launcher may exit a moment later.

**Test.** `test_no_thread_of_a_launcher_outlasts_it` in `tests/cli/test_launcher_limits.py`.
