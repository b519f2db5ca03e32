# Bug 2020: whatever thinned a step cost its pairs of particles

**How it showed.** Beside 4,500 boxes, or under a tight deadline, next to no pair of particles arrived. Under overload, an empty box cost most windows.

**Who found it.** Independent review and testing.

**Cause.** There were three. A tally did not say whose puts it counted, so the feeder took any for missing particles. The deadline drew each put's turn anew in each step, so a pair needed its luck twice, and particles in all their boxes at once. An empty put took its box's chain and ended it.

**Fix.** A tally has a bit for each kind that is matched by id. In `producer/order.py` targets get time first, a box keeps its place for three spans, and a kind that is matched by id has one place. An empty put leaves the chain alone.

**What failed.** The first version took the targets' time off the plan, and let windows begin in what was left. That swung: 45 boxes of 300 began, then none, then 45. Now one cutoff holds for all, with an allowance for targets that begin nothing. Next, the plan collapsed about once in 30 steps, because the time to plan a step counted as its first put's need. That is now held back apart. Last, all the boxes of a kind seldom fitted behind other puts, and kept 0.12 beside 0.25. Such a kind now wins as a lone box would, and is moved forward until it fits.

**Cost.** The ring is `HEADRNG8`. Where time is short, about one copy in four of a paired kind is only a target.

**Later.** When the turn of a crowded mesh moved on, its last pairs still lost their targets. [One share](../one-share.md) replaced those turns, and ended that.

**Test.** `tests/producer/test_one_draw.py`, for Python and C.
