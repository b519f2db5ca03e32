# Bug 701: a put killed a simulation that traps floating-point errors

**How it showed.** With invalid operations trapped, and `/proc/thread-self/schedstat` unreadable, the first call of over 1 ms died of SIGFPE.

**Who found it.** Independent review and testing.

**Cause.** The C stopwatch stood for an unknown count by NaN, and compared it with `>`.

**Fix.** An unknown count is negative. The stopwatch has no NaN.

**Cost.** None.

**Test.** `test_a_simulation_that_traps_invalid_operations_survives_a_kernel_with_no_count` in `tests/clients/test_programs.py`.

**Tried by a second tester.** The Python stopwatch compared the same NaN, and a Python rank with traps on died of SIGFPE as it opened its `Producer`. It now asks `isnan`, which does not trap.
`test_a_simulation_in_python_that_traps_invalid_operations_survives_a_kernel_with_no_count` in `tests/producer/test_stopwatch.py` shows it.
