# A compactor outlived a keeper that was killed

**How it showed.** A killed keeper's `archive/` was still being written to, which once failed a run of `benchmarks check`.

**Who found it.** The project's own developers.

**Cause.** The compactor watched its input for the keeper's death, and only once it had loaded its libraries. By then it had a request waiting.

**Fix.** It is started as etcd is, so that the kernel kills it with its keeper.

**Cost.** One more start of a bare interpreter.

**Test.** `test_nor_does_it_outlive_a_keeper_that_is_killed` in `tests/keeper/test_compactor.py`.
