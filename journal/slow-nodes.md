# Slow nodes and slow keepers

**Problem.** Every stager owned slices, and every version passed through the leader and etcd's leader. Only silence took any of them out. So in
`python -m benchmarks weather`, one link at a thirtieth of its speed left the healthy nodes 0.15 of their gradients, and a throttled leader 0.2.

## What to measure

| Option | Why not |
|---|---|
| Whom each stager says that it waits for | It is sampled at heartbeats, which are longer than a small model's whole exchange. And an owner that waits for a slow root looks slow itself. Not built. |
| When a slice arrives, against its row-mates' | A late trainer looks like a bad link, and `pacing.py` already weighs those. Not built. |
| The kernel's counts of lost packets | They miss a throttled process, and the simulator has none. Not built. |
| **The time from queueing a slice until its last byte is read** | Chosen. It costs 9 bytes a slice and no message, and it sees either direction. |

Quarantine, which exists for cuts, would have been the shortest way to leave a slow node out. But a quarantined stager sends nothing, so only a stalled round
can show whether it has mended. A sidelined one goes on sending, and only the leader's choice of plans changes.

## What each change gains

The healthy nodes' gradients over the same in calm, in three runs each of the case `grey` on a 32-core EPYC. These faults lasted only 8 s, so the time to
notice one weighs 2.5 times as much as in the frozen benchmark. Four such runs went at once, on five cores each, beside one of `bad_link`. That slowed the calm
stretch and had ended before each run's last fault (†), whose figures are therefore too high by up to a quarter.

| Fault | Before | After | By |
|---|---|---|---|
| `link_tenth` | 0.65, 0.54, 0.58 | 0.87, 0.87, 0.89 | relieving and sidelining |
| `link_thirtieth` | 0.15, 0.82, 0.39 | 1.03, **0.44**, 1.00 | the same |
| `link_in` | 0.15, 0.51, 0.11 | 0.91, **0.37**, 1.00 | the same |
| `link_out` | 0.28, 0.34, 0.24 | 0.75, 0.88, 0.96 | the same |
| `lossy` † | 0.75, 0.83, 0.65 | 0.97, 1.15, 0.99 | the same |
| `throttled` † | 0.71, 0.76, 0.78 | 1.26, 1.18, 1.21 | counting silences |
| `flapping` | 0.99, 0.88, 0.94 | 0.99, 1.02, 0.99 | the same, and vigilance |
| `leader_lossy` | 0.98, 0.83, 0.99 | 1.00, **0.84, 0.82** | a new leader, after about 4 s: no gain in 8 s |
| `leader_throttled` | 0.23, 0.20, 0.21 | 0.88, 0.86, 0.91 | a new leader |
| `etcd_throttled` † | 0.52, 0.46, 0.44 | 1.26, 1.04, 1.14 | a new leader for etcd |
| `always_paused_briefly` † | 0.53, 0.76, 0.84 | 0.90, 0.92, 0.90 | vigilance |
| `bad_link`: the share of the ceiling in 30 s | 0.28, 0.24, 0.27 | 0.55, 0.56, 0.57 | sidelining, after three slow rounds |

The worse of those runs led to four more changes.

- **A round is judged while it is held up.** Where a link fell to a thirtieth, single rounds took 2.5 s, and two had to end before anybody was blamed.
- **One stager's answers do not set the patience.** It is four times what nine answers in ten take, and among eight stagers one gives more than a tenth.
- **Lateness counts from the usual transit,** not from twice that. A link at a tenth had stayed in the rounds, and cost the other seven as much as it gave.
- **etcd's connections send a lost packet again after 20 ms,** as the others already did. That leaves out the ends that etcd dials itself.

This is what they and vigilance gained together, in three alternating runs with faults of 10 s. Three runs of `grey` shared 20 cores, and 20 s of `fleet` had the other 12.

| Fault | Without | With | Mostly by |
|---|---|---|---|
| `link_tenth` | 0.96, 0.98, 0.92 | 0.93, 0.96, 1.00 | no gain |
| `link_thirtieth` | **0.48**, 1.01, 0.98 | 0.99, 0.96, 1.00 | the first two, which were not timed apart |
| `link_in` | 1.05, 0.99, 0.94 | 0.96, 0.99, 0.97 | no gain |
| `link_out` | 0.96, 0.99, 0.93 | 0.97, 0.98, 0.95 | no gain |
| `lossy` | 1.06, 0.98, 0.96 | 0.95, 0.98, 0.97 | no gain |
| `leader_lossy` | 0.95, 0.96, 0.87 | 0.95, 0.96, 0.96 | etcd's connections |
| `leader_throttled` | 0.94, 0.89, 0.91 | 0.88, 0.87, 0.91 | no gain: the change takes about a second, once |
| `leader_flapping` | 1.02, 0.88, 0.80 | **0.79**, 0.96, **0.85** | see below |
| `always_paused_briefly` | 0.76, 0.77, 0.72 | **0.78, 0.83, 0.81** | vigilance |
| `fleet`: the share of the ceiling in calm | 0.82, 0.83, 0.84 | 0.82, 0.83, 0.84 | |
| and in the weather | 0.73, 0.75, 0.75 | **0.72, 0.74, 0.75** | |

A flapping keeper took the lead back each time that its link returned. It had not heard the leader for a second, and two reads of etcd, 0.1 s apart, found the
pointer nearly unchanged. If the pointer is well past the leader's last heartbeat, it must now stand still for a quarter of the silence. One run then had a single change of leader, but it was not timed alternately.

