# Bug 738: stagers that could not be called kept a run from closing

**How it showed.** Four stagers behind a firewall each joined, were never heard, were declared lost, and joined again. The run stayed in `draining`, and after a `stop` in `closing`.

**Who found it.** Independent review and testing.

**Cause.** The drain waits for every member to answer, and the close for every member to sign off or die. One of the four was always a member. They also counted as voters that had yet to be heard, which could stop training.

**Fix.** A stager that is dead, has never had an assignment and still calls marks its node as uncallable, and the leader's log names the address. Its successors may join, in case the fault is mended.
But until one answers, no vote and no drain waits for it, and none is admitted during the close. It holds no samples, since it has been suspected all its life.

**Cost.** Each leader finds this out afresh, which takes `lost_after_s` and a second.

**Test.** The last two in `tests/protocol/test_partly_reached.py`.
