# Slow nodes and slow keepers

**Problem.** Every stager owned slices, and every version passed through the leader and etcd's leader. Only silence took any of them out. So one link at a
thirtieth of its speed left the healthy nodes 0.14 of their gradients in `python -m benchmarks weather`, and a throttled leader 0.15.

## What to measure

| Option | Why not |
|---|---|
| Whom each stager says that it waits for | It is sampled at heartbeats, which are longer than a small model's whole exchange. And an owner that waits for a slow root looks slow itself. Not built. |
| When a slice arrives, against its row-mates' | A late trainer looks like a bad link, and `pacing.py` already weighs those. Not built. |
| The kernel's counts of lost packets | They miss a throttled process, and the simulator has none. Not built. |
| **The time from queueing a slice until its last byte is read** | Chosen. It costs 9 bytes a slice and no message, and it sees either direction. |

## Wrong guesses

- **Blaming both ends of a late link, and letting the count decide.** Once the slow node was out, only one of its slices arrived in most rounds, so each was a tie.
  Its three row-mates were left out in turn, and the healthy nodes had 0.85 of their calm rate in the simulator. A node that is known to be slow now takes the blame.
