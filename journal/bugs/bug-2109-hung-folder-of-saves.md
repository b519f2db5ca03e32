# Bug 2109: a hung `carry_over_dir` kept a stager from starting

**How it showed.** Nothing was trained on, the stager's log was empty, and `status` said that no stager was running.

**Who found it.** Independent review and testing.

**Cause.** The stager checked who may replace that folder on its main thread, before it listened.

**Fix.** It waits 2 s for that check, and then says so and starts. The load has its own deadline, and names the disk. If the check later finds the folder unsafe, the stager ends.

**Elsewhere.** The launcher of an ensemble lists that folder too, and `prune` needs it. Both still wait.

**Cost.** None on a sound disk.

**Test.** `test_a_stager_starts_without_a_hung_folder_of_saves...`, in `tests/core/test_hung_folders.py`.
