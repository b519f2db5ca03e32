# Bug 723: a corrected model was refused, though nothing was trained

**How it showed.** A layer had the wrong width, and the launcher said "Correct it, and run again". The corrected model was then refused at every launch.

**Who found it.** Independent review and testing.

**Cause.** Version 0 is committed before the first forward pass, and tied the directory to its model.

**Fix.** A run that has never trained takes another model, once no trainer with its own is attached. The leader does it, so it works under any launcher, and with roles that were never stopped.
The new first weights are stored as version 0's were. One swap then makes them the *next* version, which restores itself, with its commit and the new model.

- A run has never trained exactly if its latest version restores itself. An update or a restore ends that for good, even if all training is undone.
- Until the swap, the old commit is the run's. So nothing is lost if the new trainer or the leader dies.
- No number is used twice. The swap is entered only while no round is planned, and none is planned until it has landed.

**Cost.** The protocol and the ledger change: a version other than 0 may restore itself, and those before it do not survive. A wrong model in an untrained run is refused a second later than before.
`tests/model/Recovery.tla` has the fresh start, but [not when it is allowed](../model-checking.md#what-it-leaves-out).

**Test.** `tests/protocol/test_corrected_model.py` and `tests/system/test_corrected_model.py`.

**Tried by a second tester.** `headrace export` knew untrained weights by the number 0, so it wrote a corrected model's first weights as if they were trained. It now asks the ledger
(`test_its_first_weights_are_not_exported_as_if_they_were_trained`).
That needed the segment, which may be damaged or archived. So the commit now says itself whether it is untrained, and the commit pointer has it
(`test_its_commit_says_that_it_is_untrained_when_no_segment_can_be_read`). It costs one more field, in format 5. An older run's commit is judged by its segment, as before.

**Lightning's `max_steps`.** After a correction, a fit makes one update fewer than `max_steps`. That is as the guide says: `global_step` and `max_steps` are the version, and the correction takes a number, as a restore does.
Counting updates instead would send `global_step` back at each restore, and give two models one step in a logger. The guide now names the case.
