# Bug 6003: a team's ports let any user in

**How it showed.** Gloo's ports kept another user's connection. `torchrun`'s store, on every interface, answered that user.

**Who found it.** Independent review and testing. The project's own documents had it too (N47).

**Cause.** PyTorch asks a caller for nothing, and unpickles some of what it gets.

**Fix.** [The gate](../gate.md) hangs up on any caller whose socket is not this user's, on this node, before PyTorch has read a byte. `team_mesh` and a `Trainer` with a mesh put it in place.
`torchrun` opens its port before any code of ours runs, so the launchers start it behind the gate, and a team under any other `torchrun` is refused.
The team's own listener now also closes a stranger's call as [bug 604](bug-604-lingering-descriptors.md) requires.

**Cost.** One question to the kernel for each connection. Teams need a compiler at installation.

**A process group that the script starts itself** was open until it called `team_mesh` or made its `Trainer`. The launchers now start every team behind the gate.

**What is left.** Such a group, in a team that is started by hand without `headrace guard`: no code of ours has run by then. NCCL's ports are guarded in the same way, which at first [kept NCCL itself out](nccl-hangs-up-first.md).

**Test.** `tests/hostile/test_all_that_is_held.py` and `tests/hostile/test_gate.py`.

**Closed.** Such a group is refused: see [the frameworks' entry](../frameworks-told.md).
