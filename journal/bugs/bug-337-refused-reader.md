# Bug 337: a reader that a live keeper refused took the run for crashed

**How it showed.** After `tls` was edited for the next launch, or Headrace upgraded, `audit` reported thousands of samples of a healthy run as lost.

**Who found it.** A tester from outside.

**Cause.** The refusal was ignored.

**Fix.** The run is then read from the disk as one that goes on, and the refusal is shown.

**Cost.** A crashed run whose port something else has taken is read in the same way.

**Test.** `test_a_keeper_that_shows_life_is_not_taken_for_a_crash` in `tests/ledger/test_reading.py`.
