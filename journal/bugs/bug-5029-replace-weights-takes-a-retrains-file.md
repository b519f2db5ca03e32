# Bug 5029: `replace_weights` committed an earlier retrain's file

**How it showed.** After `retrain --from FILE`, a script with `replace_weights=1` had that file's weights committed in place of its own. After a retrain from a checkpoint it failed at every start.

**Who found it.** Independent testing.

**Cause.** Launchers keep `HEADRACE_RETRAIN` for every later start, and a trainer obeyed it whenever it was asked for first weights.

**Fix.** The stager says in its request whether that retrain is still to be made, and only then does the trainer load its source.

**Options and wrong guesses.** Dropping the variable once the retrain has landed would not help a trainer that is started by hand, and the run needs it to tell an overtaken script. The first fix loaded nothing but for a retrain, and so had a run from before formats had numbers begin from untrained weights, as independent testing found: its checkpoint is rewritten by the same path.

**Cost.** One field in `Save`.

**Test.** `test_replace_weights_takes_the_scripts_own_though_its_trainer_was_started_for_a_retrain` in `tests/protocol/test_retrain.py`.
