# Strikes, pulses, and rounds amid pauses

**Problem.** In the fleet's weather Headrace kept 0.72 to 0.75 of the ceiling, against 0.83 in calm, and nobody knew why. With one node after another paused for 0.3 s,
the others kept 0.78 of their rate. The plan had been to replace the leader's plans by tagged sums, and strikes that rows decide.

## Where the fleet's share went

`benchmarks/weather/causes.py` (later `harness/causes.py`) now splits the trainers' time, and `headrace trace` gave the rest. This is one run of 60 s, on 20 cores of a 32-core EPYC while `grey` had the other 12.
It kept 0.865 in calm and 0.795 in the weather. A calm round took 578 ms for 500 of compute.

| Cause | What was seen | Of the ceiling | Now |
|---|---|---|---|
| After the last backward pass | 55 ms a round: checks 7, the sum 4, the swap 6, telling trainers 2 to 8, the optimizer 19, the digest 9 | 0.09 | See [calm-version](calm-version.md) |
| The slowest of 16, at 2% | 22 ms a round | 0.04 | Stays. Leaving one out costs 36 ms. |
| The node that is 1.1 times slower | Never cut, as a stager allowed 10% on top of the leader's 3%: 28 ms a round | 0.04 | It allows 3%. |
| A trainer's pause | Found only at the round's end. Summing again took 90 ms, and the thin node then began the next round 110 ms late. | 0.02 | Struck during the backward pass |
| The thin link | Three rounds of 180 ms more to find it, and three again at its trial after 64 rounds | 0.015 | Half the limit; a trial after 200 rounds, which one bad round ends |
| A node turns 1.25 times slower | Four rounds of 110 ms more, until the median of five batches moves | 0.007 | Stays |

So even a weather that cost nothing would leave 0.865. The target of 0.9 needs a shorter end of the round.

## The two designs

Every slice of a mean has the same contributors (I8). So whoever decides a strike, the slices that were summed already must be spread again.

| | Tagged sums, and strikes that rows decide | The leader's plans, with notice from the rows |
|---|---|---|
| Notice of a stopped node | Two missed pulses | The same |
| From notice to the new sum | One hop | Three: under 2 ms among 8 nodes |
| Sent again | The spread, and one row's sums | The spread, and every row's sums. That is at most a quarter more in rows of 4, and 6% in rows of 16. |
| A late trainer | "Inputs are late", which cost the prototype 10% of its gradients under real products | Its own stager says how late, and the leader weighs that against the others' lateness |
| What must be proved again | I5, I8, I9 and the TLA+ models | Nothing: it only chooses between plans |

The first column is reasoning; its row sums were [raced later](many-faults.md#tagged-sums). In the traces a pause in `grey` cost 50 to 60 ms until it was noticed, and 9 to 18 ms to sum again, of which tags could save a fifth.
That is under 5 ms a pause, or 0.015 of `always_paused_briefly` and 0.001 of `fleet`. So the second was built.

**Slips** (`protocol/round/strikes.py`). A stager holds each draft against the course of the last one that took its usual time. That needs no heartbeat, and one timer.
Comparing the progress in statuses would have been less code, but those come every 0.64 s among 2,048 nodes. A gradient is struck if the wait for it would cost more than two,
since one that misses mostly sits the next round out. Among 16 nodes that is 100 ms past the usual time, and among 512 about 45.

**Pulses** (`protocol/run/vigilance.py`) replace the shorter patience. That one was four times an answer's time, plus a second for each GB of the model: 0.4 s at 100 M.

**Waiting as long as was wasted.** With a sum of over 2 s and a pause every 2 s, the simulator made no version in 250 s: each pause began the sum again.
A round now waits for a silent stager as long as it has already summed in vain.

## What each change gains

| Change | Where | Before | After |
|---|---|---|---|
| Slips, and the tolerance of 3% | `fleet`, one run of 60 s each | 0.795 | 0.825 |
| Slips alone | In those runs: the time that rounds lost to each trainer's pause of 0.2 to 0.5 s, beyond the gradients | 200 ms | none in five of six; the sixth met the thin node's trial |
| Slips alone | Simulated: 64 nodes, 0.5 s of compute, a trainer paused twice a second; 0.91 in calm | 0.832 | 0.868 |
| Pulses | Simulated (`tests.simulator.capped`): 24 nodes, 100 M, one node slow, one lossy and one paused. The longest round, once alert; 540 ms in calm | 910 ms | 624 ms |
| Waiting as long as was wasted | Simulated: 8 nodes, 25 M at 0.8 Gbit/s, the same faults. The longest gap; 3.7 s in calm | over 250 s | 11 s |
| Counting waits for a relieved node's gradients | Simulated: a stager stopped for 45 ms in 50; for 90 in 100; for 18 in 20 | 0.83; 0.88; 0.83 | 0.98; 0.96; **0.83** |

All of it together was timed once more, old beside new, on a host that withheld half as much processor time as it gave. So these compare the two, and are no figures of record.
`grey` had faults of 10 s, and three runs at a time on ten cores each.

| Of the calm rate | Before | After |
|---|---|---|
| `always_paused_briefly` | 0.25, 0.69, 0.66 | 0.82, **0.58**, 0.89 |
| `leader_throttled`, which nothing here was aimed at | 0.87, 0.80, 0.86 | 1.02, 0.98, **0.87** |
| `fleet`, as a share of the ceiling; 0.58 and 0.66 in calm | 0.660 | 0.672 |

On a quiet host and before pulses, two runs gave `always_paused_briefly` 0.88 without slips and **0.78** with them, and `leader_throttled` 0.96 and 0.95.
With pulses the simulator gives 0.99. They have not been timed on a quiet host, and the peers were not run again.

## Wrong guesses

- **That a relieved node's transits would show when it has mended.** Its slices are too small and few to look late, so it was tried and failed as before.
- **That an accusation should name the last status heard,** so that an overtaken one could be ignored. Statuses go out between pulses and by the other relay, so many true ones were ignored too.
- **That all vain accusations should count against being alert.** One lossy link would then end it for everybody. A stager that is often accused in vain is no longer suspected on a relay's word.
- **That a keeper's median sync could be held against the others'.** When all disks slowed together, the first to notice lost the lead. Now its quickest of nine must be six times another's median.
- **That one pause is counted once.** Its late slices relieved a node, and its silence then sidelined it, so that it missed three rounds (`test_lockout.py`).
- **That any second late link is a witness.** Half a millisecond of jitter was, beside a lossy peer's 0.2 s, and a healthy node was relieved. It must now be a twentieth of the worst.

## What is left

- A node with several trainers is struck only if all of them slip. One that pauses is still found at the round's end. Having it part from the rest sooner
  (`patches/shedding-laggards.patch`, on c6e78001) took 8 simulated nodes of 4 from 0.781 to 0.788, of 0.81 in calm, with a pause each second. That was too little for a second scatter.
- The first two pauses of a spell are found by heartbeats, as are all where they come less often than every 3 s.
- A trainer that begins late could cut its batch, but has it already.
- Where the wire is the limit, a new attempt can stand behind the old one's slices for long enough to be taken for a cut.
