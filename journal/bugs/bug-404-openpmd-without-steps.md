# Bug 404: an ordinary openPMD program handed over nothing until it ended

**How it showed.** With `series.iterations[n]`, all output stayed in the rank's memory, and most was then dropped as `deadline`.

**Who found it.** Independent review and testing.

**Cause.** openPMD-api's default encoding calls `PerformPuts` for each iteration, and `EndStep` only as the series closes. The plugin put only at `EndStep`.

**Fix.** The waiting iterations go in when the first `Put` after a `PerformPuts` is of a later one.

**Cost.** An iteration arrives one iteration late. A program that flushes one iteration, then only a later one, and then adds to the first, is now refused with a sentence. The test makes openPMD-api's calls itself; a build of openPMD-api from source was not run.

**Test.** `test_openpmd_iterations_stream_though_their_step_never_ends`, and the next, in `tests/plugin/test_calls.py`.
