# Bug 3021: a trainer's validation skewed the saved samples

**How it showed.** One of two trainers was busy for 60% of the stream. Those steps had 37% of the weight in `SavedSamples`.

**Who found it.** Independent review and testing.

**Cause.** Each stager saves the same bytes, however much of an era it had, and all saved samples of an era were taken to have had one chance.

**Fix.** A saved or copied sample has a *worth*: the samples of the era that its stager used first, over those that it gives. `@chance`, replays and evaluations go by it, and it is handed on from save to save. For an era that a stager inherited, it answers for an even share.

A lead beside it was true as well. The [replay weights](../replay-weights.md) were not saved, so a job under overload had only the share of replays that it had of the used samples. A sample now also carries the load of its time.

**Options and wrong guesses.** A new era whenever a trainer pauses would miss one that is only slow, and a validation every few minutes would get its eras merged. Letting an inherited era count by all that a stager had loaded would give an early stager, which reads many files, many times the weight of the others.

**Cost.** Two numbers for each saved block. Eras from several files are drawn with weights, which was not timed. Within the job, the busy trainer's own stager still replays only what it had.

**Test.** `tests/stager/test_whole_run.py` and `tests/histories`.
