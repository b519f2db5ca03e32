# Bug 3019: a C put under which a handler closed was in no count

**How it showed.** The put succeeded, and called its samples kept. No trainer got them, and the ledger had no trace.

**Who found it.** Independent review and testing.

**Cause.** `headrace_put_at` looked for a close only before it began.

**Fix.** It looks again at its end, and fails unless it was published before the close. A put or declaration that interrupts another is refused, as in Python.

**Cost.** A program that leaves a put by `longjmp` can only close that producer afterwards.

**Test.** `test_a_handler_closes_under_a_c_put_without_taking_memory_and_that_put_fails`.

**A regression, found by a second tester.** After a handler had jumped out of a put, the next producer got the freed one's address, and all of its calls were refused. `headrace_free` now forgets that call (`tests/clients/jumping.c`). It is still open that 5 of 150 puts which failed under a close were trained on.
