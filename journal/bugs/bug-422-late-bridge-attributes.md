# Bug 422: a restarted or late bridge sent samples with no attributes

**How it showed.** A plain ADIOS2 writer defined `unitSI` once. After its bridge was restarted, every sample had `{}`, and a loop with `.get("unitSI", 1)` trained on wrong values.

**Who found it.** A tester from outside.

**Cause.** SST sends attributes only with a step that defines or changes one. The bridge took those of its own first step for all there are.

**Fix.** A bridge that has followed a stream from its first step notes the attributes in the run directory, under the stream's id, and its successor inherits them (`bridge/remembered.py`).
One that joins later with no note marks its samples. They are still trained on, but asking for an attribute that was not heard raises an error that names the fix (`trainer/loop/attributes.py`).
To refuse such a bridge would also have refused every stream that has no attributes, and every loop that reads none.

**Tried first.** To get them from the writer. With `UseOneTimeAttributes` off, or a `ReserveQueueLimit`, a late reader still got none. `FirstTimestepPrecious` sends the first step again, with its arrays, to each restarted bridge.
`MarshalMethod=BP` sends them in every step, but [cannot carry all streams](../bridge.md#sharing). And all of those are the writer's to set.

**Cost.** A small file for each bridge, written when a unit or the set of names changes. A bridge reads all of a plain stream's attributes in each step. A late bridge's samples share no batch with those of one that was in time.

**Test.** `tests/bridge/test_attributes.py`.

**Tried by a second tester.** A writer that sends old steps again would put their attributes over the note's: see [bug 426](bug-426-restarted-bridge-repeats-steps.md).

## A unit that changes while no bridge is there

It arrived with its old value. The successor hears the same bytes whether or not it changed, so only the user can know.

**Fix.** A bridge leaves out each attribute about units or the grid that it has only from before it joined, and marks its samples as a late bridge does. `fixed_units = true` in its file vouches for them.
That also covers a step that is sent again, and the first step of a writer with `FirstTimestepPrecious`, which may be of any age. The bridge learns that setting from SST's verbose output.

**Cost.** Availability: without `fixed_units`, a loop that reads a unit of a plain ADIOS2 stream raises after a bridge's restart, and from the start with `FirstTimestepPrecious`. Samples from before and after the restart share no batch.
openPMD sends its attributes in every step, and is not affected.

**Test.** `test_a_restarted_bridge_gives_no_unit_that_may_have_changed_in_between` and the next in `tests/bridge/test_attributes.py`. The tests of inheriting now set `fixed_units`.

**Tried by a second tester, again.** It held for a C++ writer whose unit changed in a discarded step: the bridge heard of that and refused to go on, as with no gap. In the runs of [bug 426](bug-426-restarted-bridge-repeats-steps.md) each sample said that attributes were missed.
