# The keeper's decisions as pure machines

## The problem

The keeper was deterministic, but not pure. Its commit log, membership, election, checkpoints and ending each dialled, set timers,
read clocks and called each other, and went on in closures. Four classes wrote the log state, and two wrote the flag `frozen`.
So a decision could be tested only in a whole simulated run, and nobody could tell from one file who changed what.

## What was done

Each is now a machine in `protocol/`, with `step(event, now)`. The leader's five are ordered: the commit log, the membership, the
coordinator of rounds, the checkpoint schedule and the shutdown. One may *read* those before it, but changes another only through an
effect, which `keeper/leader.py` passes on. Flags became phases: `SwapPhase`, `ElectionPhase`, `CoordinatorPhase`, `RestorePhase`
and `ShutdownPhase`.

Two other shapes were considered, and neither was built:

- **One machine for the whole leader.** It needs no routing, but would be some 1,800 lines with one `step`.
- **No reading across machines,** with everything copied into events. The coordinator alone reads about a dozen fields of two
  others, and each would need a copy that could go stale.

Three places needed another machine to act in the middle of a decision:

| Where | Why | How |
|---|---|---|
| A swap with several changes | Whatever their completions ask for must share the next swap, or each costs a sync | `Then(CompleteChange())` reports them one by one, and no swap starts meanwhile |
| A new layout | The membership must adopt it before the routes can leave out the suspected | `AdoptLayout`, and then `Then(Reroute())` |
| Commit or restore | Counting the votes for a commit may show a tie, which calls for a restore at the same heartbeat | Two events, `ConsiderCommit` and `ConsiderRestore` |

## How it was checked

A seed's fingerprint is its number of events and the digest of its whole ledger, so it shows any change in what is sent or when.
The awake clock gets in the way: it adds up the gaps between its readings, so reading it at other moments changes its rounding, and
how much of a pause it counts. The machines are handed the time at every step, and so read it more often than before.

| Awake clock | Seeds | With the same fingerprint before and after |
|---|---|---|
| Replaced by the monotonic clock, on both sides | 171, from all four ranges | 171 |
| As it is | 60 | 59. Seed 10 has the same number of events and another digest; the clock is the likely cause, since it agrees in the row above. |

Three seeds make 8.29 million Python calls in all, where they made 8.16. The processor time of eight seeds was too noisy to compare,
on a shared machine: 9.8, 10.7 and 7.3 s before, and 10.8, 9.3 and 9.2 s after. Neither says what a leader of a large grid pays.

## What is still not pure

`keeper/broadcast.py` chooses relays and fills in assignments, and `keeper/flow/admission.py` declares feeders lost and steers the keep
rate. Both use a `Host`. One guard, for I12, is in the first. `LogWriter.submit` keeps a callback for each change, in the shell.

## When a leader that is heard is replaced

A leader that is heard is replaced in the same way if a standby is better placed:

| The leader | How a standby knows |
|---|---|
| hears no stager with a trainer, or no feeder | Its heartbeats say so, and such a stager or feeder keeps calling the standby. A feeder is sent on to another feeder instead, if the leader hears one. |
| hears no replica of the current version, while a node that may hold it is silent | Its heartbeats name the latest version that it has, and a stager with a later one keeps calling the standby. |
| hears too few keepers, or has twice failed to call each stager that could give a checkpoint | Its heartbeats say for a second that it cannot commit, and the standby hears a majority. |
| has led for a minute with a hung disk, on which it cannot compact the ledger | In the same way. |
| is slow | A majority find its heartbeats held up or sent late over six times as much as another keeper's, or its syncs that much slower and over 10 ms (`protocol/log/slow_keepers.py`). A large run's leader may be later, by 0.5 ms for each stager. If such a keeper's member leads etcd, the leader's own takes over. Each such change puts the next off twice as long, up to an hour. |
| takes no new calls | Callers come only to the standby, which then calls the other keepers (`keeper/knocking.py`). Twice in a row a majority answer, and the leader does not. |

Neither such a stager nor feeders are a reason to take over for a keeper that led without reaching the trainers in the last two minutes (for the stager, plus `wait_for_node_s`). Feeders are none for any from 15 s before a stop's deadline, or once the last commit is due.

A feeder with no place asks every keeper in about a second, without waiting for a silent keeper or feeder. Meanwhile it keeps its silent link and its overdue calls open, as the network may only be slow. Its silence counts only while the leader serves and its swaps get through.
