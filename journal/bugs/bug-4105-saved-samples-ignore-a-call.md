# Bug 4105: `SavedSamples` gave what the simulation had forgotten

**How it showed.** `status` listed the steps, and `SavedSamples` gave all 320 of their samples.

**Who found it.** Independent review and testing.

**Cause.** It read only the command's notes.

**Fix.** It takes the orders from `read_log_state`, which has the log's, the command's and the ranks' notes.

**Test.** `test_a_call_that_no_feeder_took_holds_for_readers_for_an_attached_run_and_in_the_next_job`.

**Cost.** None.
