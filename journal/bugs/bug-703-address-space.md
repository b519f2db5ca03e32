# Bug 703: under `ulimit -v`, the ring took the simulation's address space

**How it showed.** A simulation that opened its producer and then allocated 60% of its limit failed, in Python and in C.

**Who found it.** Independent review and testing.

**Cause.** A ring was mapped at the first size that fitted, halving from a share of the machine's memory. That took between half and all of what the limit had left.

**Fix.** Both libraries read the limit and what the process has mapped. A ring takes at most an eighth of the rest, or half if `ring_mb` asks for that much.

**Cost.** Under such a limit rings are smaller, so large steps may be dropped as `ring_full` until `ring_mb` is set. A simulation that will need over seven eighths of what
was left must set a smaller `ring_mb`, or open after it has allocated.

**Test.** `test_under_a_limit_on_address_space_the_simulation_keeps_most_of_it` in `tests/producer/test_limits.py`, for both libraries.
