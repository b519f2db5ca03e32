# Bug 219: a launcher that could not start closed somebody's live run

**How it showed.** `headrace run` was given in a copy of a run that had been started by hand. Its keeper could not have the address, so it gave up, and sent the live keepers a stop with no drain and no patience.

**Who found it.** A tester from outside.

**Cause.** A launcher looked only for other launchers, and sent its last stop to whoever answered.

**Fix.** It refuses, before it changes anything, while a keeper answers or holds its lock. And one whose own keepers keep failing sends no stop.

**Cost.** One question to the keepers at each resume, which takes a second if their addresses are silent.

**Test.** `test_a_launch_beside_live_keepers_is_refused_and_changes_nothing` in `tests/cli/test_launcher_limits.py`.
