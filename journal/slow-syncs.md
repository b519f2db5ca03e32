# etcd on a disk that syncs slowly

Under Slurm, etcd's log is on a shared file system, and every version waits for one sync of it. That one cannot go: nobody may apply a version before it is
durable. The mean's spread, and with `step_ahead` the optimizer, already overlap it. But a version waited for more than its own sync.

| It also waited for | Now |
|---|---|
| A swap already under way, which names a segment or confirms the keeper | Such a change goes with the next version if it could not be done before that is due (`protocol/log/swap.py`) |
| etcd writing its database, up to ten times a second and at each compaction | If a sync takes 10 ms when the member starts, it writes every 5 s and compacts every 10 s. Swaps are durable in its log as before. |
| Perhaps an election, since a leader sends no heartbeat while it syncs | On such a disk the election timeout is ten syncs, up to 2 s. Replacing a paused etcd leader takes that much longer. |

Simulated, which covers only the first row: four trainers, 50 ms gradients, 15 s.

| A sync takes | A version's wait, before and after | Versions |
|---|---|---|
| 20 ms | 24.5, 23.1 ms | 184, 188 |
| 100 ms | 146, 105 ms | 71, 90 |

With a real member, 20 swaps a tenth of a second apart had been followed by 20 writes of its database. A test now allows 8.
`python -m benchmarks networks --sync-ms 100 --conditions` slows the syncs of real keepers, with strace. In one run each of 10 s, on a shared machine,
versions a second went from 9.8 to 11.0 with syncs of 20 ms, and from 2.3 to 5.1 with syncs of 100 ms.

`status` names the disk when samples are shed, swaps take over a quarter of the time, and the keeper's own syncs are slow enough to explain them.

Left: receipts of over 32 KB go ahead in a segment, whose file and directory are synced before the version's swap. A disk that becomes slow after etcd has started keeps the usual settings.
