# Bug 310: a closed run's fates changed when it was resumed

**How it showed.** A feeder was frozen while the run closed, so its samples were `lost`. After a resume it woke, and they were trained on.

**Who found it.** The check from outside.

**Cause.** Nothing told a feeder that a close had come between two assignments, and the leader took it back like any silent one. A new feeder that inherited a dead one's ring did the same harm.

**Fix.** The log state counts resumes, and assignments and reports carry the count. The leader ignores a feeder with an old count, which starts afresh under a new id. The ring's header has the count too.
A feeder that inherits a ring waits for its first assignment, and if the count has changed, sends nothing that another had read. It writes only the weakest claim on those, so the ledger's own stands.

**Cost.** The protocol's version is 3, and the ring's layout changed. What such a feeder held is lost, as the closed ledger said. A successor reads an inherited ring only once it hears a leader, so
during an outage of the keepers `drops.max_age_s` frees no room in it.

**Test.** `tests/protocol/test_feeder_misses_a_close.py`, and `test_a_feeder_that_missed_a_close_starts_afresh_and_sends_only_later_puts` in `tests/producer/test_unheard_starts.py`.
