# Bug 743: a paused bridge blocks the simulation

**How it showed.** A writer made two steps and closed while its bridge was paused, and came back only when the bridge did.

**Who found it.** The project's own developers (K18).

**Cause.** SST's writer waits with no timeout for a reader's reply as it joins, for a step that is on its way, and on closing for every queued step. No setting that was tried bounds those waits: see [the bridge](../bridge.md#blocking).

**Not fixed.** Only the reader's reply, or the end of its connection, releases the writer, and a paused process gives neither. A second process could cut the connection, but a paused node stops that one too.
Nor is cutting safe: a writer whose reader was paused as it joined, and then killed, went on waiting for good. The bound must be inside the writer, which is where [the plugin](../adios2-plugin.md) is.

**Cost.** None. **Test.** Only the known issue's.

It is now documented as a limit of SST, beside the first promise: none of our code runs in the writer.
