# Bug 4104: a run that attached after a call of `forget` never heard of it

**How it showed.** The attached run replayed and saved all 320 bad samples, which the first run had forgotten.

**Who found it.** Independent review and testing.

**Cause.** A call is an entry in a ring, and reaches only the runs that are reading.

**Fix.** An order says whether it is the simulation's. The attached run's launcher copies those that it lacks from the first run's records: as notes before its keepers start, and to its leader afterwards, at intervals that grow from 1 to 60 s.

**Test.** `test_a_call_that_no_feeder_took_holds_for_readers_for_an_attached_run_and_in_the_next_job`.

**Cost.** That launcher reads the end of the first run's ledger once a minute. Orders of format 8 do not say whose they are, and are not copied.
