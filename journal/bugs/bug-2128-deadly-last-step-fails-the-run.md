# Bug 2128: one deadly put in the drain failed the run

**Who found it.** Independent review and testing.

**How it showed.** The launcher gave the trainer up at its fourth death in the drain. The run exited with 2, and 16 versions were undone.

**Cause.** A verdict on a put takes five deaths. The supervisor and both launchers each counted to four, whatever had been achieved in between.

**Fix.** One count, in `launch/drain_failures.py`, serves all three. A start is no strike if the run has used or dropped a sample since the last failure. A new version counts too, but for ten starts in a row at most, since versions can be made of replays for ever. A start that never reached a stager always counts.

**Cost.** A trainer's death in the drain asks the leader for its status, which can hold up that node's supervisor for 1 s. A hopeless trainer has up to 15 starts in place of 4.

**Test.** `tests/cli/test_drain_failures.py`.
