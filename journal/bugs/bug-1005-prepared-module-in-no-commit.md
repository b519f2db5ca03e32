# Under Accelerate, a prepared module was in no commit

**How it showed.** Independent review and testing. With a `RunningNorm` prepared beside the network, a prediction of 300 was -0.01 after a resume.

**Cause.** Only the prepared modules that shared a parameter with the optimizer went to the `Trainer`.

**Fix.** Every prepared module with state of its own goes to it, and so does a registered one with only buffers. One that is prepared after the loop began is refused at the next step.
A registered module with weights stays the script's: it is usually an average that the script updates, which a replica would refuse.

**Cost.** Such a script now has another model, a `ModuleList`. The changelog says how to resume its earlier runs.

**Test.** `tests/system/test_frameworks_among_others.py`.
