# Bug 602: other users could read the model

**How it showed.** Under umask 002, or in a directory that another user had made first, that user put a directory of their own in the place of `keeper-0`, and read the next checkpoint. An exported model had mode 644.

**Who found it.** Independent review and testing.

**Cause.** Nothing looked at who owns the run's directory, and files got the umask's mode.

**Fix.** Whoever takes a lock in a directory first makes it private (`core/privacy.py`), and keepers and `move` do so for the run's directory too. One that is another user's, or that others may write in and is not empty,
is refused with the command that mends it. Exports have mode 600 wherever they go. Ranks check nothing, since they write nothing there and must not be stopped.

**Cost.** Colleagues cannot read a run's logs. `headrace init .` makes the project's own directory private.

**Test.** `tests/hostile/test_private_files.py`. `tests/hostile/test_other_user.py` used to require that logs and `run.toml` be readable, and now that nothing is.

**Tried by a second tester.** The parents that were made for a run had the umask's mode, so others could rename its directory; they now have 755 at most. And a file could arrive in an empty, open directory between the look and
the `chmod`; it now looks again. Both tests are in `tests/hostile/test_private_files.py`.
