# Bug 2026: steps that came in bursts were thinned while trainers starved

**How it showed.** With ten steps 0.1 s apart in every 15 s, 97% of the samples were dropped, and 6% of what the trainer took was fresh.

**Who found it.** Independent review and testing.

**Cause.** The feeder took the smoothed gap between steps for the stream's period. In a burst that falls to 0.3 s, so the demand read five times too high, and stagers kept only what would last for that step.

**Fix.** `Bursts`, in `feeder/demand.py`, finds *lulls*: over 2 s with no step, or with steps that have under a quarter of the mean rate. Once two have each taken a quarter of the time from burst to burst, a whole burst counts as one step, for the demand and for the stock.

**What failed.** A rule at the leader, which would lengthen the period whenever a thinned stock ran dry, was rejected on paper: the keep rate would still follow the false demand. The first form took a rare kind's dumps for bursts, and found every second one. A kind that the step before lacked is now left to its own rhythm. Bursts that each come from a new process, as from an ensemble's brief members, are not recognised.

**Cost.** Such a run holds more, and its overload is found after four bursts.

**Test.** `tests/producer/test_demand.py`.
