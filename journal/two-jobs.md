# Keeping the training's troubles from the simulation

**Problem.** The stream is never stored, and the simulation has most of the nodes, yet a job let the training end it. On the tests' Slurm, the first training node's death requeued the job.
So did the loss of two keepers' nodes. After an outage of 45 s no trainer was ever started again. And the two sides had to share one job, with one time limit.

All of this was run on Slurm 22.05, with nodes as namespaces on one machine. No real cluster was tried.

## Which job keeps the run

| Option | |
|---|---|
| The simulation's job has the keepers, and training jobs `--join` | The least code, and our first plan. But a training job's time limit is then a crash of every stager, so the model forgets its reservoirs, and training on would hold the simulation's nodes for hours. The leader would also share cores with MPI ranks. Not built. |
| A third job for the keepers | It has a time limit too, and one more queue to wait in. Not built. |
| The training's job has the keepers | Chosen. Its time limit is the orderly close that a single job has, and the simulation's requeue touches no stager. |

The price is that nobody keeps the books while the training is queued. Ranks count their drops in their rings, and the next feeder files them. If the simulation ends first, they are an open range.

The simulation's job starts new feeders whenever the keepers have moved. Having a feeder follow the move would save its unfiled records, but it chooses its own address by its route to a keeper, and at first there is none.

That job ends before the run does. Killing its feeders would make each a loss in the ledger, and give every rank an open range. So they sign off at a signal, and stay as relays until all have.
A signal was chosen over a file so that 4,096 feeders do not poll the file system. Their supervisors do, 100 times a second in all, so at that size the hand-over begins up to 41 s late.

**Whose end is it?** A training job that finds "the simulation has finished" cannot tell whether that simulation outran it, or is last week's. We first meant to mark each end as answered, which still misjudges an end that no training saw.
The rule is now the time: an end counts if it came after the training was submitted. A cancelled simulation leaves no word, so the training asks `squeue` while the simulation's lock is free.

## Ensembles

They were refused at first: whether a member must run again is decided as a launch begins, and a training job's pause loses members that the simulation's job has noted as finished.

| Option | |
|---|---|
| The simulation's job stays until every member is in a checkpoint | Nothing could be lost, but the larger allocation would idle through the drain and one more commit. Not built. |
| The simulation's job requeues whenever the training does | The least code, but it gives up its place in the queue. Not built. |
| It asks the ledger again whenever the keepers have moved | Chosen: that is just when a single job asks. A training job that is requeued after the ensemble has finished asks too, and fails if members are wanting. |

A member that is running as the keepers move has lost its earlier samples. To run it again each time would never end if it takes longer than a training job has, so that is done once.

At first the simulation's job also asked after its own requeue. The ledger is read as after a crash, so members that were still staged ran again, and were trained on twice. To read it as live would miss the latest records.
So `starts.json` names the keepers under which it last asked, and it asks once for each start of the training. A stop counts by its time, as an end does: only if it came after the job was submitted.

## One job

The batch script's node cannot be spared, as the simulation's `srun` runs there. It now simulates, so the simulation depends on no node but its own.

| Weighed | |
|---|---|
| Run the launcher as a step on a simulation node | Slurm 22.05 leaves steps running when the script's node dies, but the time limit's warning goes to the script. Not tried. |
| Put the script on a spare | Its failure would then end a simulation that had lost nothing. |
| Put the keepers on simulation nodes | No training node could then cost a majority, but a busy leader would slow a rank, and so all of them. Instead, a job that loses most keepers moves them as a requeue would, under the running simulation. |

With both training nodes of a heterogeneous job powered off, the keepers had moved 1 s after the job saw the second loss, and had a leader 2.6 s later. The ranks were never restarted.

**Which component trains** cannot be read off the GPUs, since many simulations use them. A fixed order would silently put a user who chose the other order on the wrong nodes. So `--trainer-nodes` must equal a component's size.
Only two components of one size go by order.

## Trainers that keep failing

They are started again until the stream has ended, and once more then. A launch that has never trained still gives up: with a typo in the script, the simulation's only run would be spent on nothing.
In one run with an outage of 45 s, training was at version 312 as the outage ended, and at 2,276 after 50 s more.
A role counts as back after 3 s of life, but a trainer may import for longer than that before it fails. It is back once it has lived twice as long as any start of its crash loop.

## A new run under a live simulation

A ring is offered under a name that comes from the run's secret, so a new run's feeder never hears of it. Taking the ring anyway would let a run without the secret read samples.
A feeder that has had no rank instead counts its user's ranks whose own feeder is not listening, and `status` names them. A copy of `run.toml` and the secret does get the samples.

## Retraining under a launcher

The order is a file, since a job's nodes already poll the run's directory, and a local launcher may have no route to its keepers. A second `srun` step for the new trainers was weighed: the old ones share
their step with the stagers, so the nodes would have had to be told anyway.

The new trainers start beside the old, and the commit pointer decides which stay. An old trainer learns that it is replaced before the disk shows it, and if it were restarted it would pass for the new script. So none is restarted
while an order is out. We first withdrew every order as the command returned. But the command hears of the swap before the disk does, so a launcher could have ended the very trainers that had just taken over.
