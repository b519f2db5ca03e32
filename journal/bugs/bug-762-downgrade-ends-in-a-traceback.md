# Bug 762: `status` read a later Headrace's run, and could end in a traceback

**How it showed.** Beside a run in a later format, `status` and `overview` decoded what they could, and raised where they could not. `headrace run` started keepers again and again, which each refused the directory.

**Who found it.** Independent review and testing suspected it, and the project's own developers reproduced it.

**Cause.** Only keepers and the ledger's own readers looked at the format's number.

**Fix.** Whatever reads the records from a disk checks it first, and so does `LocalRun` before it starts anything. The error says to use the later version. Versions that are already out stay as they are.

**Cost.** `status` no longer shows a later format's run that it happens to be able to decode.

**Test.** `test_a_later_headraces_run_is_refused_before_anything_is_read_or_started` in `tests/ledger/test_reading.py`.
