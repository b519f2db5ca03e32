# Bug 311: while the keeper was paused, used samples were called rolled back

**How it showed.** With the only keeper paused for some seconds, `ledger fate` and `audit` called used samples `rolled_back`, and staged ones `lost`. Afterwards they were used again.

**Who found it.** Independent review and testing.

**Cause.** `Ledger.of` took no reply for a crash. Only `status` told silence from a closed port.

**Fix.** `Source.crashed` decides for every reader: a run has crashed only if no keeper listens. Silence, or no route to a keeper, is not that. Either way the commands say what they assumed.

**Cost.** A crashed run whose keepers' machines are switched off reads as one that goes on, with a sentence that says so, until its keepers are started or moved.

**Test.** `test_a_keeper_that_is_only_silent_is_not_taken_for_a_crash` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** With keepers given by name, a reader on a machine that was cut off failed at the name server, before it looked for a route. It took that for a crash, and called 96 used samples `rolled_back`.
A name server that cannot be reached now counts as silence. `test_a_reader_that_cannot_reach_a_name_server_does_not_take_that_for_a_crash` shows it.
