# Bug 2117: a run whose keeper was away got another run's keep rate

**Who found it.** Independent review and testing.

**How it showed.** A run with a light load lost 2,905 of the 4,000 samples of a 20 s pause as `keep_rate`, though its rate was 1.

**Cause.** The ring left out any run whose keepers were silent, though its stagers still took samples.

**Fix.** A run's last rate counts until it stalls: see [2116](bug-2116-a-stalled-run-fills-the-ring.md). Nothing is dropped now.

**Test.** `tests/fanout/test_claims.py`.

**Cost.** Ranks copy for a dead run until its room for copies is full.
