# Bug 2022: in a Fortran driver, one member's failure aborted all later ones

**How it showed.** Members 2 to 4 were closed as aborted, with no word, after member 1's put had failed.

**Who found it.** Independent review and testing.

**Cause.** The variable's `has_given_up` and `has_doubt` were never cleared.

**Fix.** They are cleared when the variable's rank is over: at `free`, at the next `open`, or at the `close` of one that failed to open.

**Cost.** None.

**Test.** `test_a_fortran_ranks_failure_does_not_pass_to_the_next_in_its_variable`.

**A regression, found by a second tester.** `open` forgot a declaration that had failed since the last close, so a mesh went in as rows. A rank's failures are now forgotten at its close (`tests/clients/declares_first.f90`).
