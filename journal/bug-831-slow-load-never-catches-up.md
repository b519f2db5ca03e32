# Bug 831: a trainer that loads slowly never catches up

**How it showed.** `tests/outside/run.py --seed 3 --faults clients` failed G9. A trainer whose `load_state_dict` took seconds loaded a snapshot, found a gap after it, and loaded again, without end. It does so at 05172f6 too.

**Who found it.** An independent tester.

**Cause.** Stagers keep `update_log_mb` of updates, or 16, for a trainer that is loading. The leader does not slow down for one that has fallen out of that window.

**Fix.** None yet. The run goes on without that trainer, and nothing is lost.

**Test.** `tests/known/training/trainer_that_loads_slowly_never_catches_up.py`, which is expected to fail.
