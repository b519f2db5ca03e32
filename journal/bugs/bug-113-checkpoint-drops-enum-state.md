# Bug 113: a checkpoint left out an Enum, or a callable's state

**How it showed.** A scheduler kept its stage in an Enum. After a resume it was at its first stage again, and trained at a hundred times the rate, with no warning.

**Who found it.** Independent review and testing.

**Cause.** Enums and all callables were taken for code, which is neither saved nor digested.

**Fix.** An Enum is saved by name, and looked up among those that the reader has defined already. A callable with attributes, a closure that rebinds a variable, and a module with tensors that are not the model's are refused at the start.
What is still taken for code is compared after each update with what it was at the start, and a replacement is refused before it can be saved.
State that no `state_dict` shows, such as a list that a closure appends to, is found only if it changes the result of the constructor's trial.

**Cost.** The format has a new tag. An older checkpoint of a state with an Enum lacks it, and is refused when it is loaded; others are read as before. A callable object whose attributes never change is now refused too.

**Test.** The first four tests in `tests/trainer/test_whole_state.py`.

**Tried by a second tester.** Checkpoints of 19 arrangements of PyTorch's schedulers, made before the fix, load with the same digests. One with an Enum was refused as "changed on being loaded", which blamed the script. It now says what it is, and what to do.
