# A model of large runs over capped links

**Problem.** Nothing over 10 M parameters had run at 512 nodes, and the earlier model of a round was a program of its own, with none of the real decisions in it.

`python -m tests.simulator.capped` runs the real keepers, stagers and replicas in the simulator, and charges each slice to its two nodes' links as if the vector had a real model's size.
**Every figure here is modelled,** from one seed and 8 rounds after 4 to settle. Processors cost nothing in it, and it has not been checked against real links.

Links have 200 Gbit/s, and a gradient takes 500 ms, varying by 5%. *One of each* is a link at a tenth, a link that loses 5%, and always one node in a pause of 2 s. The figure is the share of a plain loop's pace, at 4ad74be1.

| Parameters | Nodes | Calm | One of each | 1% with each |
|---|---|---|---|---|
| 1 M | 8 | 0.95 | 0.74 | |
| | 512 | 0.90 | 0.77 | 0.66 |
| 100 M | 8 | 0.94 | 0.64 | |
| | 512 | 0.90 | 0.59 | Not finished |

So 512 calm nodes keep 0.95 of the pace of 8, and the target of 0.9 is missed with faults. Most rounds then take their usual 0.56 s, and the loss is in a few that take 0.4 to 0.8 s more.
That is about what a pause takes to be noticed, by heartbeats that come every 0.16 s and a patience that grows by 0.4 s at 100 M. Rows now [find pauses themselves](strikes.md), which these figures are too early for.

With that, 512 nodes at 1 M kept 0.83 with one of each. At 1.3 B and 1 s of compute, 8 nodes kept 0.85 in calm and 0.27 with one of each, and 512 calm nodes 0.82, over 6 rounds each.
No case of 2,048 nodes was finished. [Later runs](many-faults.md) have links that connections share.

**Why it is coarse.** A real large model has thousands of slices, and a round of 512 nodes would be millions of messages. So each owner has at most four. A round still takes 15 to 60 s of a core at 512 nodes.

**A wrong turn.** At first every payload was charged at the model's scale, so at 1.3 B a segment of the ledger took minutes, and training seemed to hang.
