# Tracing a live run

**The problem.** A round passes through every trainer, every stager and the leader. No one process's profile shows what it waits for.

**The choice.** The leader sets a field in its assignments, each process records while that is set, and the timelines come back up the control tree.
[watching.md](../docs/watching.md#tracing-rounds) says what is recorded. These were weighed, and not built:

| Option | Why not |
|---|---|
| A file from each process | It needs a shared file system, and the run must be started with it switched on. |
| Always recording, into a ring | It could show a pause after the fact, but every round would pay for it. |
| The client dialling each stager | It needs a route to every node, and a socket for each. |
| Aligning by the time of day | Its error is unknown. Assignments and statuses already cross in both directions, which bounds the error at no cost. |

The replica's calls are timed by a wrapper (`trainer/loop/tracing.py`), so the trainer's protocol has no tracing in it.

While nothing is recorded, a mark costs 0.06 microseconds, a span 0.16 and a call through the wrapper 0.4. While recording, a span costs 1.3.
No whole run was timed with and without. The alignment of different clocks has been tested only with made-up timelines.
