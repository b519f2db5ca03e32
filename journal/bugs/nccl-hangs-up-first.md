# The gate turned NCCL's own calls away

**How it showed.** On one H200, a team of one under DDP never joined and logged nothing. In a team of two, NCCL said that its connections on loopback were refused. FSDP in a team of one trained.

**Cause.** There were two, one after the other.

1. While it starts, NCCL calls, sends a message and hangs up, without waiting to be accepted. [The gate](../gate.md) asks the kernel whose the caller's socket is, and the kernel keeps no owner for a closed one. So a teammate passed for a stranger whenever it won that race. Gloo keeps its connections open, and never showed this.
2. In a stranger's place the gate gave one end of a closed Unix socket. NCCL sets `TCP_NODELAY` on whatever it accepts, and takes the error as fatal. Its meeting point then closed its port, with a warning that is not shown by default. A lone rank waited for its answer for ever, and a second rank was refused.

By the second alone, any stranger's call during a team's start would have hung it.

**How it was found.** By reading `bootstrap.cc` and `socket.cc` of NCCL 2.28.9 against the gate's rules. "Refused" had looked like the gate's own doing, but the gate never refuses a connection: only a closed port does.
NCCL's meeting point needs no GPU, so the real library was then run on a CPU, and held still while a caller sent and hung up:

| | Before | Now |
|---|---|---|
| One caller, of the same user | `setsockopt TCP NODELAY failed`; no answer; the port then refuses | Answered |
| Another user's call first | The same | The stranger is dropped, and the caller is answered |

**Options.**

| | |
|---|---|
| Let in a caller that has closed | Anybody could send NCCL a message and hang up |
| Make the caller wait until it is accepted | Ranks send to each other before they accept, so they would wait for each other |
| Have the closed socket linger (`TCP_LINGER2`) | Most kernels name no owner for a socket that no process holds |
| Send a token first | A team under `team_mesh` shares no key, and the gate would have to read from calls that must not block |
| **Keep a second descriptor of the caller's socket until the other end has closed too** | NCCL calls `shutdown` before `close`, so neither end sees a difference |

**Fix.** The last, in `_gate_holding.c`. What stands in for a stranger is now a TCP socket that is at its end.

**What is left.** A message is still lost if its sender's process ends before it is accepted. NCCL's threads that accept go on accepting until a real caller comes, so a stranger can hold one up, as without the gate.

**Test.** `tests/team/test_nccl_sockets.py` makes NCCL's calls from a library of that name, with no GPU.
