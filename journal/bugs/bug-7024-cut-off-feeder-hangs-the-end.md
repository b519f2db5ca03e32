# Bug 7024: a feeder that reached no stager kept a finished run from closing

**How it showed.** One simulation node lost its way to the training nodes, and still reached the keeper. The run stayed `draining` with no last commit, and `waiting_for` was empty.

**Who found it.** Independent review and testing.

**Cause.** A drain ended only when every node was empty or silent. One block in a silent link, between any two nodes, was enough to hold it.

**Fix.** `protocol/run/drain.py` gives up samples that have got no further for 30 s, or for `lost_after_s` if that is longer. That time counts only while a stager has room, for a feeder's samples,
or while trainers are at hand and none has a fresh sample, for a stager's. `status` names the nodes from the third second, and the ledger has the samples as `run_ended` or `link_lost`.

**Other options.** A limit on the time with no new version would cut short a long batch or a late trainer. One timer for feeders and stagers together does not work, since stagers keep a part of a batch until the feeders are done.
Closing a silent link early would lose blocks that a mended one still delivers.

**Wrong guesses.** The wait used up the 30 s after which training on is given up, so that no longer counts. And giving up a link's blocks at first passed for progress, which doubled the wait.

**Tried by a second tester.** Two drains lost samples with no cut. A block that took over 30 s to arrive was given up, so a stager now answers every 5 s while bytes come.
And so were the samples of trainers that were only applying updates slowly, which now count as usable unless a donor has left their stager unanswered.

**Cost.** A cut that outlasts the wait now costs those samples. The close comes up to a minute later than with no cut. `FeederReport` has one more field.

**Test.** `test_a_drain_says_whose_samples_are_out_of_reach_and_ends_without_them` in `tests/protocol/test_broken_links.py`.
