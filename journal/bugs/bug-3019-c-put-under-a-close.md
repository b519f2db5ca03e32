# Bug 3019: a C put under which a handler closed was in no count

**How it showed.** The put succeeded, and called its samples kept. No trainer got them, and the ledger had no trace.

**Who found it.** Independent review and testing.

**Cause.** `headrace_put_at` looked for a close only before it began.

**Fix.** It looks again at its end, and fails unless it was published before the close. A put or declaration that interrupts another is refused, as in Python.

**Cost.** A program that leaves a put by `longjmp` can only close that producer afterwards.

**Test.** `test_a_handler_closes_under_a_c_put_without_taking_memory_and_that_put_fails`.
