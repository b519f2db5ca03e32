# A retrain dropped what a stager had handed on

**How it showed.** In an ensemble with two stagers, one was ended with SIGTERM and came back. A retrain from version 0 then left 449 samples `rolled_back`, of which 68 had been forgotten. Without the SIGTERM it left only those 68.

**Cause.** A retrain lets copies go, since another stager has the original and serves it. An heir took a bequest as copies, though the original had ended with its giver.

| Option | |
|---|---|
| Treat all of a bequest as carried over | A copy in it would be served beside its original, and samples of this job would not come as fresh |
| **Each piece says what the giver's block was** | A piece goes to one heir, so an original stays the only one. It takes the place of any copy that the heir has, whose record of uses may be old. |

**Its other half (N217).** The samples that a retrain had taken out of the reservoir, and not yet served, were in no bequest: 16 to 64 stayed `rolled_back` in each of eight stories. A bequest is now drawn as a save is, from the used and the undone together, and the heir sorts it as it does a file, by each sample's uses. So it does not matter which of the two has heard of the retrain.
Only a stager with a trainer serves such samples, so only those are then heirs. The first try went by the stagers' measured intakes, but none is measured just after a retrain. It goes by their demand weights.

**Those in a trainer's hands (N340).** Once such a sample was in a batch, nothing counted it, though fresh ones are counted until their gradient is judged.
So a drain ended during the last such batch, whose gradient missed: 3 to 6 of 1,120 stayed `rolled_back` in each of four real runs with steps of 0.2 s. A stager that left bequeathed without the batch that awaited its round.
Both now wait for those batches. They are counted where they lie, and not by a tally, since one that leaked would hold a drain up.

**Test.** `tests/protocol/test_retrain.py`.
