# Bug 419: a C or Fortran driver ran out of address space

**How it showed.** A driver that opened and closed one member after another, without the optional `free`, lost every member after 4,780, and exited with 0.

**Who found it.** A tester from outside.

**Cause.** `close` leaves the ring mapped, since unmapping gigabytes would break its deadline. A ring may span a fifth of the node's memory, and nothing unmapped it later.

**Fix.** Each `open` spends about 20 ms at most on the rings of closed producers. Their untouched part goes at once, and the rest in pieces of 32 MB. The tables go when all
of a ring's records are settled, or if no feeder had it at the close, so `staged` works as before.

**Cost.** Those 20 ms, for which another thread's `open`, or its `staged` on a closed producer, may wait. A handle that is not freed stays on the heap. So do the 3 MB
of tables of a ring whose feeder died before settling it.

**Test.** `tests/clients/test_reopening.py`.
