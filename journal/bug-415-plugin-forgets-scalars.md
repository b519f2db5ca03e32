# Bug 415: the plugin forgot its scalars at each new file

**How it showed.** A program that wrote a parameter once, and opened a file for each step, handed over only its first step.

**Who found it.** A tester from outside.

**Cause.** Single values belonged to the engine, which ends at `Close`.

**Fix.** The process keeps each kind's, and a new engine begins with them.

**Cost.** None.

**Test.** `test_a_scalar_holds_in_the_next_file` in `tests/plugin/test_calls.py`.
