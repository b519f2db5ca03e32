# Bugs N62 and N63: processes that miss the close (partly fixed)

**How it showed.** A stager with no keeper's directory in sight was paused while the run closed, and then waited for ever. A trainer on such a node raised at a normal close, if a restore had come while it was busy.

**Who found it.** The project's own documents and journal.

**Cause.** Nobody is left to ask. And news of a commit names only the latest restore, while a busy trainer is sent only the latest news, so it could not tell that its version had been saved before that restore.

**Fix.** Such a stager keeps a link to a keeper, which leaves a `Farewell` on it as it exits. A stager also keeps the last news that showed a busy trainer's version as saved, and sends that first.

**Other options.** Relays change while a stager is silent, so their links do not last until the close. Links between stagers would leave out a run's only stager.
A limit on the wait would end the only replica during a long outage of the keepers.

**What is left.** A keeper has eight places for such links, to bound its sockets. A process that is cut off until the system gives up resending gets no word, and nor does a keeper, or a trainer whose stager has died.
A trainer whose stager missed the close must raise, since no process is left that has the final version. So must one whose stager was down during the restore.

**Cost.** Up to eight of a keeper's sockets, and one of such a stager's.

**Tests.** `test_a_stager_with_no_disk_in_common...` in `tests/system/test_missed_end.py`, and `test_one_whose_version_was_saved_before_a_restore...` in `tests/protocol/test_undone_at_the_end.py`. Two scripts in `tests/known/admitted` show the rest.
