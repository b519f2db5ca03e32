# Closing a round without its stragglers

## The problem

A synchronous all-reduce runs at the pace of its slowest member. Measured before the design: one 2 s pause stalls Gloo
for 2 s, and in a model of 512 trainers that each pause 2 s every ten minutes, waiting for all yields 0.35 of the ideal
where a quorum with grace yields 0.85. Yet every replica must apply the same bits, and each contribution must be in a
version whole or not at all.

## Options

| Option | Evidence (measured before the design) | Verdict |
|---|---|---|
| Gloo's ring | 26 ms for 1 MB and 192 ms for 64 MB, 32 processes; stalls with any member | No |
| torchft: a quorum each step, rebuilt on failure | 0.48 s gap on a pause, tuned; its lighthouse paused 2 s stalls all for 2 s | No |
| A tree | 8.6 ms for 1 MB, but 765 ms for 64 MB; 9.2 ms for 128 KB at 512 | For small models |
| A grid | 3.6 ms and 227 ms; but 77 ms for 128 KB at 512 | For large models |
| A deadline tree with standby reducers and fixed timers | 85 to 164 ms gaps at 32 KB; no version at all at 1 MB, as its resends starved it | No fixed resends |
| Each group seals its own contributors, then the keeper names the groups | Not built | See below |
| The keeper names every bundle, in one plan | This | Yes |

Tree and grid are one scheme with a different number of slices, so both are kept, in `core/layout.py`.

Sealing in each group needs a leader for each group, and a way to replace it that is safe when it was only paused:
a second agreement protocol beside etcd. With one plan from the keeper, a group's heads decide nothing. So there can
simply be two at all times, and a paused head costs no failover at all. The price is that the keeper decodes every
stager's status, in batches, a few times a round.

## What makes it safe

- The plan names the bundles, and an owner sums only when it has them all. So all slices have the same contributors.
- Everything past the first stage is tagged with its attempt. Two attempts never mix, and nothing is applied until etcd
  names the attempt and its digest. So the keeper may abandon an attempt at any time, on any suspicion.
- Slices are sent before the plan exists, and kept until the decision. Waiting for stragglers overlaps with the first
  stage, and a new attempt resends only the slices whose owner changed.

## What makes it fast when something pauses

Payloads are never resent on a timer. The keeper's beat is the probe: a stager that has not echoed a recent beat is
quiet, and the plan is redone only if it needs that stager. Patience is four times the 90th percentile of recent echoes,
at least 80 ms, so it stretches on a loaded machine. An echo counts from when its beat was *sent*: a stager that wakes
and answers a queue of old beats is not mistaken for a prompt one.

If everybody answers and yet no slice moves, a link between two stagers is cut. Each reports whom it is waiting for,
and the keeper shuns one end of each of the earliest gaps for a few seconds. The first version shunned only the busiest
end; on separate machines a cut between two halves then stopped training for as long as it lasted.

Two things here changed later. The spare head now carries only the beats ([topology.md](topology.md)), and the decision
waits for two groups rather than two stagers ([allreduce-speed.md](allreduce-speed.md)).

## Trainers that are late

Measured before the design, with a quarter of gradients late: held-out error 17.5 if they are discarded and their
samples retried, 18.2 if applied one version late, against 17.2 with none late. So a gradient is good for one round.

A trainer that missed tends to miss again, since it starts the next round late, and it costs everyone the grace each
time. So it sits out the rest of a round that is well under way, and starts the next one on time. One that starts on
time and still misses, twice in a row, gets smaller batches. If that does not help either, because its cost does not depend on the
batch, the keeper waits for it once in twelve rounds, so that it still contributes.

The plan now comes before the gradients, and sitting out and shrinking work otherwise: see [streamed-round.md](streamed-round.md) and
[finishing-together.md](finishing-together.md).

## What ends each wait

| Who waits | For what | It ends when |
|---|---|---|
| A plan | a stager's slices | that stager is suspected, for as long as the round has wasted, or is quarantined. It is owed no slices itself then. |
| A trainer with diverged weights | its verdict | the state goes on record, which the leader sees to if no partial sum can count |
| A share | its version's digest | that is on record, as it is with the next version at the latest |
| A drain | samples behind a broken link | they have got no further for 30 s, while somebody could have taken them |
| A joiner | a snapshot | its donor leaves it unanswered, or has no replica that can reach that version, and the leader names another |
| A trainer that is leaving | a commit | at once if it is blank, or with the leader's answer, and otherwise after `leave_timeout_s`. It raises unless its version is saved. If all donors are leaving, they are asked for the version that they hold. |
| One whose version is committed | `LeaveAnswer` | its stager is gone, or no leader has answered in 8 s and the time to read the file. If it has heard that the checkpoint is damaged, it waits as for a commit. |
| A drain or the close | a stager that joins and cannot be called | it dies. Its successors are not waited for. |
| A vote, a restore or a drain | an absent trainer | it answers or dies, or `wait_for_trainer_s` has passed |
| A trainer that sits out a round | the next version | that comes, or its stager lifts the deadline because the round needs a gradient, also if its first one has missed |
| A run | a sample that kills its trainers | three have died with it, and it is dropped as `fatal` (`stager/samples/deaths.py`). A death while its batch is copied counts too (`stager/training/marks.py`) |
| A drain | the last fresh samples | they are taken back from a trainer that leaves a `Probe` unanswered and handed to a stager with an active one, and a loop that holds them gets replays to fill its batches, also if it has just missed, which gives it its turn back |
