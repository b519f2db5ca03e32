# A saved sample is never fresh again

This ends 4002.

**The problem.** After a retrain, a sample whose use was undone came as fresh once more. One from an earlier job's files has no owner: on two stagers, 960 of 960 were fresh twice.
After a kill they were fresh again too, since a save knows no later use. I13 had an exception for this, and the audit an excuse that replayed what each close could have known.

**Options.**

- *Give each saved sample an owner.* Stagers come one by one and may see different disks, so nothing is agreed about who reads which file. It would not help after a kill either.
- *Ask the ledger before serving.* That is a read of the whole history in the way of a batch.
- **Stop promising it.** Such a sample is served as before, and its use is recorded, but it comes with `fresh=False`.

**The record.** The first thought was that the audit could take any use after a close for a saved sample's. That is the old excuse in fewer lines, and would pass a sample that really was fresh in two jobs.
So the receipt says it: those spans come last, and `carried_spans` counts them. The audit takes them as a set, requires a retrain before them, and holds every other use to "at most once", with no exception.
Shrinking keeps the mark, and no longer needs the closes.

**Cost.** Receipts with such spans are decoded in Python. An older run in which saved samples were fresh twice now fails P2's check, which is true of it.
A sum over fresh samples no longer has the saved ones that a new model was trained on.

**Tests.** `tests/histories` has lost its excuse for several witnesses, and requires that no saved sample is called fresh.
