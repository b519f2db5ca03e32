# `ok` needs evidence from after the question

This ends [1103](bugs/bug-1103-emptied-keeper-is-ok.md) and [3101](bugs/bug-3101-frozen-etcd-is-ok.md). An operator takes a second keeper down because the others are `ok`, so that word must not be a guess.

| Option | Verdict |
|---|---|
| Tell the operator to wait 3 s, as the manual did | A frozen etcd, or a long ledger that is still being copied, outlasts any wait. |
| `ok` for a check of the last second | No waiting, but a machine that lost power a moment ago is `ok`. |
| Check at every heartbeat | Twenty reads of etcd a second on each keeper, which nobody asked for. |
| **Check when asked** | Chosen. |

The leader already makes a swap for each question. Its heartbeats now carry that serial. A keeper then makes a linearizable read from its own member, which a learner refuses and a laggard cannot finish, and looks whether its disk has the commit, the earlier checkpoints and every segment.
Its heartbeats say which serial it has passed. No heartbeat from before the question can have that number, so no clock is involved.

- **The answer waits at most 0.4 s,** and not at all for a keeper that is silent or has named a trouble. Only `status` and the dashboard ask for the check; launchers, which ask several times a second, do not.
- **The three clocks of each keeper stay,** though the first plan was to delete them. They no longer decide `ok`, only when `unknown` gets a name. Without them a pause of 2 s would raise a warning, and make Slurm replace a keeper.
- **A check keeps its goal.** If each new read moved it, a keeper that trails a busy run by one segment would never pass.
- **The read has its own connection.** The client keeps only two idle ones, and a third would have put a TLS handshake before some swaps.

A sound keeper is `unknown` while it fetches its copy of a large new checkpoint. That is true, too: it could not yet stand in for another.
