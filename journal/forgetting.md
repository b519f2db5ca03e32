# Forgetting steps

How an order names an attempt, and which attempts the command takes, have since changed: see [attempts](attempts.md).

## The problem

A solver blew up at step 150, went back to 140 and ran on to 600. Its garbage was still in the last batches, the held-out loss was NaN or absurd, and `RunningNorm`'s variance was ruined.
The reservoir is a uniform draw from the whole run, so time does not cure that.

A crash, a shorter time step and a blow-up all look like a rewind, and after a crash the steps were sound. So a rewind deletes nothing, and the user says what goes.

## How an order names an attempt

The sound repeat has the same steps as the garbage, and must survive. These were reasoned, and only the last was built.

| Option | For | Against |
|---|---|---|
| Steps alone | No state | It takes the repeat too, also those of its steps that are still to come |
| A history, `(HEADRACE_START, rewinds)`, in every block and saved label | An order is a few bytes at any size | Two `Producer`s under one start have one history, and so has every start by hand. Samples that are saved already have none. |
| A time of day | The same | It compares nodes' clocks |
| The incarnations, listed | Exact, and every block and label of every format has them | 20 bytes a rank, and as many again for each rewind |
| **The same, with a rewind adding 1 to the incarnation** | One range serves for all of a start's rewinds, so a rank need remember nothing | Still 20 bytes a rank: 655 KB for 32,768 ranks |

Because of that size, an assignment has the orders only while some stager of its group has not reported their edition, and they have a key of their own in etcd, which is written only when it changes.
Nothing was run with more than a few ranks.

The command finds the incarnations in the ledger, which has them all. A rank's own call cannot read the ledger, so the leader keeps each start's first incarnation, up to 65,536 of them.

## Which attempts the command takes

The first design took "every history that has been superseded". That is wrong twice. After a later crash the sound repeat is superseded too, so the command that `status` still shows would have deleted it.
And with no rewind it took nothing, though the user had named steps that only one attempt had.
The rule now looks only at the lives that began by the last named step, and spares a rank's last if an earlier one had reached the same steps.

## A window's steps

The plan was to add a window's last step to `Block` and `Label`. That is not needed: the schema has `target_after` in its `meaning`, and the number of targets in its shapes.
The ledger has no schemas, so the advice on `retrain --from` counts from as far back as any kind reaches, and may go back further than it must.

## Stagers

A sweep alone is not enough. Samples come back from batches, from other stagers, from files and from a retrain. So the test stands where blocks enter: the unseen buffer, a reservoir, and the undone samples.

A stager draws from each era by the leader's count of it. If nine tenths of an era were forgotten, the rest would be replayed ten times too often. So stagers estimate what has gone from their own draw, and the leader counts it out.
After a closed run's order, every stager that loads the files finds the same share, so the leader takes only the first word of it for each edition.

## A closed run

Opening the run for the order alone would have made a job with no simulation, and another close. The order is a file instead, which any keeper reads as it takes charge. The command writes that for a live run too, so it needs no keeper to outlive it.
Saved files are not rewritten: they may be on other machines' disks.

## What a second tester found

- **A step that was done again went too.** After `put(49)`, `forget(49, 49)` and `put(49)`, the second put had the first one's incarnation, unless it had a `part`. That is just what a solver does with a rejected step.
  A put of a step that the rank has just forgotten now begins an incarnation.
- **A run that was attached late missed the start,** since only a ring's opening told the leader of it. A later start's `forget` then left that start's samples in the attached run. A ring's first put now tells of it too.
- **The checkpoint that it advised could go before the retrain began,** in 2 of 20 runs on crowded cores with a commit every second. The command now has the leader hold it, as a retrain does.
- **A rank's call cannot reach every start (N195).** Naming all of a rank's lives *but* the later ones would need no table, but a later start's samples can reach a stager before the order that spares them, so sound ones would go.
  Incarnations that rise with the start would end it, but 32 of their 62 bits count rewinds, and starts by hand have no number.
  Nor can the call be refused, as it waits for nobody. So the leader counts the callers of each range of steps against the ranks that have had a start, and `status` and `audit` name the command until all have called.
  They do so for good if the table has lost a start, or one is heard of after the call that may be earlier. That is a false alarm after a restart by hand, with no number; the other choice was to guess.
  What stays is a call of which no rank's copy arrives: only the ranks knew its steps. A note beside the unread ring's could carry them, in Python and in C, but would go with the node too.

The first two were found by reading. Two ranks on two feeders then put windows of a `domain` with particles, shared arrays, weights and `wants`, crashed, forgot 20 steps in their next start, and did one step again.
The first run and one that was attached late each used 1,068 windows of those steps, all equal to NumPy's, and none with a forgotten state.

The same trials found that [a retrain dropped what a stager had handed on](bugs/retrain-drops-a-bequest.md).

## What was run

`tests/forgetting/`, the simulator's seeds from 9,600,000, and `python -m check --faults forgetting`.
The one violation in the simulator's first seeds was the checker's: it took the latest version from a list that lacks a retrain's first weights.
Five runs of the check, of 12 to 50 s of faults each, met resumes, retrains, a team in an ensemble, an attached run and whole fields, with no violation.
