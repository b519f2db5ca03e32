# Launchers number a rank's starts

**Problem.** The leader ordered a rank's starts by turning each node's monotonic clock into an interval on its own. A suspended machine's clock stands still, so its later, failed
start was dated before an earlier one that had finished, and the run succeeded ([bug 331](bugs/bug-331-late-records-of-a-rank.md)). No arithmetic mends that: the report has the same bytes as one that was held up.

**Chosen.** Launchers give each start a number in `HEADRACE_START`. It rides in word 32 of the ring and in the note of an ending. The log state keeps one bitmap of ranks for each number,
so a new leader orders numbered starts exactly, which the clocks never could. A launch counts on from the highest number in its own record or in the commit pointer, so also from one that was given by hand.

| For starts with equal numbers, or none | |
|---|---|
| No number counts as 0, the lowest | Wrong answer: a rank that finished under a launcher, and then fails by hand, stays finished. So a missing number orders nothing. |
| Only one node's own order; otherwise in doubt | The first plan. A new leader does not know on which node the last start ran, so after every crash a simulation that is started again by hand would be in doubt, and its run would never end. |
| That, with each rank's node in etcd | Estimated at 120 kB for 4,096 nodes, rewritten whenever a rank comes or goes. Not built. |
| **One node's order, or cause and effect** | Assignments carry the last segment's number. A start that was alive after its feeder had heard of segment *s* is later than all news in *s*. That is exact, compares no clocks, and needs one integer in etcd. |

**A wrong guess** was that the bitmap of ranks with two open starts could go. With no number, a rank that finishes during an election has only its ending to show, and the new leader must know
whether that can be another start's. Without the bitmap either every such rank is in doubt, or an older start's ending finishes a rank that still runs. It stays, as `overlapping`, and is empty under a launcher.

**One duration is still compared.** A note of an ending that no feeder saw counts for a resumed run only if it is younger than the resume. A clock that stood still makes it look younger.
It is then counted as *a rank never read*, which `status` reports.

**Cost.** Two unnumbered starts on different nodes, of which the first's ending is held up until the second has ended, are now in doubt; the clocks used to order them. The ring's header has room for 119 waiting tallies, not 120.

**Tests.** `tests/protocol/test_rank_order.py`: 2,000 random orders of arrival, with clocks that stand still and changes of leader. `tests/protocol/test_starts_out_of_order.py`: whole simulated runs.
