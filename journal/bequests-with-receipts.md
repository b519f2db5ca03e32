# A bequest ends when every block has a receipt

**The problem.** [A stager that is asked to end](leaving-politely.md) moved the only originals with the code for optional copies: the same bound of 256 MB, no receipt and no report. It took "done" from who was there at that instant.

| Question | Chosen | Not chosen |
|---|---|---|
| Who inherits? | Any member that accepts. The leaver asks its row and those that the leader names first, and then the others in turn, four at a time. A leaver refuses. | Only heirs that the leader names. Its list is a heartbeat old, so refusals are needed anyway, and a keeper may end together with the stager. |
| How long? | For as long as anything moves, and `lost_after_s` more | `carry_over_s`: the time grows with the reservoir, so any deadline is wrong for some run. A second SIGTERM ends it. |
| What if an heir begins to leave, or hears of a restore first? | It gives a last receipt. The rest is cut afresh, after any sweep, for another link. | Beginning again would give some originals to two heirs. |
| What if a link breaks? | Blocks with no receipt go to another heir, but not as originals. | As originals, a retrain could serve them as fresh twice (I13). |
| Does the leaver let go of what has a receipt? | No. If the run closes meanwhile it saves everything, and the next job takes each sample once. | |
| How does the leader know that nothing was lost? | The stager signs off, as a feeder does. That is on record, and the ledger already excuses nothing by such a loss. | A flag in a status may never arrive. |
| Does a stager with no taker wait? | Yes, unless it has always been alone, or the keepers have gone too | |

**A wrong guess.** An heir first sent a receipt after every 128 blocks, to keep the link full. The link was then never empty, so the heir read on for 380 ms in one turn. Receipts now go only between turns.

**Cost.** When every stager gets SIGTERM and the keepers do not, each waits up to `lost_after_s` for a taker. `Bequest` has a new field, and `Inherited` is a new message.

**Left.** A leaver that is killed in mid-bequest is lost as any other, and nothing counts its reservoirs. Drops that no leader has recorded within `lost_after_s` are `lost` in the ledger, since no keeper is there to say otherwise.
The leader gives a stager that falls silent during its save only `lost_after_s`.
