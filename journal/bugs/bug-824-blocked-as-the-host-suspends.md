# Bug 824: ranks were blocked for up to 609 ms as the host suspended the machine (K33; open)

**How it showed.** In [two chaos runs of twelve](../outside-checks.md#seeds-12008-and-12009-failed), four steps took 515 to 609 ms. Both runs were under way when the virtual machine was stopped for over a minute.

**Who found it.** The project's own developers.

**Cause.** Probably that the restored machine's host fetches each page at its first touch. The guest counts that as the thread's own work, so the stopwatch cannot tell it from a slow copy. This is not proved.

**Fix.** None. If the cause is right, the rank was frozen, which P1 excuses.

**Test.** None: it needs a host that suspends the machine. Every chaos run judges the same bound.
