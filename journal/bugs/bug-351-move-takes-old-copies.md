# Bug 351: `headrace move` took the copies that an earlier move had left behind

**How it showed.** After a move, the gathered directories stay where they were, and the run goes on from copies of them. A second move of the gathered ones went through without a word,
and told the user to hand them out. On new machines, the run would have gone on from the old commit.

**Who found it.** Independent review and testing suspected it, and the project's own developers reproduced it.

**Cause.** Only readers looked at the [`unused` marks](bug-338-copies-left-by-a-move.md).

**Fix.** The command refuses if some directories have that mark, and those without it are no majority. A move that was cut short, or is to the present addresses, can still be made again.
A Slurm job is not checked, as its keepers run in the directories that it moves.

**Cost.** Two moves in a row, with no keeper started in between, need `--at-hand`. They look just the same.

**Test.** `test_copies_that_a_move_left_behind_are_moved_again_only_on_request` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** Old copies were still moved if the new addresses had first been written into `run.toml`, since that looked like the same move again. A repeat must now agree with what the directories record too
(`test_an_edit_of_run_toml_does_not_make_a_move_of_old_copies_pass_for_a_repeat`). A first move, a repeat, and a move after the keepers had run were all accepted.
