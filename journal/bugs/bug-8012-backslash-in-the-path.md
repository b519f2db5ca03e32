# Bug 8012: a backslash and a bracket made the ledger unreadable

**How it showed.** A run named `scan\[1\]` trained and closed. Once its ledger was compacted, `run` and `audit` exited with 2.

**Who found it.** Independent review and testing.

**Cause.** DuckDB takes a path for a pattern. The brackets were escaped, but in a pattern a backslash does not stand for itself.

**Fix.** DuckDB is given each folder by a descriptor, so it never sees the user's path.

**Cost.** None.

**Test.** `test_an_engine_takes_a_path_for_itself_and_not_for_a_pattern`, in `tests/ledger/test_engine.py`.
