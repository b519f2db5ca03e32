# Bug 820: under an unknown launcher, each rank took the whole node's share

**How it showed.** Four ranks with `memory_mb = 128` and no feeder each filled a ring of the size that was meant for all four.

**Who found it.** The project's own developers.

**Cause.** A rank learnt how many share its node only from its launcher's variables.

**Fix.** With no such variable, a rank counts the signs that the node's ranks already put up for a late feeder, checks each one's proof, and asks the kernel how much memory each ring takes
(`producer/share.py`, and the same in C). Its limit is an equal share, or what the others have left if that is less. It looks as a step begins: the first, any after its ring has grown, and otherwise once a second.
A ring that is over its limit shrinks as it empties. No feeder is needed, and a forged sign counts for nothing.

**Cost.** Only under such a launcher: a look reads `/proc/net/unix`, for a millisecond or so and at most 40. A rank that comes after another has filled the node has 1 MB until that one gives memory back.

**What is left.** Ranks that `/proc` hides from each other still need `HEADRACE_LOCAL_RANKS`. A rank that begins alone may go on for a second before it sees the others.
A trainer node's large batches, which can also pass `staging.memory_mb`, were not worked on.

**Test.** `tests/producer/test_share.py`, for both libraries.
