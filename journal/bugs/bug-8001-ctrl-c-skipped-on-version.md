# Bug 8001: a Ctrl-C skipped on_version

**How it showed.** A script caught `KeyboardInterrupt` and went on. Its `on_version` then saw an update by two.

**Who found it.** Independent review and testing.

**Cause.** Signals are held during an update, and their handlers ran just before `on_version` was called.

**Fix.** If a handler raises there, `on_version` is still called, and the exception then goes on. Holding signals through the call would have made a long `on_version` deaf to them.

**Cost.** Such an exception reaches the loop one `on_version` later.

**Test.** `test_a_ctrl_c_in_an_update_does_not_skip_its_on_version` in `tests/system/test_leaving.py`.
