# Bug 829: a slow disk's queue of segments had no bound

**How it showed.** In the simulator's seed 1000024, a keeper whose disk had been slow for three seconds could not refill it, or exit, for 17 s more.

**Who found it.** The project's own developers.

**Cause.** The leader hands every segment to every keeper, and goes on once two have it. The third queued each for its disk, with its bytes, however far behind that was.

**Fix.** A keeper declines a segment while four wait for its disk. The leader tries again if it needs that copy, and otherwise the keeper fetches it later.

**Cost.** If the leader needs that copy, it may wait 0.1 s longer for it.

**Test.** `test_every_promise_holds_with_samples_held_out[1000020]` in `tests/simulator/test_held_out.py`.
