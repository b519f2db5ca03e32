# Bug 7021: a second stream with another `dt` crashed the bridge

**How it showed.** The bridge ended with a traceback, and none of the second phase arrived.

**Who found it.** Independent review and testing.

**Cause.** Each stream had a new `Bridge`, which declared its kinds anew on the same producer.

**Fix.** One `Bridge` serves all of a writer's streams, so a second has the rules of [bug 4003](bug-4003-first-dt.md). Its count of steps goes on too, so no pair crosses a gap between two streams.

**Cost.** None.

**Test.** `tests/bridge/test_streams.py`.
