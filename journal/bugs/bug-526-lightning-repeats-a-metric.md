# Bug 526: Lightning's last validation was repeated in every later version

**How it showed.** A validation's metric was in the ledger for each version until the next validation, as if it had been measured there.

**Who found it.** A tester from outside.

**Cause.** Lightning's `callback_metrics` keeps each name's last value, and all of it went with every gradient.

**Fix.** A logged value goes with gradients only until one of them is applied. Lightning makes a new tensor whenever a name is logged, which tells a repeat from an equal value.

**Cost.** Such a metric is absent from the versions in between. `status` still shows the latest.

**Test.** `test_a_version_has_only_the_metrics_that_were_logged_for_it` in `tests/system/test_frameworks_as_alone.py`.
