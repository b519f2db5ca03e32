# Bug 321: a frozen rank dropped its step and failed the audit

**How it showed.** A rank was stopped for a second inside a put of 3 ms. The step was dropped as `deadline`, and `headrace audit` failed the run for P1. The observer had been taught to ignore that complaint, and the documents' tests to allow those drops.

**Who found it.** Independent review and testing.

**Cause.** The stopwatch excused only waits for a core, and only for the audit: the deadline ran on the raw clock.

**Fix.** The deadline runs on the rank's own time, in Python, C and the ADIOS2 plugin, and freezes are excused. The kernel counts a stop as it counts a sleep. A watching thread or a handler for SIGCONT would intrude on the simulation, and the handler would miss a frozen cgroup.
To excuse all but processor time would hide a call that sleeps. So the stopwatch goes by what the call was doing. Where it only computes, time in which it neither ran, waited for a core nor took a major fault is a freeze, less the first 50 ms.
Code that could sleep says so with `may_sleep`, and is excused only its waits for a core.

**It came back.** An outside check (seed 38) stopped a rank for 7.5 s, 3 ms into a step's first put, and the audit failed the run. There a rank counts its neighbours in `/proc/net/unix`, which had been marked `may_sleep`.
That is most of a small put's time, and the kernel only computes in it. The mark is gone, in Python and C. The test has inotify send SIGSTOP as the file is opened.

**The rest.** A freeze in opening, closing or offering the ring still counted against the rank. Only the last of these was built.

| Option | Why, or why not |
|---|---|
| Take the mark off calls that should not block | The audit would excuse them if they ever did, and opening really can sleep. |
| Look for a SIGCONT | It gives no length, so a short stop would excuse a long sleep. It misses cgroups and paused machines. |
| Read the files on a thread, and nap meanwhile | The rank would wait for that thread's core, which nothing excuses. |
| **A witness:** a thread that naps while such code runs | A sleep stops one thread, and a freeze both, so it gives the length. The call never waits for it, and it ends within 10 ms. A put beside a feeder starts none. |

**Tried by a second tester.** With no feeder, the witness adds about 1 µs to a C put and 25 µs to a Python one, or 30 to 70 µs if it must be started. Forks and exit handlers did no harm. Two things did, both in Python, and `tests/producer/test_errands.py` has each:

- Its thread took signals, so SIGTERM killed a simulation that had blocked it just after a put. Every thread of a rank's now starts with all signals blocked, as in C.
- A close from a finalizer, with no feeder, waited for ever for its note's thread, which Python 3.11 starts then but never runs. That is older than the witness. The note is now written in the call.

**What is left.** A foreign argument's code and `madvise` may keep Python's interpreter as they sleep, which would stop the witness too. A freeze there is in doubt, and still counts against the rank.
So does one where no thread can be started. A witness that gets no core for over 50 ms while the call sleeps passes for frozen. A handler of the simulation's that sleeps inside a copy, or a minor fault that the kernel holds up for over 50 ms, passes for a freeze.

**Cost.** A rank that shares its core now copies for 400 ms of its own time, so under overload its raw block is longer. Three counts are read once a millisecond during a call, where one was read at its ends. `excused_ms` in the ring and the ledger now includes freezes.

**Test.** In `tests/producer/test_stopwatch.py`: `test_a_rank_that_is_frozen_in_a_put_drops_nothing_and_passes_the_audit`, `test_a_freeze_is_excused_and_a_sleep_is_not` and `test_a_call_that_sleeps_fails_the_audit`; for the witness, `test_a_freeze_is_excused_where_the_call_could_have_slept_too` and `test_a_freeze_does_not_excuse_the_sleep_that_it_falls_in`.
The observer requires a clean audit again, and the documents' examples must use every sample.
