# Bug 203: a newcomer undid a trainer that was validating

**How it showed.** The only trainer validated for 12 s, and a second joined meanwhile. After 8 s the run went back to its last commit, with no fault anywhere.

**Who found it.** The project's own developers (K26). Independent review and testing gave it a script.

**Cause.** The leader took a replica's silence for its death, and restored after a few seconds. Bugs 204 to 206 have the same root.

**Fix.** I20: nothing is undone that a live process may hold. A trainer's death is known exactly on its own node, so each stager reports its *absent* trainers, which live and do not answer.
`protocol/recovery/absences.py` says how long they are waited for, and `status` has `waiting_for`. Only a deadline that the user gave to a stop cuts that short.

A node with no stager is another matter: nobody can tell a dead one from one that is cut off. Waiting half an hour for each machine that fails would be worse than losing one checkpoint interval,
so that has its own, shorter setting. Such nodes are in the log state, so a new leader waits for them too.

**Cost.** Availability. A trainer that is frozen with the only copy holds the run for `wait_for_trainer_s` (1,800 s) or until it is ended, where it was 8 s. A node that is gone for good with the only copy
holds it for `wait_for_node_s` (60 s), where it was 3 s. A crashed run that is resumed on nodes with other names waits half of that, since its old nodes have most likely gone. Protocol 3: `Status`, `Stop` and `WantSnapshot` have new fields, and there are two new messages.
The log state has two more fields, and an older one is read as it is.

**What is left.** Of K26: a version that was decided and that no trainer has applied is still undone, if a cut or the loss of a rack leaves nobody able to fetch its mean.

**Test.** `tests/protocol/test_busy_trainer.py`. In the simulator, `replicas.py` holds every restore of every seed against the trainers that are alive, and seeds from 700,000 have trainers that are busy for minutes (`busy.py`).
A story in `test_rolled_back_samples.py` needed a restore under a paused, live trainer. That trainer is now killed, and its stager still sleeps through both restores.

**Tried by a second tester.** A new `Trainer` waited 30 minutes for one that its own thread had left open, as when a notebook's cell is run again, and then undid that one's training. The new one now closes
it, which commits what it holds: at once if they train the same weights, and otherwise when the run is waiting (`trainer/loop/left_open.py`). The test is `test_a_new_trainer_goes_on_from_those_that_its_thread_left_open` in `tests/system/test_in_process.py`.
