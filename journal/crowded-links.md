# Slow nodes among crowded links

**Problem.** On [64 machines](own-links.md) with a slow link, a lossy one and a pause every 10 s, a trainer of 25 M parameters kept 0.46 to 0.58 of its pace among 8.
There the exchange fills the links for most of a round, and a healthy slice takes 0.4 to 0.6 s.

**Result.** It now keeps 0.58, 0.65 and 0.70, against 0.62 and 0.54 for the earlier code on the same machines. That is a small gain beside the spread, and far from the target of 0.9.
The model of links shows no gain at all. Figures are **measured** on those machines unless they say otherwise.

## What was wrong

We had blamed the lossy node, which was relieved late. The leader's own record of each judgement showed that it cost the least: rounds with it as an owner mostly took 4.3 to 4.6 s, against 4.2.
The changes were mostly run together, so each one's own gain is read from those records.

| Cause | Change | By itself |
|---|---|---|
| A slow link's answers are late too, and any silence excused all of a node's transits | A silence excuses only transits of up to three times its length | The slow node was sidelined after 7.1 to 8.8 s, against 11.4 and 18.8 |
| Healthy stagers' answers stood behind slices. Each was suspected, and the sum began again, for about 2 s. | A plan waits for a silent stager until a slice would be late (`queue_s`) | 8 or 9 plans were dropped after the first version, for 8 pauses, against 7 and 19. But a real pause is given up about 0.5 s later. |
| A node that woke owned slices while its link was full of the mean that it had missed | Where links have queues, it owns nothing for one round | Such a round took 4.3 to 5.6 s and mostly under 5, against 5.6 and 5.8 |
| Those that stood in for a slow node had long transits, and were relieved next. That made a thin row, whose fixed roots were relieved in turn. | What is late grows with the bytes that either end has moved: twice the usual transit at the usual load, and eight times at 1.5 of it | At 1 M, 5 and 5 nodes ended up relieved, against 31 and 7. The run with 31 kept 0.66, against 0.77 and 0.80. |
| After one failed plan, a sidelined node's trickle counted as a standstill | Its gaps count only once somebody has the whole mean | It had cost one round 2.4 s |
| A new leader had to find every slow node again | Each stager tells it how far down the last one had put it | After two changes of leader, the same three were still relieved. Before, the search took 9 and 17 s. |
| One pause sidelined a node that jitter had got relieved | It takes a second | In the simulator, a healthy trainer had missed five rounds |

## Other options

| Option | Result |
|---|---|
| Weigh the load only where a transit takes a quarter, or a tenth, of a gradient's time | The machines' took a seventh at 25 M, and a sixteenth at 1 M. Both had the cascade above. |
| Wait for half of what summing again would cost, by the plan's progress (`patches/wait-half-a-second-sum.patch`, for 9bbe41e4) | One late starter keeps the progress near 0, so healthy stagers were still given up. One run, which began before its trainers were ready, gave 0.43 MB/s against 0.68. |
| Take summing again to cost at least a sum's end (`patches/redo-no-less-than-a-sums-end.patch`, for 3c10b762) | The guess is 0.05 s here, and the truth 1.5 to 2. Yet stragglers were left out about as often. |
| Space the pulses by the usual transit | At 1 M, 0.78 against 0.77 and 0.80 |
| Let no relieved stager's silences make the leader alert | At 1 M, **0.87** in one run. It is the next thing to try. This and the last were set in the running keepers, and have no patch. |
| Let what is late grow with the cube of the load, and take no known slow node for a witness (`patches/slow-peer-is-no-witness.patch`, for 290710e0 with the fix of `guilt`) | Replayed on the records, the cube charged the lossy node more in 10 runs of 11, and the others about as much. **Modelled,** it was no better: see below. |

## Modelled

This is the share of a plain loop's pace with 16 nodes, 25 M, 0.8 Gbit/s and 3 s of compute, over 12 rounds. Calm is 0.695. The lossy node sends at 0.4 of the speed.
Small messages pass the queues in this model, so it has the cost of the longer wait and none of its gain.

| Faults | Before | Now | With the last patch above |
|---|---|---|---|
| The slow link | 0.606 | 0.671 | |
| The lossy link | 0.648 | **0.593** | 0.593 |
| The pauses | 0.561 | 0.574 | |
| All three; four seeds | 0.530, 0.564, 0.461, 0.515 | **0.419, 0.514,** 0.511, **0.503** | 0.318, 0.493, 0.511, 0.503 |

In the first seed both bad links were in one row of four. A healthy mate was late with both and was relieved too, which left the row one owner.

## What is left

- **Pauses are most of the loss.** A second sum moves at least the model's 100 MB into each node, which is 1 s at the link's speed and took 1.4 to 2.2 s. A pause late in a round costs that, and waiting it out costs as much.
  With one in every 10 s, rounds take about 5 s against 4.5. Only a sum that needs no second spread would help, and [tagged sums](many-faults.md#tagged-sums) did not.
- **The first round takes 9 to 11 s,** against 6 in calm. No transit has been judged yet, so the wait above does not apply, and up to 33 plans were dropped.
- **The lossy node is still found late:** after 16 and 53 s, and once never. Its transits are 2 to 4 times the usual, and a load of 1.1 excuses 3.2.
- **A new leader plans as soon as one row has answered.** The rest count as suspected, so rows are thin, the roots are fixed, and the sum takes 5 s with a part of the gradients.
  In the one run traced, the standbys then found that leader slow, and the next did the same: 15.4 s in all. It should wait `queue_s` for the rest.
- `weather` has not been timed before and after these changes. In one run on 8 namespaces with thin links and no fault, nobody was relieved.
