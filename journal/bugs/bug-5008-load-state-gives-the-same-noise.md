# After Accelerate's `load_state`, all trainers drew the same noise

**How it showed.** Independent review and testing. Two trainers that were seeded apart drew the same numbers in a resume.

**Cause.** Each trainer is Accelerate's process 0, so all loaded one file of random states.

**Fix.** A process that loads another's state is seeded from both that and its own. Only keeping its own would repeat the first job's noise, and a file for each trainer needs numbers that trainers lack.
`set_seed(device_specific=True)` had the same cause, and now sets each process apart.

**Test.** `tests/system/test_frameworks_among_others.py`.

**Its rest.** `seed + accelerator.process_index` was the same in every trainer before the loop. Having that sum differ too made a random number of `port + process_index`, so it was undone.
Such a sum is now refused, with the call that works. A script that makes a plain `int` of the index first, or passes it alone as a seed, cannot be seen.
