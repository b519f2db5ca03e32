# Bug 5001: the trial overwrote a pretrained encoder

**How it showed.** An encoder was in the optimizer and not in the `state_dict`. Once the `Trainer` was made, all its weights were the trial's pattern, on every trainer alike.

**Who found it.** Independent review and testing.

**Cause.** The trial filled every optimized weight, and undid that through the `state_dict`.

**Fix.** That of [bug 1004](bug-1004-weights-outside-the-state-dict.md). The trial also left its mark in two other places, which are now put back: a tensor of the optimizer's state that the script shares, and a cache or a plain attribute of the model that a scheduler sets.

**Cost.** While the trial runs, the host has a copy of the buffers with `persistent=False`, and the optimizer's first tensors stay alive.

**Test.** `tests/trainer/test_contents.py`: `build` compares every value around the trial, and the last test has the other two places.
