# Bug 714: on a resume, the roles beside a keeper with an old disk exited

**How it showed.** That keeper learnt of the earlier close from the others, and wrote it down. The stager and feeder on its machine took it for a new one.

**Who found it.** Independent review and testing.

**Cause.** Any close that was not on the local disks at a process's start counted as news.

**Fix.** A close on disk counts only once no keeper answers. Keepers exit after a real one.

**Cost.** A process that missed the close ends up to 1.5 s later, as the keepers linger.

**Test.** `test_an_old_close_that_a_keeper_catches_up_with_ends_nobody_beside_it`, in `tests/system/test_identity.py`.
