# Success rests on committed facts

Ends bugs 3047, 3050, 3052 and 3053.

## The problem

A run succeeded unless the leader had noticed a reason to fail it. There were four places at which it could notice, and two fields in its memory. Each bug was a path round them:
trainers that froze before training on began (3050), or died within the patience before its time was up (3052); a restart that forgot that a trainer had chosen to leave (3053).
And "trained" was read from a count of samples, which a large ledger only bounds (3047). Each had a script that showed it.

## The rule

Training on is judged once, as `CLOSING` begins, when the last version is committed and nothing can be undone any more. It is cut unless one of these holds:

- the log has its versions, or its seconds;
- the log says that a trainer chose to leave with the last version;
- a stop's terms have ended it.

When to stop waiting is still decided by timers, but they no longer touch the verdict. The result goes in the same bit of the commit pointer as before, so stored runs keep theirs.

### Which seconds count

| Option | Why not, or why |
|---|---|
| The time of day, once a version has followed the deadline | Trainers that were dead from the 4th second to the 59th, and then made one version, would have served 60 s. |
| The gaps between versions, each capped | Any cap is wrong for somebody: a validation or a batch may take minutes, and a short outage would pass. |
| A gap counts if one trainer lived through it | A node that was cut off lives through it too. |
| **The leader's serving time, while it hears of a live trainer with a version, credited when an update follows** | Chosen. It needs no new timer, and no clock of another machine. |

In the simulator, with `train_on_s = 10` and 15 s of a dead trainer, a cut node or dead keepers, the surviving versions are worth 10 s to within a fifth (`tests/protocol/test_training_on.py`).

Undone versions take the mean time of a version with them. To know each checkpoint's own seconds would need a list that grows between commits, and through retrains.
A frozen trainer that wakes cannot be told from one that was validating, so its time counts. One that never wakes makes no version, and its time does not.

### A choice to leave

The leader files it, and answers the trainer only once that is published. Before, the stager remembered it for a new leader; that field is gone.
It now counts before the stream has ended too, and needs no version of training on: a script that has done its thousand steps is finished. A later stop that asks for training on clears it.

A wrong guess: that every `Leave` is a choice. A script that dies of an exception also leaves in good order, from its exit handler, and with no launcher nobody sees its status. So a `Leave` says whether an error is at hand.

### Trained

A commit says whether its history has an update. A retrain's commit takes that from its source, and weights from a file have none. A count of updates "since the last retrain" would fail a run that went back to its best checkpoint and stopped, which has succeeded so far, and rightly.
An older commit does not say. Its count of used samples decides, and the ledger is read whole in the one case where the running total cannot tell.
