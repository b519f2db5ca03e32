# Bug 4106: a call of `forget` was lost with its feeder (N195)

**How it showed.** The feeder was dead, and the rank called `forget` and exited. The bad steps were replayed on, with no sign in `status`.

**Who found it.** The project's own documents, as N195; independent testing showed that one dead feeder is enough.

**Cause.** The call was only an entry in the ring.

**Fix.** A rank notes its unfiled calls in `logs/`, whenever it finds no feeder and at its close (`ring/lost_calls.py`, `lost_calls.c`). The node's next feeder reports them, the next leader takes them, and readers count them meanwhile.

**Test.** `tests/producer/test_lost_calls.py`, in Python and C, and `test_a_call_that_no_feeder_took_holds_for_readers_for_an_attached_run_and_in_the_next_job`.

**Cost.** Such a call waits up to 40 ms for its note. The notes stay [until they are filed](bug-notes-of-calls-pile-up.md), up to 1 MiB a node.

**Left.** If a rank and its feeder are both killed before the call is filed, there is no note. `status` then shows the steps as unsure if any other rank's call came, and otherwise does not list them. To note every call would make each of 32,768 ranks write to the shared disk at each rejected step.

**What the first fix broke.** A note counted as a command, and so made a call sure that another rank had never made. And if a leader took a note before the ring's entry came, the entry was no news, and no rank was awaited.
A note now speaks only for its own ranks, and its entry is still counted (`test_a_note_of_a_call_speaks_only_for_its_rank`, `test_a_call_is_counted_though_its_note_came_first`).
