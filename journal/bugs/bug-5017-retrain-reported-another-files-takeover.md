# Bug 5017: a retrain reported another command's takeover as its own

**How it showed.** A retrain from the wrong file was interrupted, and given again with the right one. The first one's trainer took over, the second command reported success, and its trainer joined.

**Who found it.** Independent testing.

**Cause.** A request was only a count and the word "file", so the two were equal.

**Fix.** Each command draws an id, which is in `HEADRACE_RETRAIN` and in the commit. The command fails if another request has landed under its number, and its trainers are dismissed.

**Cost.** `RetrainRequest` has one more field. A stored one reads as id 0, as does a value of the variable that has none.

**Test.** `test_another_commands_takeover...` in `tests/cli/test_retrain_command.py`; `test_a_retrains_trainer_stays_only...` in `tests/protocol/test_new_weights.py`.
