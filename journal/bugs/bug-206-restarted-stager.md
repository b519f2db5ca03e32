# Bug 206: a stager's restart undid a trainer that was in a long step

**How it showed.** The stager was restarted while its trainer was in a step of 4 s. In a drain, or with a newcomer waiting, the run went back to its last commit after one second.

**Who found it.** Independent review and testing.

**Cause.** A trainer attaches again only at its next call. The new stager had no trainer with a version, and was taken to speak for its whole node.

**Fix.** Now it can. Each trainer holds an abstract socket, its *seat*, which the kernel frees when it dies (`transport/presence.py`). A stager counts the seats, and reports those without a session as absent
([bug 203](bug-203-newcomer-undoes-a-busy-trainer.md)). A forked child closes its copies of the seat and of the link, so a worker that outlives a trainer keeps nobody waiting.

A longer timer was the other choice. It would have delayed every recovery from a node's real crash, and still have been too short for some validation.

**Cost.** One more socket in each trainer. A stager makes 256 local `connect` calls when it starts or loses a trainer, and ten times a second while one is unattached.

**Test.** `tests/cli/test_busy_trainers.py`, `tests/transport/test_presence.py`, and the stories of restarted stagers in `tests/protocol/test_busy_trainer.py`.
