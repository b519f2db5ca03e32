# Bug 780: C, Fortran and the plugin refused a `run.toml` with a byte order mark

**How it showed.** The roles read the file and started. Each compiled rank said "Correct line 1", of a line that looks right, and handed over nothing.

**Who found it.** A tester who did not write the code.

**Cause.** The C library has its own reader, and only Python's had been taught the mark.

**Fix.** It skips the mark too.

**Test.** `tests/clients/test_settings.py`.
