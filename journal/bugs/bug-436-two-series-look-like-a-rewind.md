# Bug 436: the plugin took two openPMD series for a rewind

**How it showed.** One series had every step, and another every fifth. The rank was `rewound` again and again, and pairs whose targets had been written were dropped as `no_target`.

**Who found it.** Independent review and testing.

**Cause.** Each series held its flushed iteration until its own next one. So the rarer one's reached the shared producer after later steps of the other.

**Fix.** That of [bug 435](bug-435-flushed-files-pile-up.md): a later iteration of any series ends the earlier ones of all, in order.

**Cost.** As there. An iteration cannot be added to once another series has flushed a later one, unless `keep_flushed` is set.

**What is left.** The order still goes back if the program itself hands an iteration to ADIOS2 after a later one of another series, as `snapshots()` does with one that is neither flushed nor closed.
It also does for series that different threads write: the plugin cannot read an IO that another thread may be changing.
And it does for a `variable_based` iteration that is flushed and left open. Ending that by its `snapshot` attribute was tried, and undone: openPMD-api 0.17.1 writes the number only as the step ends,
so until then the plugin cannot know it. A cure needs a step for each series, where the ring and the ledger have one for each rank. `tests/known/samples/plugin_takes_open_snapshots_for_a_rewind.py` shows this case.
Closing each iteration avoids it. That, and the other two encodings with flushes alone, were run with openPMD-api built from source.

**Test.** `test_two_series_at_different_intervals_are_no_rewind` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** It held in the drawn programs of [bug 435](bug-435-flushed-files-pile-up.md).

**Ended.** A series that goes forward, but lies behind another, is now a mistake that names its fix: see [the ways in](../ways-in-without-guesses.md).
