# Bug 610: a core dump wrote samples to disk

**How it showed.** The core of a Python rank or a feeder held its whole ring, at the largest size that it might ever have.

**Who found it.** Independent review and testing.

**Cause.** `ring/handover.py` lacked the `MADV_DONTDUMP` that the C library and the arena have. A feeder's heap also holds the tiles that it cuts, a stager's
the blocks in transit, and a bridge's a whole step.

**Fix.** Both ends map a ring through one function, which gives that advice. The commands `feeder`, `stager` and `bridge` set their limit on cores to 0, and their
`coredump_filter` too, since the kernel ignores the limit where cores go to a program.

**Cost.** Those three roles leave no core to debug. A trainer is the user's own program, whose cores are left on: they have its present batches.

**Tests.** `test_no_core_dump_would_have_a_ring` in `tests/producer/test_limits.py`, and `test_a_role_whose_heap_holds_samples_would_dump_no_memory` in `tests/producer/test_footprint.py`.
