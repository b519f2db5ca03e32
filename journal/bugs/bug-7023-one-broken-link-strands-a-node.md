# Bug 7023: one broken link stranded a node, and the run never closed

**How it showed.** With the link between two of six stagers cut, one trainer stayed at version 65 of 333, and the drain waited for its samples for ever.

**Who found it.** Independent review and testing.

**Cause.** The leader named the first able member of the row as donor every time, and never heard that a fetch had failed. A stager that was left out of rounds was also left out of handovers.

**Fix.** A status lists the donors that have left its stager unanswered, for updates and snapshots alike. The leader names those last, the earliest first. If only they have the update, the trainer takes a snapshot from another, or the checkpoint.
In a drain, those that are left out hand their samples over, and what can go nowhere is [given up](bug-7024-cut-off-feeder-hangs-the-end.md).

The same mistake was in five more choices.

| Choice | Now |
|---|---|
| The consumers of a handover were always the four emptiest, by id. | Equally empty ones take turns. |
| The shuffle filled a silent link's whole window: 1,280 samples of 9,088. | A link that has not answered for 0.5 s is sent no more. |
| A new or expelled stager that could not call the leader never joined. | A standby passes its request on, and the answer back. |
| Event batches went by the relay that was heard first, even if the leader could not hear that one. A close took 63 s. | A way whose batches had to be sent again is avoided. |
| A joiner drew the keeper for a checkpoint at random. | They are asked in turn. |

The fourth was found by 48 random stories of one to three cuts, some one-way, among two to eight nodes. All of them closed.

**Wrong guesses.** Telling the leader was not enough: a joiner asks the same donor again before the leader has heard, and the leader kept it with whoever it was asking. It now leaves such a donor as soon as another is named.
A list of the last 16 failures would go round in a circle behind a larger cut, so it is bounded only by the members.

**What is left.** The sum itself is not routed round a cut, so one end of the link keeps up but seldom contributes. Each donor that is out of reach costs up to 5 s to find out.
With three cuts at once, a node was lost that only a mate which was no relay could reach.

**Cost.** `Status` and `StagerJoin` have three more fields. A node that has caught up is taken back, so while the cut lasts an attempt stalls every few seconds.

**Test.** `tests/protocol/test_broken_links.py`.
