# Bug 831: a trainer that loads slowly never catches up

**How it showed.** `tests/outside/run.py --seed 3 --faults clients` failed G9. A trainer whose `load_state_dict` took seconds loaded a snapshot, found a gap after it, and loaded again, without end. It does so at 05172f6 too.

**Who found it.** An independent tester.

**Cause.** Stagers keep `update_log_mb` of updates, or 16, for a trainer that is loading. The leader does not slow down for one that has fallen out of that window.

**Fix.** No log is long enough for every load, so the run has to stand still once. If more versions were made during a trainer's last snapshot than are kept for it, it asks for a deadline extension as it begins on the next,
for as long as the last took to fetch and load (`Joining` in `protocol/replica/speed.py`). That is rationed like any long extension, so it is granted after about five such loads. One load that is slow, or paused, holds nobody up.

**Cost.** Availability: the others wait for one load, and at most a quarter more, after they have trained for three times as long. `status` names the node. No such wait is made once the run drains.

**Test.** `tests/protocol/test_slow_load.py`. With real processes and a load of 3 s, the trainer contributed after its sixth load.
