# Bug 5010 (N16): a short pause of the sound trainer let a wrong step be committed

**How it showed.** Of two trainers, one added 1,000 to a bias at one version, and did so again when it repeated the step. The other was paused for a second. It was then reloaded with the wrong weights, and those were committed.

**Who found it.** Independent review and testing.

**Cause.** One replica's repeat put a digest on record, and whoever got another afterwards was outvoted, though it was one node against one.

**Fix.** A late replica that gets another digest repeats its step, goes back to its copy, and disputes the version (`protocol/round/disputes.py`). Unless a second node has reached the record too, the copy is committed and the rest undone. A commit that rests on one node's word waits up to 5 s for a peer that is on its way.

**What is left.** The wrong step is still committed if every peer stays away until 5 s after the next checkpoint is stored, or comes back by a snapshot. That is usual when a whole node pauses and the model is large: with a log of 8 updates, a pause of 1 s was enough. So the bug stays open. A node that loads the wrong state meanwhile counts as a second. Followers may be given the wrong weights before they are undone. With one node there is no second opinion at all. A longer wait would narrow the first of these, but a peer that validates for minutes would then hold up every commit for as long.

**Options and wrong guesses.** The plain rule, that the vote waits for any live peer, makes every pause of one node of two a pause of the run, against the promise about stragglers. A dispute on one computation would let a passing accident in the late trainer undo sound training. The update that it repeats may have left every log by then, so its stager keeps that until the result is checked. The commit's wait first went by the members' latest statuses, and an independent test showed that a restart of the sound node's stager ended it at once. It now goes by node, and a new leader expects every node until it hears otherwise. A story then found that a dissenter was not awaited between its repeat and its going back.

**Cost.** With only one node in step, a commit can come 5 s late. A late trainer whose own two results differ now raises, where it was reloaded with a warning. One node against one is a split here, however many trainers each has.

**Test.** `tests/protocol/test_disputes.py` and `tests/model/Dispute.tla`.

**A regression, found by a second tester.** With two sound trainers on one node and a faulty one on the other, the loser of the vote disputed it and won: three restores, and then both sound trainers were dismissed.
Disputes counted nodes alone. Between the run's only two nodes, a digest is now beyond dispute if it had more ballots than the other node has trainers.
The first try compared the two nodes' trainers, paused ones too. A third reader showed that one faulty trainer then outvoted two sound ones, and its step was committed. `Dispute.tla` has no count of a node's replicas, and is unchanged.

**A second attempt, which was not kept.** A peer can check a step only with every update since its own version. So the run must keep updates without bound, or stand still, or undo all that was made during each long pause.
We tried standing still: no round is planned, for up to 5 s, if its update would push one out of the log that a live peer still needs. With a log of 8 updates, the run then made no more than the log holds during a pause of 4 s, in both of two tries.
The script cannot tell then, so it was not shown that the wrong step is undone. A large model's log has two updates, so every pause of one node of two would be a pause of the run.
A longer pause, or a death, would still let the wrong step through.

**A third attempt, for a peer whose gradients are slow.** [Bug 8007's fix](bug-8007-slow-one-of-two.md) let the quicker of two run ahead, so a much slower peer came back by a snapshot after every gradient, and checked nothing.
Its stager now says when it is *swamped*: it has all the updates that may wait for it, in the middle of a gradient that has taken under twice its usual time. That was at first its last gradient's, and a tester's second pause then stopped the run for 12 s. No round is planned while that leaves one node that is not.
Unlike the second attempt, this waits for no pause. The cost: the quicker makes at most a backlog of updates, 16 or more if there is memory, for each gradient of the slower.
The first rule wanted all of a node's replicas swamped, and two slow ones then took turns at loading snapshots. Test: `test_a_much_slower_peer_computes_every_step_though_the_log_is_short`, which saw 10 to 36 snapshots in 20 s before.

The pause stays, and so does a peer that is slow at applying updates, or a gradient that takes over twice the usual. To confirm a digest only by a node that computed it is what `disputes.py` does already.
The trouble is what to do with a step that nobody can confirm any longer: to commit it, to undo all since, or never to have gone on. Only updates that are kept on a disk would avoid all three, and then only for a peer that lives.

**Ended** by waiting for the second node: see [the entry](../unchecked-steps.md).
