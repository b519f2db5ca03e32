# Bug 1103 (N371): an emptied keeper was called `ok`

**How it showed.** All three keepers were `ok` 0.2 s after the leader's disk had been emptied. An operator who renewed the next disk on that word ended the run for good.

**Who found it.** The project's own documents listed it, and independent testing showed the loss.

**Cause.** `ok` meant that no trouble had lasted 3 s, and each term began with everybody well.

**Fix.** `ok` needs [evidence from after the question](../fresh-evidence.md). Without any, a keeper is `unknown`. `copies` likewise counts only keepers that were heard since. In the same test all three were `ok` after 8.1 s, on a crowded machine, and commits went on after the second disk.

**Cost.** `status` waits for the keepers, for at most 0.4 s. `Heartbeat`, `KeeperCopy` and `Ask` each have one more field.

**Test.** `test_a_keeper_that_was_lost_a_moment_ago...` and `test_a_keeper_that_lacks_an_old_segment_is_never_ok`, in `tests/protocol/test_keeper_health.py`.
