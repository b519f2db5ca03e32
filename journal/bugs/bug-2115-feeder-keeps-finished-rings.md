# Bug 2115: a feeder kept finished rings until it had to refuse members

**Who found it.** Independent review and testing.

**How it showed.** Of 2,700 members, 90 were refused for lack of address space, or 462 for lack of descriptors, and the run never closed.

**Cause.** A ring is unmapped with its last view. `RingSource` was in a cycle with its `Windows`, and garbage is collected seldom.

**Fix.** That cycle is gone, so a ring goes at once. Runs that share a ring still make cycles, so garbage is collected whenever 16 finished rings linger. To close the mapping is not possible while records still wait on its views. All 2,700 members now finish. **Left:** rings whose records wait for absent keepers stay mapped.

**Test.** `tests/producer/test_attached.py`.

**Cost.** With attached runs, a collection for every 16 members. That was not timed.
