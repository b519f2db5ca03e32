# Bug 114: a keeper exited with 0 though its copy was not whole

**How it showed.** A closed run's keepers were started to refill a lost disk. Two exited after 1.5 s and the third after 10 s, all with 0, and it had only part of the ledger.

**Who found it.** Independent review and testing.

**Cause.** Each keeper looked only at its own copy, and after 10 s not even at that.

**Fix.** At the close each keeper reads its checkpoint again, lists its files, and scrubs up to 16 MB of the ledger. Heartbeats say whether the copy is whole, and count its progress.
Keepers stay while any that was heard in the last 10 s lacks something and any gets further. One that still lacks something exits with 3. Launchers do not restart it, and `headrace run` reports it as a failure.

**Cost.** Protocol: two fields in `Heartbeat`. If a keeper fell silent just before the close, the others exit up to 10 s later. If one is stuck, they wait 10 s, and 1 s more for each 10 MB of checkpoint.

**Test.** `tests/protocol/test_whole_copies.py`, and the last test in `tests/system/test_damage.py`.

**Tried by a second tester.** A keeper that was started alone on an old copy of a closed run exited with 0. `reached-N.json` now has the last segment's number too, and a keeper that is behind any in sight exits with 3
(`test_a_keeper_that_starts_alone_on_an_earlier_close_does_not_call_its_copy_whole`). One whose machine took no part in the later launch still cannot know of it.
