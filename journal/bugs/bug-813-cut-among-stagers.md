# Bug 813: a cut among stagers stopped training for long, and healthy ones were declared lost

**How it showed.** With 16 or 32 simulated stagers and a cut across the rows, there was no version for over 6 s, and some stagers were lost though every keeper could reach them.
A small model, which has one slice, was worse: a cut between two halves of 32 stagers stopped training for all of the 12 s that were watched.

**Who found it.** The project's own developers.

**Causes.** A stager that hears its relays but cannot answer them has no reason to call the leader, and the leader tried other relays only if its own fell silent.

And each stalled attempt named as few stagers as would explain it. With one slice that is the owner or the root. A row-mate then took its place and stalled in turn, so the stalls grew with the grid.

**Fix.** The leader calls silent members directly, two at a time in each row, and keeps a relay for as long as it is the only way to some member (`keeper/relays.py`).
A stager no longer answers through a relay whose assignments have stopped. While it did, a cut in that one direction made its new relay look needless, and it fell silent twice a second.

A round's first stall is still blamed on as few as possible. From the second on, one owner's side of each row is kept, and then one root's side of the rows (`protocol/round/cuts.py`).
What a round has learnt is not forgotten while that round lasts.
Slices that arrived before the cut can hide a gap, which cost one seed six stalls. So the fourth stall leaves a single row, and the fifth a single stager.
The table is from before that last rule.

| 32 stagers, four seeds: longest time with no version, s | One slice | 32 slices |
|---|---|---|
| Two sides, cut one way | 1.9 to 3.6 | 2.8 to 4.0 |
| Two sides | 2.8 to 3.6 | 2.8 to 3.8 |
| Three sides | 2.9 to 5.0 | 2.9 to 3.8 |
| Each from all the others | 3.8 to 4.9 | 3.7 to 4.9 |

**Cost.** The side that is kept need not be the largest, and after four stalls it is at most a row. A round that stalls twice for unrelated reasons may leave a whole row out for a few seconds.
The leader has up to six links to a row while members are silent, and each of those relays links to its row.

**Test.** `test_one_that_hears_its_relays_but_cannot_answer_them_is_called_directly`, `test_one_that_can_answer_its_relays_but_not_hear_them_stays_in_touch` and `test_a_split_across_the_rows_is_settled_in_a_few_stalls` in `tests/simulator/test_healthy_stagers.py`.
