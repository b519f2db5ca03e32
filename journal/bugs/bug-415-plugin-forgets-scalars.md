# Bug 415: the plugin forgot its scalars at each new file

**How it showed.** A program that wrote a parameter once, and opened a file for each step, handed over only its first step.

**Who found it.** A tester from outside.

**Cause.** Single values belonged to the engine, which ends at `Close`.

**Fix.** The process keeps each kind's, and a new engine begins with them.

**Cost.** None.

**Test.** `test_a_scalar_holds_in_the_next_file` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** A file that was closed without `EndStep`, and in which this rank had only scalars or nothing, was not counted as a step. The rank's later steps then had lower numbers than in BP5 and than its neighbours', and steps two apart were paired. `Close` now counts as BP5 does, so a file of parameters alone moves the numbers on by one. Seed 32 of `tests/plugin/test_against_bp5.py` shows it.
