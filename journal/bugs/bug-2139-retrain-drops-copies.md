# Bug 2139: a retrain threw away a past that was held only as copies

**Who found it.** Independent review and testing.

**How it showed.** Each of two stagers crashed once, and 60 of the first 100 steps were still replayed. After a retrain from scratch none was served or saved.

**Cause.** A retrain let every copy go, "since the giver has the original", though the giver might be dead.

**Fix.** A copy knows its giver. If that is no longer a member, the copy is served again as a saved sample is, with `fresh=False`. Serving every copy would need no giver, but would train on many samples twice in a run with no fault. A copy whose giver lives is still let go: that one has a fair draw of its own.

**Cost.** If the giver left politely, its heir has the original, so the sample is served twice, though as fresh only once. The invariants' monitor and the outside check now allow that. A giver that has died, and is not yet declared lost, still counts as a member.

**Test.** `test_copies_are_served_again_once_their_givers_have_gone`, in `tests/protocol/test_retrain.py`.
