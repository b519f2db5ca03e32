# Bug 216: a busy trainer under `timeout` was taken for idle

**How it showed.** A script ran its trainer under `timeout`, and then copied the results. 23 s after the close the launcher killed the script, left the trainer running, and exited with 0.

**Who found it.** A tester from outside.

**Cause.** The reaper counted only a process group and its children, and the supervisor killed only the group. `timeout` makes a group of its own.

**Fix.** Both go by all of a command's descendants (`launch/process_tree.py`).

**Cost.** None.

**Test.** `test_a_busy_trainer_in_a_group_of_its_own_is_waited_for` and `test_a_program_in_a_group_of_its_own_is_not_left_behind` in `tests/cli/test_last_exits.py`.

**A process that detaches itself.** One that had left its group and lost its parent was in no command's tree. So a script that waited for it was killed as idle, and it outlived the launcher. A launcher that got SIGKILL
also left whatever ran under `timeout`, as its guard knew only the groups. Each command now has a variable in its environment, `HEADRACE_LAUNCH_...`, and a process that has inherited it is part of that command
for the reaper, the supervisor and the guard alike. Making the command a subreaper was not chosen: it would hand a simulation children that it never made, and end with the command.
What a command leaves running is killed if the command fails. After one that exits with 0, it is judged at the close as the command would be.

This costs a pass over `/proc` when a user's program fails, and each second after the close. An idle daemon that a program leaves holds the launcher for 23 s, and is then killed.
A process escapes only if it detaches itself and also clears its environment, changes its user or moves to another cgroup, as a submitted job does.
The tests are `test_a_busy_trainer_that_has_detached_itself_is_waited_for` and `test_no_wrapper_lets_a_program_outlive_its_launcher`.

**Tried by a second tester.** A busy daemon that a trainer's script had started held the launcher for as long as it ran, and nothing said which process that was. It cannot be told from a detached program that is saving results,
so it is still waited for. After 20 s a warning now gives its id, and says how to end it. The test is `test_a_busy_daemon_that_holds_the_launcher_is_named`.
