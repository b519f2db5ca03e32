# Bug 218: a member that lost one rank's whole output was not run again

**How it showed.** A feeder was paused and killed while a member ran. Nothing of that member's second rank was heard of, and the next launch skipped the member as finished.

**Who found it.** A tester from outside.

**Cause.** Only the ranks that were heard of were judged, since a rank need not have a Producer.

**Fix.** A rank that was not heard of counts against its member if a start of it was noted, or a feeder was lost.

**Cost.** After a lost feeder, a member in which some ranks never put may be run again for nothing.

**Test.** `tests/ledger/test_complete_members.py`.

**Tried by a second tester.** A feeder that was once lost counted against every later launch too, so a member with a rank that never puts was run again at each.
Now only one that was not yet gone when the member's launch began counts. The same file tests it.
