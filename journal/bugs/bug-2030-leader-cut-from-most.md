# Bug 2030: a leader that was cut from most nodes had their samples thrown away

**How it showed.** The leader was cut from four nodes of six, which reached both other keepers. It stayed, declared them lost, and the run went on with a third of its trainers.

**Who found it.** Independent review and testing.

**Cause.** A standby heeded the stagers that called it only if the leader heard no trainer at all.

**Fix.** The leader says how many nodes with trainers it hears. A standby takes over if more than that keep calling it (`protocol/log/callers.py`). Only nodes whose trainers hold a version count, so that a firewall at the start is no reason.

**What is left.** Whole rows that are cut from the leader alone, and are no more than half of the nodes, are still declared lost. So are most, if `lost_after_s` is shorter than the 2 s that a takeover needs.

**Options and wrong guesses.** A standby cannot tell whether it reaches the nodes that do not call it. Taking over for half or fewer could therefore lose the others' samples too. The first fix had a bug of its own, which independent testing found: a leader that was replaced took the lead back for a feeder that only it reached, every 3 s, and nothing was committed. For two minutes, a feeder is now no reason for a keeper that heard fewer nodes than the leader does.

**Cost.** If most nodes can call and none of the keepers can call them, each keeper takes over in vain once in two minutes.

**Test.** `tests/protocol/test_outnumbered_leader.py`.

## The second attempt

**Fix.** A row that has been all silent for 2 s, while a member calls by way of a standby, exchanges one member for a relay of a row that has two. The leader then reaches it through that one, and no sample moves.

**Other options.** Merely not to declare such a stager lost would leave its trainers idle and its samples stuck, for as long as the cut lasts. To let a relay serve a second row would change every message on that path.
Any answering member will not do as the loan: it may be its own row's only way, or have none.

**Cost.** One new layout, and rows that may stay mixed across racks. Above 64 stagers only rows that this leader has heard are helped, since all look silent to a new one. That was not tried at such a size.

**What is left.** Rows of one have nothing to lend, and a `lost_after_s` under about 3 s ends before the call has been passed on.

**Test.** `test_whole_rows_that_are_too_few_to_replace_it_are_reached_through_others`.

**Ended** by rows that join others: see [the entry](../unchecked-steps.md).
