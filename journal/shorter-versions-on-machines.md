# Does less processor time make a shorter version, on machines?

## The questions, written before the machines were borrowed

[The last runs](where-the-time-goes.md) left a version of 1 M parameters at 2.3 times the limit on 448 machines, and 4.1 with kills. Since then a stager's processor time has been cut, on one machine.
That machine has no capped links, tunnels or long columns, and its 30 stagers share their cores. So it cannot say:

1. Does the processor time that is saved shorten a version where links and cores are real: calm, with faults, and with kills?
2. Do larger blocks and messages cost anything there: the share of gradients that count, the bias by rank, a rank's longest step, or the pace of 8 nodes?
3. What does SST into DDP keep with faults, once it has had time to open its streams?
4. At the largest size, what holds a version up now, in the opening flood and after it?

128 training machines are the fewest that run the code of large grids with room to spare, so they come first. 448 follow once, and only if those runs can be read and show no fault that would spoil them.
The machines, caps, workloads, faults and kills are those of the last runs. The control is 47755d6b, on the same machines.

| Training machines | Cores in all | Core-hours a minute | At most | The runs, by priority |
|---|---|---|---|---|
| 128 | 332 | 5.5 | 230 | Links. The control and the peer at 1 M: calm, faults. The new code at 1 M: calm, faults, kills. Draws of 8 nodes, old beside new. |
| 448 | 1,104 | 18.4 | 630 | Links. 1 M: calm, faults, kills. 6 M: calm, faults. 1 M for 100 s. The control at 1 M, calm. |

No ledger is read on the machines while a run is timed, as it was last time.
