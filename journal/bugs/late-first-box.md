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

**What is left.** A rank still loses steps if it is late by more than half a ring and the patience, or if its first box comes over the patience after all the others have ended.
To wait for it then would be to wait with rings that no longer fill, so nothing would end the wait, and its puts could hold the feeder's room for borrowing against later starts and members.
Seed 37 of the outside check was run again once, for 30 s of faults, and closed. Whether a feeder lagged as far in it is not known.

**Test.** `tests/spanning/test_beginning.py`.
