# Slow links from the start, and many faults at once

**Problem.** On 64 machines a link that was slow from the start was [taken for a cut](own-links.md), and left 0.57 of the pace. In [the model of links](modelled-links.md), 1% of nodes with each fault left 0.66.

**Every figure here is modelled, from one seed,** unless it says otherwise. Each is the share of a plain loop's pace after the first third of the rounds, from `python -m tests.simulator.capped`.

## The model

A node's link used to carry payloads in turn, so one update blocked it, and a paused sender went on sending. Its connections now share it evenly (`tests/simulator/shared_links.py`).
With that, 32 nodes show what the machines did: the slow node stalls three rounds, is quarantined each time, and is never judged. Small messages still pass the queues, which on real links they do not.

## What was wrong

The changes were run together, so each one's own gain is read from the traces.

| Cause | Change | In the traces |
|---|---|---|
| A standstill was always a cut, and the quarantined are not judged | One across whose gaps bytes still trickle, with two peers, is sidelined (`slow_ends`). Overdue rounds are judged twice as often. | Rounds of 10.0, 11.2 and 8.3 s became 8.2, 4.1 and 4.1 |
| What a sidelined node lacked counted as a cut | The relieved count only if the plan needs them | Not seen by itself |
| A pause during the spread began the whole sum again | The plan stands once another row has the mean, and the paused node's mates fetch its slices at once | Such a round took 4.1 s, against about 5. But those mates missed two rounds. |
| Each was let off what the latest other was late by, so slow nodes excused each other | It is let off what an eighth of the nodes are late by | Three slow links of 64 were sidelined within 1.7 s, against 6.0 |
| A lossy relay accused healthy mates, which ended the pulses | A relay waits longer where pulses have lapsed | 64 nodes were alert for good after 5 s, against 8 |
| Pulses never found a node that had paused before they began | It is accused as the leader turns alert | Found after 0.13 s, against 0.54 |
| One that returned in mid-round began late, and was awaited | With 24 partial sums or more, it waits for the next round | It had cost one round of 512 nodes 100 ms |

| Case | Before | After |
|---|---|---|
| 32 nodes, 25 M, 0.8 Gbit/s, 3 s of compute, one of each fault, a pause every 10 s; 12 rounds † | 0.580 | 0.627 |
| 64 nodes, 100 M, three of each; 15 rounds † | 0.595 | 0.751 |
| 512 nodes, 1 M, 1% with each; 15 rounds † | 0.66, on the earlier model | 0.834 |
| 512 nodes, 1 M, one of each; 15 rounds | 0.83, on the earlier model | 0.851 |
| 2,048 nodes, 1 M, one of each; 10 rounds | | 0.715, and 0.81 in the last five |
| 2,048 nodes, 1 M, 1% with each; stopped after 10 rounds | No version in the first 3 s | Three rounds of 2.6 to 5 s, then 0.74 s a round: about 0.66 |

† Before the last change, and at 512 nodes with the second wrong guess below still in. Eight calm nodes keep about 0.95, so the targets at 512 and 2,048 nodes are 0.855 and 0.81.

## Tagged sums

`patches/tagged-row-sums.patch`, on f8a56891, names a row's sum by its set of partial sums. Roots keep those across attempts, so only the struck row sums again. The leader still makes the plans.
With 36 nodes, 25 M, 2.4 Gbit/s, 1 s of compute, one of each fault and a pause every 3 s, it kept 0.612 over 15 rounds. Without it: 0.636.
All rows sum again at the same time, so sparing the others does not shorten the struck row's way, and the mean is spread again either way.
It has not run on real processes, nor through the simulator's seeds, the TLA+ models or the mutants.

## Wrong guesses

- **That a relieved node should be sidelined once it costs 8%,** for the stager that is paused 18 ms in every 20. Among three or four nodes that locked healthy trainers out (`test_lockout.py`).
  Without it that stager is sidelined on and off, and leaves 0.875.
- **That a leader should stay alert through the first hiccups.** Then hiccups no longer outweigh as many pauses (`test_heartbeats.py`). Relays keep what they have learnt instead.

## What is left

- Among 2,048 nodes the first pauses are found by heartbeats 0.64 s apart, and lossy nodes take about ten rounds to be sidelined. These runs are mostly that beginning.
- **Measured,** once, on 12 namespaces of an overloaded machine, with 6 M at 200 Mbit/s: the slow node's answers stood in its link's queue, so it was relieved for its silences, and never taken for a cut.
  The lossy one was relieved only at the end of 84 s, and the run kept 0.51 of the ceiling. Probably that is because a transit on crowded links must take eight times the usual.
