# K79: each new leader began the wait for an overload again

**Who found it.** The project's own documents.

**How it showed.** In a run that lost its leader twice, none saw the overload until its last 15 s. The buffers were fuller, and a node's loss cost 25,187 samples.

**Cause.** The log state had the doubted load, but not how long it had lasted.

**Fix.** It has `doubted_s`, which allows for the patience that a long light load had earned.

**Test.** `tests/keeper/test_horizon.py`. It was not run again on real processes.

**Cost.** One more field in the log state, which is 0 in earlier formats.
