# Bug 2051: after a change of leader, a resumed run threw a held ring away and never ended

**How it showed.** In a second job, a rank closed before its feeder began, and the leader was then killed. None of its 160 samples was trained on, and the run waited for its ending.

**Who found it.** Independent testing.

**Cause.** A feeder takes a ring or an ending that no feeder has seen only if it is younger than the resume. Each leader counted that age from its own election.

**Fix.** The log's state keeps the time of day of the resume, and a new leader counts from there.

**Options and wrong guesses.** Leaders could add up their own terms and need no common clock. But that leaves out the time between them, and a rank that closed just after the resume would still be lost.

**Cost.** It relies on the keepers' times of day, as a stop's deadline does. If a new leader's is ahead by some seconds, an unread ending from so long before the resume passes for a new one. If it is behind, the bug shows for a rank that closed so soon after it.

**Test.** `tests/keeper/test_admission.py`.
