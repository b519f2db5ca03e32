# Bug N18: state that first changes after the trial was in no checkpoint

**How it showed.** A schedule that sets a flag in a closure at its tenth step passed the trial's three, and a resume would have lacked the flag.

**Who found it.** The project's own documents.

**Cause.** State was known only by what the trial's steps did to it.

**Fix.** In part. A closure's or global variable that one function of the step reads and assigns to is refused at the start, unless it is always assigned first, or the trial fills it, or a `state_dict` reads it. A late count in a dictionary or an attribute is refused when an update is repeated: see [N19](bug-n19-a-count-moved-twice.md).

**What is left.** State in a file or in native code. And a late flag in a dictionary or an attribute, or a late count there in a run that repeats no update. Refusing any number that first changes late would end sound runs in their middle, for a value that is only worked out anew or logged.

**Cost.** A flag with which a step warns only once is refused too.

**Test.** `test_a_closures_variable_that_first_changes_late...` in `tests/trainer/test_foreign_parts.py`.

**Tried, and not taken: watching for files.** An audit hook noted each file that the script's own code opened for writing during the trial. Of four optimizers, all of which pass today,
it caught one that opens its counter at each step, missed one that keeps the file open and one that asks the C library, and refused a sound one that appends to a log.
A log and a counter make the same calls, so that trades one rare case for refusing sound scripts. For native code no check at the start can exist: an optimizer whose hidden count
first acts at step K gives the same objects and the same bits as a sound one in every trial of fewer steps, and K may be any number.

**Now a stated contract:** see [the argument](../undetectable-scripts.md).
