# A bridge and a restarted solver waited for each other (7119)

**Found by** independent review and testing.

**How it showed.** With `--writer 'solver || solver --restart'`, the bridge waited for the shell after the crash, and the second solver for its reader, for ever.

**Cause.** After any error the bridge only waited for its writer to exit.

**Fix.** A broken stream is followed as a closed one is, as a new attempt. The bridge fails only if the writer then exits with no new stream. A bridge that has failed for another cause ends a writer that opens a new stream, unless its `RendezvousReaderCount` was 0, since that one does not wait.

**Test.** `test_bridges_follow_a_solver_that_its_script_starts_again_after_a_crash`; `test_a_bridge_that_has_failed_ends_a_writer_that_waits_for_it_at_a_new_stream`; `test_only_a_writer_that_waits_for_its_readers_is_stuck`.

**Cost.** A bridge other than the first, whose own link breaks while the writer lives, now fails only after `wait_s` or at the writer's end, and no longer at once.
