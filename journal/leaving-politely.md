# A stager that is asked to end

SIGTERM ended a stager at once. So each step of a rolling restart lost a node's unseen samples and its reservoirs, though both could already travel between stagers.

The figures are from `python -m benchmarks failures --only rolling`: four stagers under a threefold overload get SIGTERM in turn. They are one run each, on three cores of a very busy machine.

| | Before | After |
|---|---|---|
| Samples lost | 7,099 | 0 |
| Of those used before the first signal, the share that the close no longer has | 0.25 | 0 |
| Seconds from the signal to the exit | 0.2 | 0.6 to 3.0 |

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How does the leader learn to move its samples? | A flag in its status, which makes it no consumer. The handovers of a node with no trainer do the rest. | Hanging up on its trainers needs no flag, but they would redial at once, and each hang-up counts as a death against a batch. |
| How do senders stop? | An answer with no credit. The sender hangs up once all its blocks are answered. | Closing the link puts the blocks on it in doubt. |
| What of batches in hand? | They are taken back, and their gradients miss. | Waiting for them takes as long as the slowest batch. |
| How do the reservoirs move? | They are pushed to four of its row, as a gift that nobody asked for. Their worth is scaled to the receiver's, or a full reservoir's own samples would hardly be drawn beside them. | Its successor asks for copies anyway. That keeps the run's mix, but not the samples. |
| How long? | `lost_after_s` | A timer of its own |
| How is a launcher's ending kept quick? | A stager with no link to a leader, or in a run that is closing, ends at once. A launcher signals the keepers too. | Another signal for launchers, which wrappers pass on less reliably |

## What the outside check found

With `--faults rolling_restart`, one stager in eight ran into the bound and lost 58 samples. Two causes showed in the simulator:
- A receiver's window is what it lacks of an even stock, and under overload arrears are no part of the stock. So they had no window. An answer now also gives the free room, which a leaving stager goes by.
- Handovers moved one window a tick, which was about 300 small samples a second. A leaving stager now sends at each answer, and 2,000 took under 0.3 s.

## The rest of that loss (N143), and a leader that ends too (N152)

One stager in eight still ran into the bound, and lost 1,726 samples. It was not slow: it sent nothing. Handovers went only to a buffer under half full, and under overload feeders keep it fuller than that. A story with a taker that is 0.6 or wholly full failed the same way.

| Option | |
|---|---|
| Fill buffers nearly to the top | Feeders have no window, so they take whatever room the trainers make. |
| The stager drops what does not fit | Those samples would have no chance, and the taker's own would all be kept. |
| **Fill those with room first, and then overflow them** | Chosen. The buffer's usual lottery picks among both stagers' samples, and reports the rest as `buffer_full`. |

A stager with no link to a relay ended at once, to keep a launcher's ending quick, and a change of leader looked the same. It now hands to its own row, for which it needs no leader.
It holds an idle link to each keeper, and gives up only when all keepers and all takers have hung up.
At first it did not wait for its records unless most keepers were there. The outside check then ended a second keeper while the first was starting again, and 100 samples were `lost`. With real processes it ended 0.6 s after it and the leader had SIGTERM, and lost nothing (one run).

## Left open

- What does not get there in time is `lost`. So are the drops that it has yet to record, if no keeper leads by then.
- Samples that a retrain has undone, and that wait to be served again, do not move.
- The leader still declares the stager lost, so `status` mentions it for a minute.