**Vigilance.** With one node after another stopped for 0.3 s, each stop cost about 90 ms, most of it the least patience. A quarter of that patience and of the
heartbeat took the simulator from 0.75 to 0.94 of the gradients, and from 0.77 to 0.98 of the versions. It is on only while pauses are frequent, so calm costs nothing.
Heartbeats are still rationed, so it fades out between 32 and 128 stagers.

## Wrong guesses

- **Blaming both ends of a late link, and letting the count decide.** Once the slow node was out, only one of its slices arrived in most rounds, so each was a tie.
  Its row-mates were left out in turn, and the healthy nodes had 0.85 of their calm rate in the simulator. A node that is known to be slow now takes the blame.
- **That random delays would stay under a fixed allowance.** With one node of eight delayed by 30 ms in each round, some had a run of bad luck and were sidelined. Each is now let off what the others are late by.
- **That twice the usual transit is late on any network.** Where all links are thin, one that carries a stand-in's slices has a queue six times as long as others. Two healthy nodes of six were sidelined for good.
- **That a held-up round could be judged from the same reports again.** Statuses repeat a round's longest transits, so one hiccup counted at every look, and sidelined nodes that had merely paused once.
- **That half a node's share was the better allowance before sidelining.** The second table's later runs had it. It gained nothing at a tenth, and in `fleet` it sidelined the congested node, at a cost of about 0.01.
- **That one late link in a round is evidence.** On a network whose delays have a long tail, some healthy node of four was nearly always relieved, and `test_lockout.py` saw one sidelined.
  A stager must now be late with two peers, and in a held-up round twice, a round apart. Both tables are from before that.
- **That a shorter patience could cost only time.** A stager that is alone may decide with one copy, and in seed 3500143 a hiccup of 20 ms made one so (I9). That now takes the full patience.
- **That three times another keeper's stumbles marks a slow one.** At a load of 110 on 32 cores, a healthy leader was replaced within 45 s. The margin is now six.

## One bad link, on idle cores

Two runs of `bad_link` as frozen, at af117537, kept 0.612 and 0.643 of the ceiling, and DDP 0.298 and 0.299. The longest gaps between versions were 1.6 and 1.5 s.

## What is left

This was the state then. [strikes](strikes.md) has the traces that followed. A keeper's heartbeats now also say what a sync takes, so one whose disk alone is slow is accused like any other.

- **`always_paused_briefly` misses 0.9,** though the simulator reaches it. Real rounds take 80 ms for 50 of compute, against 58 there. That likely slows answers, second attempts and
  catching up alike, but it was not traced. The longest gap is still two rounds.
- **`fleet` misses 0.9, and so does its calm.** The weather costs about 0.1 more, which was not split among its parts.
- On an overloaded machine the rules are dull. With all of `grey` on four busy cores, a link at a tenth went unnoticed and left 0.82, and `always_paused_briefly` left 0.37.
- A keeper whose disk alone is slow sends its heartbeats on time, so nobody accuses it.
- With two stagers, or when half are slow, nobody is relieved.
- A new leader knows nothing of who was slow, and finds out again.

## For tagged sums and strikes within rows

They were not built. These measurements bear on them.

- Among eight nodes, the leader's plans are not what a pause costs. Once the silence is noticed, the simulator sums again and decides in 5 ms. The 4% of gradients that
  vigilance does not save, beyond the lost versions, belong to the node that has just woken, and strikes would not bring it back sooner.
- What strikes would add is quick notice in a large grid, where the leader cannot afford quick heartbeats. A row's relay could send those pulses and only report,
  which needs no change to what is safe. Try that first.
- Any rule of lateness needs the three guards above against false alarms: a known culprit first, the others' lateness, and queues that differ by design. A row sees too little for the second.

## The steps and their thresholds

Each slice carries the time at which it was queued, and its receiver works out its *transit* (`protocol/round/transits.py`). A transit is late if it takes over twice the usual time, or more if either end [carries more than the usual load](crowded-links.md).
Of its two ends, the one that is late with more peers is blamed, if those are two or all that it has, so a link that is bad only one way is found too. If all links are slow, none is late.
Late transits and silences add to a stager's *debt*, as do waits for its gradients once it is relieved, less an allowance and less what the others are late by. Whenever that reaches 0.2 s, or a quarter of a round if that is more, the stager goes down a step (`protocol/round/slow_nodes.py`).

| Step | Allowance | What it means | For how long, at first |
|---|---|---|---|
| *relieved* | 3% of the time | It owns no slices, and is no relay and no checkpoint's donor, unless there is nobody else. Its gradients count. | 8 s, or 200 rounds |
| *sidelined* | its share of the nodes, if that is more | It is sent no samples, and hands on those that it has if the stream ends. No plan names its partial sums, and no round waits for it, unless nobody else has a gradient or a drain needs its samples. | until it has kept up for 1.5 s, or 4 rounds |

A round counts here for at most twice a gradient's time. One that is overdue is judged before it ends, and a stager that is late twice in it goes down both steps at once. A sidelined stager still sends its slices and is sent the mean, which shows when it has mended. Each relapse doubles a step's time, up to 64 times. Fewer than half of the stagers are ever slow.

## One hiccup was charged twice

`test_lockout` failed once other changes had moved its schedule: a healthy node of four missed five rounds in a row. We first suspected the new waits for a second node's check, and then a change to the deadline.
Neither was the cause. One burst of jitter made three of its slices 0.13 to 0.17 s late in one round. That round was overdue, so it was judged twice, 0.1 s apart, and the second look saw the third slice as a new offence.
Within an overdue round a stager is now charged only for how much later it has become. A thin link's queue grows, so it is still found in that round. The tests of grey faults and bad networks pass unchanged.
