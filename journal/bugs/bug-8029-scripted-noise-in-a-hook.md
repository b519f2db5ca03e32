# Bug 8029: a step hook that drew in TorchScript failed the run

**How it showed.** Two trainers added noise to the gradient with a scripted function. The first update was refused as not reproducible, though it had worked at cc3b1b97.

**Who found it.** Independent testing of the fix of bug 5002.

**Cause.** Draws were redirected only inside calls that a function mode saw, and knew to draw. TorchScript and extensions make no such calls.

**Fix.** The rule is turned round. The redirection is on for the whole update, and is lifted for each call that is known not to draw. An extension's operator is entered with it still on.

**Options and wrong guesses.** Wrapping `ScriptFunction.__call__` would have left extensions out. Entering the mode in PyTorch's own way sets flags for the whole process, which another thread's `torch.compile` reads, so it is only pushed. The first try broke `jit.trace` inside a hook, since a dispatch mode is handed the tracer's constants as numbers; and a custom operator still drew from the process's generator, since a mode is off while an operator runs. Independent testing then found that quantized and sparse operators were sent to the dense kernel, and that some writes were not counted.

**Cost.** Each operation of a scripted function in a hook passes through Python. That was not measured.

**Test.** `test_an_update_draws_what_pytorch_would_from_that_seed` in `tests/trainer/test_draws.py`. No extension in C++ was tried.
