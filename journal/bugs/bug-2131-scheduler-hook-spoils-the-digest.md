# 2131: a write in `lr_scheduler_step` puts a false digest on record

**Found** by independent testing. A module shrank a layer through `.data` at each warm restart. The trainer then called its own memory faulty, and 50 versions were lost.

**Cause.** The digest after a native step reuses that step's hashes if the scheduler is stock, which went by the module of its class. Lightning's adapter is Headrace's class, but calls the script. `LambdaLR` is PyTorch's, and does so too.

**Fix.** `Scheduling.runs_script` decides it, and in doubt says yes: for any class or function that is not PyTorch's, and for an overridden `lr_scheduler_step`.

**Cost.** With `LambdaLR` or `ProgressLR`, the digest reads the weights once more in each version. That was not timed.

**Test.** `tests/trainer/test_sweep.py`.
