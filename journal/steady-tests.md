# Three tests that failed now and then

All three faults were the tests' own, and were found by independent review. No limit, seed or deadline was changed.

| Test | Cause | Cure |
|---|---|---|
| `tests/producer/test_aarch64.py` | qemu takes 8 ms to map each GB. On a machine of 125 GB a ring may grow to 28 GB, so opening a `Producer` used up the first step's 400 ms. Natively it takes 1 ms. | The emulated ranks are told that 64 share the node, which shrinks their rings. |
| `tests/meshes/test_running.py`, particles | It waited for the restarted feeder's pid, and not for its work, so the ranks could end before it had their rings. | It waits until a later step has been trained on, as the test beside it did. |
| `tests/system/test_memory.py` | It wanted 12 MiB more than it first read, and a trainer that had once fallen behind had already raised that level for good. | Both levels are fixed: 40 MiB to rise above, and at most 32 to fall below. |
