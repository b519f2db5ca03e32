# A retrain dropped what a stager had handed on

**How it showed.** In an ensemble with two stagers, one was ended with SIGTERM and came back. A retrain from version 0 then left 449 samples `rolled_back`, of which 68 had been forgotten. Without the SIGTERM it left only those 68.

**Cause.** A retrain lets copies go, since another stager has the original and serves it. An heir took a bequest as copies, though the original had ended with its giver.

| Option | |
|---|---|
| Treat all of a bequest as carried over | A copy in it would be served beside its original, and samples of this job would not come as fresh |
| **Each piece says what the giver's block was** | A piece goes to one heir, so an original stays the only one. It takes the place of any copy that the heir has, whose record of uses may be old. |

**What is left (N217).** The samples that a retrain has taken out of the reservoir, and not yet served, are in no bequest.

**Test.** `tests/protocol/test_retrain.py`.
