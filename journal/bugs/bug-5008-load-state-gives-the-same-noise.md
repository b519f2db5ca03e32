# After Accelerate's `load_state`, all trainers drew the same noise

**How it showed.** Independent review and testing. Two trainers that were seeded apart drew the same numbers in a resume.

**Cause.** Each trainer is Accelerate's process 0, so all loaded one file of random states.

**Fix.** A process that loads another's state is seeded from both that and its own. Only keeping its own would repeat the first job's noise, and a file for each trainer needs numbers that trainers lack.
`set_seed(device_specific=True)` had the same cause, and now sets each process apart.

**Test.** `tests/system/test_frameworks_among_others.py`.

**Left.** `seed + accelerator.process_index` is the same in every trainer before the loop. Having that sum differ too made a random number of `port + process_index`, so it was undone.
Refusing such a sum, by a subclass of `int`, was undone too. Independent testing showed that `torch.load` then refused a checkpoint that held the index, and YAML could not write it, while `manual_seed(index)` still passed.
