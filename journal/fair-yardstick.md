# A fair yardstick for large runs

**Problem.** A large run was judged only by its pace over that of 8 nodes. On the machines of [the full-size run](full-size.md), four nodes shared a link, and a model of the exchange gave an ideal all-reduce
0.79 of its own pace at 8 nodes with 1 M parameters, and 0.40 with 10 M. So no design could have met 0.9 there. The ratio also rises if 8 nodes get slower.

**Decision.** `benchmarks scaling` and `tests.simulator.capped` report two figures, from `benchmarks/scaling/yardstick.py`.

| Figure | Definition |
|---|---|
| `ideal_share` | The ideal's time for a version over ours, times the share of gradients that counted. A batch that was cut counts in part. |
| `ratio_to_8` | A trainer's pace over that among 8 calm nodes. On machines, that is the median of several draws. |

The ideal moves 2(n − 1)/n models of float32 through each link, each way, beginning as each layer is written. It has no leader, no delay and no samples to carry. So a narrower wire can pass 1.

| Choice | Options | Why |
|---|---|---|
| The links' speed | As ordered; **or measured first**, by `scaling links` | Draws of machines have differed by a fifth. Every machine sends to four others and hears from four, all at once, so that a limit on each pair does not set the figure. |
| Which link sets the ideal's pace | The median; the slowest; **or the slowest that is worth keeping** | The median asks the impossible of uneven links. With the slowest, one link at a tenth takes the ideal from 525 to about 1,250 ms, and any run beats it. Leaving that node out costs the ideal only its gradient. |
| A delay for each hop | 1 ms; **or none** | It would be a guess in our favour. |

## The model's cases

`benchmarks/workloads/capped.toml` freezes eight cases, which `--case` runs by name. These are **modelled,** from one seed, with the cut and the leader of 29413084 (`benchmarks/results/capped.json`).

| Case | Share of a plain loop | `ideal_share` | `ratio_to_8` | Target |
|---|---|---|---|---|
| `thin_8` | 0.842 | 0.884 | 1 | A share of 0.84 |
| `thin_512_pause_10` | 0.548 | 0.579 | 0.652 | A share of 0.82 |
| `thin_512_pause_2` | 0.534 | 0.564 | 0.634 | A share of 0.76 |
| `percent_512_1m` | 0.836 | 0.836 | 0.885 | A ratio of 0.92 |

[The new cut](slices-by-the-grid.md) has later figures. A case of 512 nodes takes about 5 minutes of one core. `thin_512`, `percent_512_100m` and the two cases of 2,048 nodes have not been run.
[Where the time goes](where-the-time-goes.md) has its figures on machines.
