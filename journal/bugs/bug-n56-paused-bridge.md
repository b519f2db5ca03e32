# Bug N56: a paused bridge blocks the simulation

**Who found it.** The project's own documents. [Bug 743](bug-743-paused-bridge.md) has how it shows, and the cause.

**Not fixed.** Now that [the gate](../gate.md) runs in the writer, it could have the kernel cut a bridge that takes nothing. That was tried, with `TCP_USER_TIMEOUT` on the writer's connections.
The writer made 64 MB every 0.4 s, and its bridge was paused five times for 2 s, in one run each:

| | The writer's longest step | The bridge |
|---|---|---|
| As it is | 1,652 ms | Finished |
| Cut after 300 ms | 504 ms | Failed, with the rest of the stream unread |

So even that limit misses 500 ms, and it ends the training at the first such pause, or after two lost packets. A bridge would have to join again, where a pause blocks the writer as before.
Nor does it bound the other two waits, at the join and at the close. There the writer has nothing on its way, and SST has no heartbeat by which to tell a paused reader from one that is still putting a step.

A whole fix must take each step off the writer inside its own process, which is [the plugin](../adios2-plugin.md). For a writer with no gate there is none: only the reader's word or its end releases it, and a paused node gives neither.

**Test.** Only the known issue's.

**Checked by a second reader.** The argument holds for a writer with no gate, but behind the gate it shows only that one fix failed: the gate could also queue SST's writes on a thread of its own, which might end the wait in mid-stream without cutting the bridge, though not those at the join and the close, and that was not tried.
