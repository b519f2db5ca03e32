# A silent row joined itself, and its run never closed

**How it showed.** In the simulator's seed 37 with direct blocks, the run stayed in `CLOSING` for good. A stager that had been expelled still had a live account, so its samples had no fate.

**Who found it.** That seed, once [the leader's new order](../leaders-order.md) had moved its timing. The fault was older.

**Cause.** A row that is all silent joins the shortest row that has a relay, if no relay can be lent to it. A relay counts as one for as long as anything comes on its link, so a member could be both silent and a relay.
Its row was then the shortest with a relay: it was added to itself, and cleared. The layout lost the member with no `Lost` entry. The next leader took its members from that layout, and told the stager that it was expelled.

**Fix.** `lend_relays` lets no row join one that is cut off.

**A wrong guess.** That event batches which wait for the end of a round had been left waiting.

**Test.** `tests/core/test_lending_relays.py` tries every set of silent members and of relays on three small layouts.
