# Bug 5002: a Loader's transforms got the same random numbers twice

**How it showed.** A transform drew noise for each sample, on a prefetching thread. Many samples got another's noise, bit for bit, also across trainers.

**Who found it.** Independent review and testing.

**Cause.** Each update seeded the process's generator and then wound it back, under any thread that was drawing. So did the trial, and an evaluation did it to Python's and NumPy's too.

**Fix.** An update no longer touches that generator. `optimizer/draws.py` sends what hooks, a scheduler or a foreign optimizer draw to a generator of the replica's, through a dispatch mode, which PyTorch keeps for each thread.
The numbers are those of before. `torch.manual_seed` and `fork_rng` inside a hook reach that generator too. Waiting for the Loader's threads, as was already done with hooks, would have left a script's own threads out.
At first the whole step ran under that mode. A second tester found that `_foreach_` steps then raised no `_version`, `torch.cond` raised, and `svdvals` gave other bits. Now only calls that may draw do. That missed TorchScript: see [bug 8029](bug-8029-scripted-noise-in-a-hook.md).

An evaluation cannot be treated so: Python and NumPy have no such mode, and a compiled model would run uncompiled. It waits for the Loader's transforms, and puts the states back only if no other thread has used processor time meanwhile.
If one has, a generator goes on if drawing alone leads from its old state to its new, and otherwise gets a seed that follows from the old state.
The first fix looked only for a new seed of PyTorch's. Review showed that `np.random.seed(0)` in `evaluate`, beside a logger's thread, then gave every trainer the same noise.
Asking only whether another thread exists would have ended the putting back for every script with a progress bar.

**Cost.** With hooks or a foreign optimizer, each of a step's operations passes through Python once more. That was not measured. After over five million draws during one evaluation, a generator is taken for seeded.

**Test.** `tests/trainer/test_draws.py`, and `tests/team/test_scripts_own.py` for a team.
