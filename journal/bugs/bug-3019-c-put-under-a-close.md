# Bug 3019: a C put under which a handler closed was in no count

**How it showed.** The put succeeded, and called its samples kept. No trainer got them, and the ledger had no trace.

**Who found it.** Independent review and testing.

**Cause.** `headrace_put_at` looked for a close only before it began.

**Fix.** It looks again at its end, and fails unless it was published before the close. A put or declaration that interrupts another is refused, as in Python.

**Cost.** A program that leaves a put by `longjmp` can only close that producer afterwards.

**Test.** `test_a_handler_closes_under_a_c_put_without_taking_memory_and_that_put_fails`.

**A regression, found by a second tester.** After a handler had jumped out of a put, the next producer got the freed one's address, and all of its calls were refused. `headrace_free` now forgets that call (`tests/clients/jumping.c`).

**The rest.** 5 of 150 puts that failed under a close were trained on: the put went on after the handler, and published before the feeder's last look. A check just before publishing would only narrow that gap. So such a close maps the ring's header privately over itself, and whatever the put stores there afterwards is seen by nobody. Python does the same, and no longer raises for a put that was published before the close (`test_a_put_under_which_a_handler_closes_is_offered_if_and_only_if_it_returns`).
