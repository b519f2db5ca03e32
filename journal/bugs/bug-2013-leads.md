# Smaller faults of the history, found beside bug 2013

**Who found them.** Independent review, mostly by reading the code. None had a script.

| Fault | Now | Test, in `tests/protocol` |
|---|---|---|
| A checkpoint that was damaged on every keeper stayed the best. | Keepers tell the leader, which marks it `damaged`. It stays listed, or a copy that the user puts back would be deleted. Damage that is found only after the close cannot be marked. | `test_room.py` |
| A checkpoint that was stored and never committed went only at the next commit, which it could keep out. | A request to store one has the commit pointer's serial. Once a keeper has seen a later request, and that pointer, it deletes the earlier file. One from before its own restart still waits for a commit, since it cannot tell who asked for that. | `test_room.py` |
| A checkpoint that a follower skipped showed the next one's score. | A follower's score of a kept checkpoint counts only for that. | `test_reported_scores.py` |
| A held-out loss that was not finite for one trainer was left out, so the rest could make that checkpoint the best. | It is still in no mean, but the checkpoint ranks behind the others. Barring it would leave no best at all where one held-out sample has a NaN. | `test_reported_scores.py` |
| A retrain from weights that had blown up ended the verdict "diverging", and made them the last good ones. | The verdict lasts until the loss is good again. | `../watch/test_diverging.py` |
| The closing checkpoint has no score, so it cannot be the best. | That stays: nothing is left to score it. `export --best` says so. | |
| After a retrain from scratch, `export` spoke of "the only checkpoint". | It says "the last", and points to the list. | |

At first a checkpoint that was marked as damaged lost its protection as the best. A second tester showed that one passing read error then got it thinned out. It now keeps its place, and is marked only after two failures.

**Cost.** Two more fields in each kept checkpoint's record.
