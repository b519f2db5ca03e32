# Bug 2139: a retrain throws away a past that is held only as copies

**Who found it.** Independent review and testing.

**How it showed.** Each of two stagers crashed once, and 60 of the first 100 steps were still replayed. After a retrain from scratch none was served or saved.

**Cause.** A retrain lets every copy go, since its giver has the original, though the giver may be dead.

**It is open.** Nobody knows who else has a copy, so no stager can tell that it alone would serve one.

| Option | |
|---|---|
| A copy knows its giver. If that is no longer a member, it is served as a saved sample is, with `fresh=False`. | Built, on the branch `copies-at-a-retrain`. On real processes all 49 early steps that were being replayed were then served again and saved. But both judges refuse such a use within one job, and after a polite exit the original can be fresh after its copy was served. Both would have had to pass what they refuse today, so it was taken out. |
| One holder serves it as fresh, chosen by a hash of the put | The chosen one may not hold it. And a giver that left politely has an heir with the original, so it would be fresh twice. |
| Set it aside: not served, but saved, and back after a return to the abandoned checkpoint | Not built. It needs no change to a judge, and would end the loss for good, though the new model would see those steps only in the next job. A bequest would have to sort a partly undone copy. |
| The leader records which eras have lost their originals, and gives each to one stager | Not built. It would keep I13 as it is, but is a new record and a new order. |

**Test.** `test_copies_are_served_again_once_their_givers_have_gone`, in `tests/protocol/test_retrain.py`, is expected to fail.
