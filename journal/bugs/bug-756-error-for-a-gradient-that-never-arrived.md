# Bug 756: a trainer that came back at the close got an error for a gradient that had never arrived

**How it showed.** `test_a_trainer_carries_on_after_accidents_and_harms_nobody` failed once, under load. The stager had hung up on a trainer that garbled its link, and the run closed before that trainer was back.
It raised "The run closed while this trainer was cut off", so the run counted as failed.

**Who found it.** The project's own developers.

**Cause.** Only the leader gave verdicts on gradients that a stager did not hold, and it gives none after the close.

**Fix.** A stager recalls the last gradient that came on each link that it has lost. A later one never reached anybody, so at the close it has missed. The test is unchanged.

**Cost.** None.

**Test.** `test_a_trainer_that_comes_back_at_the_close_gets_an_error_only_if_its_gradient_had_arrived` in `tests/protocol/test_missed_close.py`.
