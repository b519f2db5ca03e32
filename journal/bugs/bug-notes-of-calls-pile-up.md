# The notes of `out.forget` grew with ranks and starts

**How it showed.** A call just before a rank's close, or just after its opening, left a line in `logs/*.forgets` though nothing was wrong, and no line was ever removed. Each new leader works through all of them in one turn, and so does each reader.
The lines of one start of 32,768 ranks took 2.0 s of processor time, and those of three 4.3 s. With those of 20 starts written into a small run, a job of 21 steps took 91 s on crowded cores.

**Who found it.** Independent testing of the fix of [4106](bug-4106-call-is-lost-with-its-feeder.md), which brought it.

**Cause.** A call that is reported twice changes nothing, so nothing removed a note.

**Fix.** A feeder removes its node's file once it has filed every call in it, as it does the notes of endings. It looks after ranks have come or gone, so a solver that forgets at each rejected step costs the shared disk nothing.

**Test.** `test_notes_go_once_all_of_their_calls_are_filed`.

**Cost.** A feeder remembers its last 65,536 calls. A line that is appended between its reading the file and removing it is lost, which matters only if that feeder then dies before it has filed the call.

**Left.** If a whole job dies with its calls unfiled, the next leader still reads that job's notes in one turn, and a node's stay until it has a feeder again.
