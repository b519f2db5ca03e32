# Bug 4004: an alarm during a put gave trainers zeros

**How it showed.** A handler raised `TimeoutError` as a put rang the feeder. The put returned as usual, and later samples arrived as zeros.

**Who found it.** Independent review and testing.

**Cause.** `TimeoutError` is an `OSError`, so the doorbell took it for a dead feeder, hung up and offered the ring again. The feeder read the ring a second time, while it emptied it for the rank that had seemed to die.

**Fix.** Three rules. Whatever catches a built-in exception in a rank first lets a handler's pass (`core/handlers.py`). A rank hangs up only on a feeder that has gone: any other failed `send` is a missed ringing, and an interrupted offer is made again on its own socket. And a feeder takes no ring a second time.

**Options.** To go by `errno` alone would miss `OSError(errno.ETIME, ...)` and a `RuntimeError`. To block signals during a call does nothing in a process with other threads. So a handler is known by its frame in the traceback, which runs an installed handler's code, or was given the frame before it as an argument.

**Cost.** None on a put's usual path. A rank that does lose its socket, as by closing descriptors that are not its own, counts as dead until its feeder is replaced.

**Test.** `tests/producer/test_alarms.py` raises four sorts of exception before each line of an offer and of a ringing.

**What is left.** A handler is not recognised if it deletes that argument, and is also no longer installed or is no plain function or method.
