# Bug 2052: an outage of 30 s ended training on, and the run passed for a success

**How it showed.** The nodes were cut from the keeper for 35 s, or their trainers were killed and came back as late. The run closed with 42 of 200 versions, as `Finished`.

**Who found it.** Independent testing.

**Cause.** The 30 s ran while the leader said that it was waiting for a node. And once one version was made, any end was put down to trainers that had chosen to stop.

**Fix.** The 30 s begin only when nobody is awaited. Giving up is a cut, unless a trainer asked to leave with the last version. A tester then found that with `lost_after_s` over 30, a validation was cut before its trainer was awaited, so the time is at least twice that while one is active.

**Options.** To call every early end a cut would fail a loop that stops early on purpose.

**Cost.** With a dead node the close comes up to 30 s later. Only the leader knew of the leaving at first, and a tester's takeover made it a cut. Its stager now says so too, so both must be replaced within those 30 s for that.

**Test.** `test_training_on_outlasts_an_outage_or_is_cut_unless_its_trainers_left` in `tests/protocol/test_training_on.py`.
