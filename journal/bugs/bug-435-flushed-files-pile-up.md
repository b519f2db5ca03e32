# Bug 435: a series of files that were only flushed piled up in the rank

**How it showed.** An openPMD program wrote `sim_%T.bp`, and flushed its iterations but never closed them. Nothing arrived until the series closed. Then nine tenths were dropped as `ring_full`, and the rank was `rewound`.

**Who found it.** Independent review and testing.

**Cause.** [A flushed iteration ended](bug-404-openpmd-without-steps.md) only when a later one came to the same engine. Here each has an engine of its own, and openPMD-api closes them at the end, in the order of their names.

**Fix.** The rule now holds for the process. When any engine begins to flush an iteration, or ends one, the earlier ones that any engine has flushed go in first, in the order of their numbers.

**Cost.** A program that adds to one file's iteration after it has flushed a later one used to work, if it closed each. Until that late `Put` its calls are those of a program that only flushes.
So it is now refused, with a sentence that names the new parameter `keep_flushed`, which gives it the old behaviour.

**Test.** `test_iterations_stream_though_their_files_stay_open`, and the next, in `tests/plugin/test_calls.py`.

**Tried by a second tester.** 24 drawn programs had one to three series, by files or by groups, at different intervals, each flushed, closed or a mix of the two. All 237 pairs arrived exact, and no rank was `rewound`.
They make openPMD-api's calls by hand: the library itself was not run.
