# Each open ledger started four threads for every core

**How it showed.** On 32 cores, each `Ledger` with an archive held 131 threads. Processes that had read a hundred used up the machine's process ids.

**Who found it.** The [sweep of damaged disks](disk-sweep.md).

**Cause.** DuckDB 2 has a second pool, `async_threads`, which the setting `threads` does not bound.

**Fix.** It gets the same bound.

**Test.** `tests/ledger/test_engine.py`.
