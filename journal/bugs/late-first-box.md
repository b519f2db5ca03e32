# A late first box cost the first fields (N141)

**How it showed.** A rank whose first box came 12 s after the others' cost 13 of 40 fields, as `piece_missing`, and a sentence called it a gap. A feeder that lagged behind its rings did the same after each rewind.

**Cause.** The census knows a rank only from its first put in a history. It gave up a short step once every *known* rank had left it for the patience.

**Options.**

| | |
|---|---|
| A second, longer patience | One more timer, and any length is a guess |
| Wait until every declared rank is known | `simulation.ranks` may be 0. A rank that never puts the kind, or is restarted alone, would hold the rings for good. |
| Wait only until a step is complete | A true gap never is, so it would get no sentence |
| **Wait until either, for as long as half a ring lasts** | A gap is named late if the ranks are not declared, or one never puts the kind |

**Fix.** The last. While a history is *beginning*, its mark says that no step has been left, which the census and the owners already wait for. The beginning also ends when all known ranks have ended or the run stops, so a run still closes.
Lenders remember that it is over, so a new leader does not wait again. A gap's sentence says so if fewer ranks were heard than were declared.

I first ended the wait when the known ranks had left the *history*. A feeder that is two rewinds behind would then still have lost the one in between.

**A rank that came after the others had ended** still lost everything, since I feared a wait that nothing would end: those rings no longer fill, and the puts could hold the feeder's room for borrowing.
Both fears have a plain answer. The wait goes on only if the known ranks *finished* and more are declared, and then the run itself is waiting for the late one, so the run's stop ends it.
And it ends when a later start or member has a put that lacks room, or 16 later histories wait too. Ranks that failed do not wait: their job is dead.
A first form let any *other* start end the wait. Two then ended each other's.

**The bound that stays.** A rank that is late by more than half a ring and the patience costs steps. That is no longer peculiar to a first box: for a known rank too, lenders free boxes beyond half a ring.
To wait until the ring is full would only double the figure, and would take the room of the rank's other kinds.
Seed 37 of the outside check was run again once, for 30 s of faults, and closed. Whether a feeder lagged as far in it is not known.

**Test.** `tests/spanning/test_beginning.py`.
