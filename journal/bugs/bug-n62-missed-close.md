# Bugs N62 and N63: processes that miss the close (N62 partly fixed)

**How it showed.** A stager with no keeper's directory in sight was paused while the run closed, and then waited for ever. A trainer on such a node raised at a normal close.

**Who found it.** The project's own documents and journal.

**Cause.** Nobody is left to ask.

**Fix.** Such a stager keeps a link to a keeper, which leaves a `Farewell` on it as it exits.

**Wrong guess, for N63.** That a busy trainer misses the news that its version was saved before a restore. A change to keep that news was taken back: its test passed without it, since `awaits_commit` already sends it. So N63 is not fixed.

**Other options.** Relays change while a stager is silent, so their links do not last until the close. Links between stagers would leave out a run's only stager.
A limit on the wait would end the only replica during a long outage of the keepers.

**What is left.** A keeper has eight places for such links, to bound its sockets. A process that is cut off until the system gives up resending gets no word, and nor does a keeper, or a trainer whose stager has died.
A trainer whose stager missed the close must raise, since no process is left that has the final version. So must one whose stager was down during the restore.

**Tried by a second tester.** The keeper of a closed run ended stagers that had been started for the resume. One that knows of a close now takes no such link.
Repeating the test also showed that a stager which came before its only keeper never asked again.

**Cost.** Up to eight of a keeper's sockets, and one of such a stager's.

**Tests.** `test_a_stager_with_no_disk_in_common...` in `tests/system/test_missed_end.py`. Two scripts in `tests/known/admitted` show the rest.

## A keeper that sees the others' directories

**Fix.** One that was started by hand looks at them every second. If they show a close that was not there at its start, and no other keeper holds its lock, it exits with 3, since its copy is not whole.
The close at its start must not count, or a keeper that came first for a resume would leave. Nor must one that it has gone past, which a tester found on its own slow disk. On separate disks it still waits, as its copy may be needed.

**Test.** `test_a_keeper_ends_once_the_disks_show...` in `tests/ledger/test_old_disks.py`. With real processes and a cut, the keeper now exited, where it had waited.

**Wrong guess.** That the known script showed this. Its keeper was only paused, found the news on its links, and would have exited after the script's 10 s. It now restarts the keeper.

**Later.** [Bounded waits](../bounded-waits.md) takes up what was left here.
