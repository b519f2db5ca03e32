# Bug 426: a restarted bridge put steps again

**How it showed.** With `FirstTimestepPrecious`, the first step was trained on as fresh once more after each restart of a bridge. A writer with a `ReserveQueueLimit` sends its whole reserve again.

**Who found it.** Independent review and testing.

**Cause.** A bridge put whatever SST sent, and knew nothing of the one before.

**Fix.** Before a step's puts, a bridge notes its number in the run directory, under the stream's id (`bridge/progress.py`). Its successor passes over the steps up to there, and their attributes do not replace newer ones.
A step that was noted and never put is reported as skipped. The id now covers when the contact file was written, so that a new writer at the same port and address is not taken for the old.

**Cost.** One write of about 90 bytes for each bridge and step, after the writer has been let go.

**Test.** `test_a_restarted_bridge_does_not_put_again_what_its_writer_sends_again` in `tests/bridge/test_skips.py`, and the last in `tests/bridge/test_attributes.py`.

## When the bridge's node is lost

The note was not synced, and a successor on another node may have another run directory. So steps could still come twice.

**Fix.** The note lies beside the contact file, which every bridge must see, under the run's id and the rank. It is synced before the step's puts. A name there that is a link or another user's is not used.
Where the note cannot be written, it goes to the run directory as before, and then outlasts the node only if that directory does.

**Cost.** One `fdatasync` for each bridge and step, after the writer has been let go. A bridge that never sees its stream close leaves the file behind.

**Test.** The same, which now deletes the first bridge's files from the run directory, and the next one.

**Tried by a second tester.** A C++ writer made 500 steps, with `FirstTimestepPrecious`, with a `ReserveQueueLimit` and with neither. In each run its bridge was paused at random and killed four times.
No step was trained on twice, and no note was left. A second node was not tried.
