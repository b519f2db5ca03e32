# Bug 352: a run whose launcher was killed before it noted the close counted as a success

**How it showed.** `headrace run` was paused, the run closed, and the launcher was killed. The simulation exited with 3 after it had closed its Producer. `overview` said that the run had succeeded.

**Who found it.** Independent review and testing suspected it, and the project's own developers reproduced it.

**Cause.** A launcher's record counted only for the close that it named, and this one had named none. So the run was judged as if it had been started by hand.

**Fix.** A launcher's keepers die with it. So an unfinished record answers for a new close, and the verdict is that the launch failed.
A keeper that is started by hand after the launcher's death notes that in the record, which then answers for no later close.

**Cost.** One more field in `exits.json`, which a keeper may now write as it starts.

**Test.** `tests/cli/test_unseen_close.py`.

**Tried by a second tester.** It held with one keeper and with three. After a paused launcher was killed, the verdict was that the launch failed, also while keepers ran for reading, and after them.
A later launch succeeded, and so did a run that went on by hand, whether the launcher had been killed before the close or after it.
