# Bug 2040: in Fortran, a member's failed `open` aborted the next member

**How it showed.** The next one got `stat` 0, and handed nothing over.

**Who found it.** Independent review and testing.

**Cause.** A failure before an `open` is kept for that rank, and so were those that followed another rank's failed `open`. An earlier fix had brought that in.

**Fix.** They are forgotten if the next `open` is for another member or rank.

**Test.** `tests/clients/declares_first.f90`.
