# Bug 739: a bridge hung in silence if its writer did not answer

**How it showed.** With a frozen writer, past `silence_s`. With adios2 2.13 and openPMD-api's wheel, always.

**Who found it.** Independent review and testing.

**Cause.** No alarm was set around `Open`, no Python runs during it, and what ADIOS2 printed went to a file in memory.

**Fix.** `silence_s` now covers joining. A small process, `bridge/join_watch.py`, says after 10 s what the bridge waits for. If ADIOS2 reports a mismatch of versions, it names the fix and ends the bridge. `headrace[bridge]` installs 2.12.
`wait_s` does not bound the wait: its default would crash a healthy writer whose steps take ten minutes, as in [bug 704](bug-704-bridge-killed-as-it-joins.md).

**Cost.** One short-lived process for each join. A `silence_s` that is shorter than a step can now crash the writer, where it used to end only the bridge.
After a mismatch the writer still waits for its reader, and must be started again.

**Test.** `test_silence_ends_a_bridge_whose_writer_freezes_before_it_answers` and `test_a_bridge_that_cannot_read_its_writers_answer_says_so_and_ends` in `tests/bridge/test_harm.py`. The real mismatch was tried by hand, with adios2 2.13.0.
