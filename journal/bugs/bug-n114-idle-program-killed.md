# Bug N114: a program that was only waiting was killed after the close

**How it showed.** A trainer slept for 28 s after its loop, as it would for a slow file system, and was killed before it wrote its results. The launcher exited with 0.

**Who found it.** The project's own documents.

**Cause.** Using under 5% of a core for 20 s was taken for having missed the close.

**Fix.** A program that took part is waited for, and after 20 s the launcher names it and its processes. Idleness now ends only what cannot be at work: a frozen process, a daemon whose command has exited, and a rank whose peers a stop has ended.

**Not chosen.** To kill an idle trainer that is still in its loop, and fail. One that has left by `break` and never closed looks the same.

**Cost.** A program that hangs after the close holds its launcher until it is killed, or until the job's time is up.

**Test.** `test_after_the_close_an_idle_rank_is_waited_for_unless_it_is_frozen` in `tests/cli/test_verbs.py`. It replaces a test that asserted the kill.
