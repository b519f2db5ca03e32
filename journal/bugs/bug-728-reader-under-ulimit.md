# Bug 728: under `ulimit -v`, a compacted ledger could not be read

**How it showed.** With 8 GB of address space, `status`, `audit` and `fate` ran out of memory on a ledger of under 1 MB.

**Who found it.** Independent review and testing.

**Cause.** DuckDB 2 starts four threads for each core as it connects, and glibc reserves 64 MB for each thread.

**Fix.** Their number is given as it connects. Under such a limit, all threads share one arena.

**Cost.** Under a limit, reading may be slower.

**Test.** `test_an_archive_is_read_in_a_login_nodes_address_space` in `tests/ledger/test_archive.py`.
