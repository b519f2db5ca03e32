# Bug 719: ranks under `mpirun` outlived the launcher

**How it showed.** After `headrace stop`, `headrace run --mpi` exited with 0 and the ranks ran on. So they did after the launcher got SIGKILL.

**Who found it.** Independent review and testing.

**Cause.** Open MPI gives each rank a process group of its own, and the launcher sent SIGKILL only to mpirun's.

**Fix.** Both halves came with [bug 216](bug-216-busy-wrapped-trainer-was-killed.md). Its first fix had the supervisor kill a command's descendants, which cured the stop. Its second has the guard do so too, which cures the SIGKILL.
Ranks that mpirun has started on other machines are beyond the launcher's reach, and are left to mpirun's daemons.

**Cost.** None of its own.

**Test.** The two cases with mpirun of `test_no_wrapper_lets_a_program_outlive_its_launcher` in `tests/cli/test_last_exits.py`.
