# Bug 216: a busy trainer under `timeout` was taken for idle

**How it showed.** A script ran its trainer under `timeout`, and then copied the results. 23 s after the close the launcher killed the script, left the trainer running, and exited with 0.

**Who found it.** A tester from outside.

**Cause.** The reaper counted only a process group and its children, and the supervisor killed only the group. `timeout` makes a group of its own.

**Fix.** Both go by all of a command's descendants (`launch/process_tree.py`).

**Cost.** None. A process that has left its group, and whose parent has exited, still cannot be traced to its command; nor is it ended if the launcher is killed outright.

**Test.** `test_a_busy_trainer_in_a_group_of_its_own_is_waited_for` and `test_a_program_in_a_group_of_its_own_is_not_left_behind` in `tests/cli/test_last_exits.py`.
