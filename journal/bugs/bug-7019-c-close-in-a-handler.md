# Bug 7019: a close from a handler could hang a C rank

**How it showed.** 17 ranks of 2,000 never ended.

**Who found it.** The project's own documents (N57), and then independent review and testing.

**Cause.** With no feeder, a close takes memory and starts threads. The put that it interrupted could hold their locks.

**Fix.** A close that interrupts another call does neither. It writes its note itself, does without the witness of freezes, and offers the ring only at the feeder's usual address, since to sign another takes memory.

**Cost.** Such a close waits for the file system, if no feeder answers.

**Test.** `test_a_handler_closes_under_a_c_put_without_taking_memory_and_that_put_fails`.

**A wrong guess.** We thought that a handler which interrupts the program's own `malloc` could not be told from ordinary code. But it runs with its signal blocked. So a close also takes that way if a signal that has a handler is blocked, and was not as the producer opened.

**Another.** We thought that a handler with `SA_NODEFER` shows nothing. But the unwinder marks a signal's frame, and takes no memory. So in a program that has such a handler, a close walks its own stack. That needs the unwind tables that compilers write by default. The same test now has such a handler too.
