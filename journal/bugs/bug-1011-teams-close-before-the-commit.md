# A team's `close()` returned before its commit

**How it showed.** Independent review and testing sent a team SIGTERM, whose handler closed and then died. `close()` returned at version 20, and 0 was committed.

**Cause.** A team's `close` was only a wish, for a later exchange, whenever it came in a handler, in `on_version` or `evaluate`, or while the others were in a pass. It returned all the same.

**Fix.** Teammates meet wherever the script's code hands over to the trainer: at a call, and after handlers, `on_version` and `evaluate`. A `close` is such a meeting, and all leave from inside it.
A teammate that is stuck in a collective cannot come, so a thread stands in for it: after 1 s if the counts of collectives show it, and else after 5 s. FSDP's gathered weights are spared, so the pass can go on afterwards.
That also commits the training when one teammate raises in a pass, or leaves one out, which used to lose it. See `trainer/team/lockstep.py`.

| Also considered | Why not |
|---|---|
| Raise where `close` cannot wait | The documents say that it works, and the error would itself lose the training |
| Save hands-off, as for a lone trainer's other thread | That waits for the loop before it moves the replica, and this loop is waiting for the close |

**What failed.** In one of 20 crowded runs, the trainer that had closed went on with its pass, and so woke its teammate before the stand-in had put FSDP's weights back. Now none returns until all have.

**Cost.** One more exchange on the team's own sockets in each `step`, and one after each `on_version` and `evaluate`. It was not timed.

**Test.** `tests/team/test_interruptions.py`.

**What the first fix broke,** as independent testing found. The stand-in took a long rollout for a stuck loop, and resharded under it. It now needs a teammate that waits at a meeting, and a loop that is inside PyTorch's distributed code or a backward pass.
