# Bug 709: a healthy trainer sat out a round that nobody would finish

**How it showed.** In a drain, a trainer that had begun late took so long over one step that its batch was taken back. The other trainer had left meanwhile. The first took no further batch, and the run stayed in `draining`.

**Who found it.** Independent review and testing.

**Cause.** Its session took it to be done with a round once it had submitted, even if that gradient missed while the round was still open. So the deadline that it had been given for its first try was never lifted, and it waited for the next version.

**Fix.** A miss in the open round puts the session back to where it was before the gradient. Its deadline is kept up to date again, the round may wait for it, and it is due replays like any trainer whose turn it is.

**Cost.** None.

**Test.** `tests/protocol/test_second_try.py`.

**A guard that this made needless.** `stager/samples/batching.py` also gave a trainer its turn in a drain whenever it had missed, and no scenario failed without that any more.
A miss on the current version now gives the turn back, and after a miss on an older one the trainer has it anyway. That leaves a trainer that has missed and submitted again, and the round does not need another batch for it.
So the guard is removed. Its scenario, `test_they_are_held_by_a_loop_that_fetches_ahead_and_has_just_missed`, is unchanged, and now fails without the guard in `protocol/replica/session.py`.

**Tried by a second tester.** The removal held. In 120 seeds of the simulator, the old guard would have decided otherwise only while a gradient awaited its verdict, and no seed failed.
Twelve drains ran on real processes, with two loops that fetched one or two batches ahead and missed 361 times, with `max_replays` at 0, 1 or 4. Nine had a trainer killed, another paused as well, or a stager restarted.
None hung, and every audit passed. Eleven ended. The twelfth was cut off after 100 s, with one trainer left, 5.8 versions a second and 146 of its 4,716 samples to go.
