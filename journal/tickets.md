# Which samples go when some must

**Problem.** Under overload most samples are dropped, and the choice decides what the model learns. Measured before the
design, at 3x overload (held-out error x1000, all / worst region; 17.2 / 51.8 with no drops):

| Who is dropped | Error |
|---|---|
| At random | 17.9 / 53.4 |
| The newest, with samples arriving in rank order | 51 / 141 |
| The oldest | 155 / 268 |

So every cut must be a fair draw, also the unplanned ones: a deadline that passes, a ring that fills.

## Options

- **A random number for each sample.** Fair, but then the kept set is a bitmap. Measured before the design, 100 M dense
  identities take 25 MB at random against 2.8 MB in runs of 64, and 160 MB when sparse.
- **Choose first, then copy in memory order.** Reads are faster: measured before the design, 200 ms against 490 ms for
  cutting 32^3 tiles. But a deadline that strikes in mid-copy then cuts off one end of the rank's space.
- **Tickets from an invertible permutation, copied best first.** Chosen. Wherever the copy stops, the kept set is tickets
  `0..kept`: three numbers tell a lot's fate at the rank, and blocks and ledger rows are ranges.

Ticket order costs about a quarter more than memory order for 64 KB samples (291-313 ms against 240-243 ms for 1.46 GB, on
a busy machine). It is far worse for Fortran-ordered arrays, where the elements of a sample are not neighbours: 7% of
1.46 GB fitted in 400 ms, against 40% in C order, both without `reserve`. The loss is fair and is reported as `deadline`.

## Sharing a step's deadline

Tickets are fair within a lot, but a first kind could starve the last. Splitting the time by bytes was rejected on paper,
as short ragged lists cost several times as much for each byte as tiles do. Each kind instead leaves the later ones the
*time* that they needed in the step before, and when the sum is too much all are cut in proportion (`producer/budget.py`).
In a rank's first step nothing is known yet, and room in a full ring still goes to whichever kind comes first.
