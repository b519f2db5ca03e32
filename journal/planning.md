# How `headrace plan` predicts the streamed round

**The problem.** The planner added the whole exchange to the compute, and allowed 16 copies of the model. Since gradients are summed during the backward
pass, both are wrong. [scaling.md](scaling.md) has the old model's errors on separate machines.

**The model.** Work that is done layer by layer (writing, the exchange, stepping ahead) costs its last layer, or whatever the backward pass was too short
to hide. Then come four stages for the last slice, or the trainer's checks if those take longer; the swap; and the optimizer with its digest.
The layers are taken to be equal, the backward pass two thirds of the compute, and the optimizer fused Adam on the CPU.

**A wrong guess.** By bytes over bandwidth, the last layer's 4 MB would be summed in 5 ms. `headrace trace` showed 23 to 39 ms, because each of the four
stages waits for the one before and for a thread. So a stage has a cost of its own.

## Against `python -m benchmarks step`

Eight trainers on one machine, which was shared with other work. The constants were fitted to traces of the first three rows, so those show only that the model can describe them.

| Case | A version, ms: predicted | Measured | Error | Error of the part beyond the compute |
|---|---|---|---|---|
| `general_1m`, fitted | 69.6 | 68.6 | +1% | +5% |
| `general_25m`, fitted | 607 | 616 | -1% | -8% |
| `ahead_25m`, fitted | 564 | 568 | -1% | -5% |
| `general_1m`, with 23 cores taken by other work | 69.6 | 142 | -51% | -79% |
| `general_25m`, with 18 | 607 | 810 | -25% | -65% |
| `general_100m`, with 14 | 2,355 | 3,445 | -32% | -75% |
| `general_1m`, under a load average of 165 | 69.6 | 253 | -72% | -90% |
| `general_25m`, likewise | 607 | 1,863 | -67% | -92% |

The model takes every process to have the cores that it wants, and the last five rows show what happens otherwise.
None of those was used in the fit.
It has not been checked on an idle machine at 100 M, nor on separate machines.

Memory, against `memory_25m`: eight nodes, two versions after a commit, one of them newly joined. Nothing was fitted to it.

| | Predicted | The median node | The least, and the most |
|---|---|---|---|
| Copies beside the plain loop's and the log | 3, and up to 15 around a checkpoint | 3.4 | 1.8, 9.5 |
| The node, MB | 1,191 | 1,330 (error -10%) | 1,170, 1,948 (error -39%) |

A further trainer added 4.6 copies, where 8 are set aside. Memory with `step_ahead=True` has not been measured.
