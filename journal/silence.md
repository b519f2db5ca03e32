# What silence may cost

**The problem.** Five seconds of silence cost a live stager everything, and a fault at the keepers made all stagers silent at once ([2138](bugs/bug-2138-cut-at-the-keepers-erases-the-past.md)).
Only the fresh samples have to go with a stager's id, as the ledger has written those off. The options below were weighed by reading, and only the chosen ones were built.

## Whom the leader writes off

| Option | |
|---|---|
| Nobody, while under half are heard | Two nodes of three may die, and the third must go on. |
| No stager, while no stager is heard | It would also save the fresh samples when only the training rack is cut off. But the death of a run's one stager would be reported a minute late, though its feeders are heard. |
| **Nobody, while no stager and no feeder is heard** | Chosen, for stagers and feeders alike. A call to join counts as being heard, so a stager that cannot be called is still found out. |

Links come back one by one, so the first that is heard must not condemn the rest: each has `lost_after_s` from then. A restarted stager still replaces its namesake at once, so a real death of every node is mended as soon as before.
The wait ends at `wait_for_node_s`. It does not hold up a stop that has a deadline, or one that is asked when all are silent already. So a cut that begins just before a stop can still cost the fresh samples.

**Left as it is.** If the keepers share a machine with one stager or feeder, they hear that one, and write off the rest. Those then keep their reservoirs, by the second rule.

## How a stager keeps its reservoirs

| Option | |
|---|---|
| Keep the id | A death is final, so that `lost` is true (I4). |
| Bequeath to the others, and then start anew | They may be out of reach, or all written off too, and have no room for twice their share. |
| Fork an old self that bequeaths to the new | A fork amid threads is unsafe, and the copy doubles the memory. |
| Copy to a new arena, as a chore | It doubles the memory too, and loses the weights by time. |
| Reset the parts that know the id | Each of a dozen would need a second way to begin. |
| **A new `Stager` and host in the same process, which take over the reservoirs as they are** | Chosen. No block is touched, and what was missed is heeded by the code that does so after a pause. |

Three things were not obvious.

- **Trainers trust a dead stager's memory.** One copies the round's mean out of it as it hangs up (I9), which a busy one does minutes later. So the arena is *frozen*: what was in use is not used again until every trainer has attached anew.
- **The save must not be loaded again.** Its samples would be skipped as known, but the forgotten ones counted, and the leader told that a whole era is forgotten. So the record of the files that were read is kept too.
- **A sample that was being served again after a retrain** may be in a version that the stager never heard of. It goes back as a saved one would, and is never fresh again.

Copies that others took meanwhile change no weight, as a stager answers for its own first uses or for an even share, whichever is more. The returning stager asks only for the eras that it missed.

**What it costs.** The former incarnation is full of cycles, so one full collection frees it, before the new one joins. That grows with the reservoir, and was not measured at full size. Nothing waits for the stager then but its own trainers.

**What is left.**

- Others' copies name their giver by its old id. After a retrain they take it for gone, so such a sample is served once as a copy, beside the original's once as fresh.
- The fresh samples of a gradient whose verdict was never heard do not come into the reservoir.
- A held-out sample whose row was not yet durable is `lost` in the ledger, and may still be scored.
- A stager that sleeps through a close keeps nothing for the next job.
