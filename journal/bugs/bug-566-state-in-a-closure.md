# Bug 566: an optimizer's state in a closure was not refused

**How it showed.** A Lookahead with its count saved and its slow weights in a closure was accepted, and after a resume pulled the model back to its untrained weights.

**Who found it.** A tester who did not write the code.

**Cause.** The trial looked only at attributes ([563](bug-563-unsaved-state-further-away.md)). A lone trainer's repeat would differ, but trainers that started together agree.

**Fix.** `trainer/optimizer/variables.py` follows the step's own code to its closures, globals, defaults and generators, and to the attributes that it names on classes, modules and other objects.
They are judged as attributes are. That covers a `step` put on one of PyTorch's optimizers, and a `LambdaLR`'s function.

Repeating a few of every trainer's later updates was not taken: it finds only state that acts at those very steps.
Nor was reading all that a closure holds. `lambda n: n / self.warmup` closes over the whole experiment, whose average of the model would then be refused, and whose data would be hashed.
So only names in the code are followed, and a list or an array that is far larger than the model is not read.

The first version read a dictionary whole. Of 51 scripts that a second tester wrote, 20 were then refused: a schedule that read `cfg["warmup"]` was refused for the best weights so far
in `cfg["best"]`, in the middle of the run, or for an array of dates. Now only the literal keys are followed, if the code uses no others. Eight are still refused, since nothing tells them
from state: five count or time the step's calls, and three hold a constant of a weight's shape that is zero or equal to that weight.

No check of this kind is complete. State in a file or in native code, and a number that first changes after the third step, show only when a repeat or a peer gets another result.

**Test.** `tests/trainer/test_foreign_parts.py`.
