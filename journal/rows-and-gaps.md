# The leader's survey, and why gaps come

**Problem.** The leader surveyed every status at each tick, and again after each row's report once gradients were coming in. So a round cost it the number of stagers times the number of rows.
And when training [stood still at full size](bugs/bug-747-standstill-at-full-size.md), nothing said what it had waited for.

## One summary for each row

| The coordinator's and the membership's CPU for a round of 0.5 s, ms | 512 stagers | 2,048 |
|---|---|---|
| Every status, at each survey | 64 to 69 | 586 to 742 |
| A summary for each row, and the silent found once a heartbeat | 29 to 34 | 127 to 150 |

These are four rounds of made-up statuses on a busy EPYC, with a survey after every report that asks for one, and no decoding or sending. The simulator's fingerprints did not change.

The leader makes the summaries, and not the relays ([in a large grid they now do](control.md#relays-sum-up-their-rows)). It needs each node's receipt for the ledger anyway, and a row's two relays may have heard different statuses, which
the leader can merge by their numbers and could not merge as sums. So it still decodes every status, and still reads them all for each assignment that it sends.
Of what is left in a survey, a quarter is the check for a majority that is behind.

## Waiting, apart from safety

`Round` had its estimates among its guards. They are now behind `Waiting`, and `Round` is safe whatever that answers. `Status` and `Assignment` have a part for each subject.
The parts still travel together: a relay sends only a stager's latest status, so a part that came at its own pace could be lost there. The fingerprints did not change.

## Why a gap came

From a quarter past a usual round, the leader notes at each tick what the round is waiting for. A gap of over two rounds gets the cause that took most of that time.
A stopped stager looks like a late gradient until it is suspected, so its whole silence is counted when the plan that needed it is dropped.
A takeover's gap is measured from the last version's time in the log, which is another machine's clock. The gaps end with their leader's term, and only the log keeps them longer.
