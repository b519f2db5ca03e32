# After Accelerate's `load_state`, all trainers drew the same noise

**How it showed.** Independent review and testing. Two trainers that were seeded apart drew the same numbers in a resume.

**Cause.** Each trainer is Accelerate's process 0, so all loaded one file of random states.

**Fix.** A process that loads another's state is seeded from both that and its own. Only keeping its own would repeat the first job's noise, and a file for each trainer needs numbers that trainers lack.
`set_seed(device_specific=True)` had the same cause, and now sets each process apart.

**Test.** `tests/system/test_frameworks_among_others.py`.

**Left.** `seed + accelerator.process_index` is the same in every trainer before the loop. Having that sum differ too made a random number of `port + process_index`, so it was undone.
Refusing such a sum, by a subclass of `int`, was undone too. Independent testing showed that `torch.load` then refused a checkpoint that held the index, and YAML could not write it, while `manual_seed(index)` still passed.

**Before the loop it is now refused.** No number serves before the loop: a seed needs it to differ, and `if process_index == 0` around set-up needs it to be 0 in all, since any trainer's weights may become the first.
So a script that reads it there is refused, at its start.
The cost is that a script which only prints it must change. Accelerate's own `state.process_index` is still 0, and `local_process_index` repeats from node to node, as it does alone.
Test: `test_the_process_index_is_refused_while_it_is_the_same_in_every_trainer`.

**Still left.** In the loop all but the main trainer have 1. Giving each a number from its id was undone: independent testing showed that scripts count on a small one, as in `tqdm(position=...)`.

**Closed.** `process_index` is refused everywhere, and `accelerator.state`'s too: see [the frameworks' entry](../frameworks-told.md).
