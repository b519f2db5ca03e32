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

## What a trace holds

`headrace trace RUN_DIR --rounds 5 -o trace.json` records a few rounds of a live run. Open the file at
ui.perfetto.dev. The command works on any machine that has `run.toml` and the secret: it asks the leader, and the timelines come
back over the control links. If rounds stall, it stops after `--longest-s`, 60 by default. Each process keeps at most 20,000 events, and only while a trace is being recorded.

| Process | Phases | Work and events |
|---|---|---|
| trainer | waiting for a batch; forward, until the first autograd hook; backward; step; waiting for the verdict; after the verdict | each hook's write, the rest of the gradient, the check of `.grad`, the check of the digest, the optimizer, the digest after it, saving and loading a snapshot |
| stager | | from the first to the last slice of each stage, as queued and as received; each sum; sealing; holding its share and the whole result; delivery |
| leader | those of [the round](../docs/protocol.md); `DECIDING` is the swap in etcd | each plan, and why it was replaced or dropped |

A model under 512 kB has no hooks, so its backward pass counts as forward. With a GPU these are the host's times, not the kernels'.

The command also prints the critical path: the median time from the last contributor's entry into `step` to each later point,
up to the next `Begin`, for the first and the last process to get there. `python -m benchmarks step` and `goodput` do the same with `--trace`.

Clocks are aligned as in NTP, from the quickest assignment and the quickest status between the leader and each stager. The error is at most
half of that round trip, and the summary states it. On one machine there is none.
