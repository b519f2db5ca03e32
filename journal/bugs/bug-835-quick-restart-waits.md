# Bug 835: a stager that restarted at once was not replaced for `lost_after_s`

**How it showed.** `test_an_old_trainer_that_joins_during_the_change_does_not_lock_the_new_one_out` failed when other fixes moved its timing. A resumed run's change of settings waited 5 s for a stager that was dead.

**Who found it.** The project's own developers.

**Cause.** A restarted stager took its predecessor's place only if that was silent already, or had never been heard.

**Fix.** It also does once the predecessor falls silent, if that has answered no heartbeat that was sent since.

**Test.** `test_a_stager_that_restarts_before_it_is_missed_is_replaced_as_soon_as_it_is` in `tests/protocol/test_heartbeats.py`.
