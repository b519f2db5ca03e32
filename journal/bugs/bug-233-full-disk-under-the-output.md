# Bug 233: a full disk under the launcher's output killed the run

**How it showed.** `headrace run > run.out`, and that file's disk was full for 8 s. The launcher died, killed the simulation, and committed nothing.

**Who found it.** An independent tester.

**Cause.** A line of progress raised `OSError` inside the block that holds the run.

**Fix.** The launcher's standard output drops what cannot be written. So a closed pipe no longer ends the run either.

**Cost.** Those lines are lost. The programs' own output is still in `logs/`.

**Test.** `test_a_launcher_whose_output_cannot_be_written_sees_its_run_to_the_end` in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** The fix made `headrace run >&-` crash at its start. And it left standard error out, though Python exits with 120 if it cannot flush that.
Both streams are now replaced, unless they are closed: `test_neither_of_a_launchers_streams_changes_its_exit_status`.

**Tried by a second tester, again.** `headrace run >&-` still crashed at its start, as the test above does not run the launcher. A closed stream is now replaced by the null device:
`test_a_launcher_whose_streams_are_closed_sees_its_run_through`. Streams on `/dev/full`, and a pipe whose reader had gone, did no harm.

**Tried by a second tester, once more.** Nothing broke: `headrace run` saw a run through, with a clean audit, with all three streams closed, and with only its output or its standard error closed.
