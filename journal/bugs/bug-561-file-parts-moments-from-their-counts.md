# Bug 561: a retrain from `export --optimizer` took the moments without their counts

**How it showed.** With `schedulefree.AdamWScheduleFree` the weights were 0.027 off plain PyTorch's after 12 steps, and nothing was said. Muon with AdamW in one object, and a Lookahead, ended in `KeyError: 'state'`.

**Who found it.** A tester who did not write the code.

**Cause.** Only the entry `state` was taken from the file. Wrappers have none, and a schedule-free optimizer keeps its count of steps in its groups.

**Fix.** All but the groups is taken, at any depth. For an optimizer that is not PyTorch's own, groups that differ in more than the rate, momentum, betas and decay are refused, as a file does not say which values are settings.
A checkpoint does, so `--from VERSION` works. Going by the constructor's arguments was rejected: one that is renamed would silently get the file's value.

**Test.** `tests/trainer/test_sources.py`.
