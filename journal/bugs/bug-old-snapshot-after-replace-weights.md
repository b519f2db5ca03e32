# A snapshot of replaced weights was loaded into a new trainer

**How it showed.** In a story, a snapshot was on its way when the trainers died. After `replace_weights`, a new trainer loaded it, and so gave the old weights to `on_version`, before it was reloaded. Nothing was trained on them.

**Who found it.** A lead from reading the code.

**Cause.** The guard went by the latest retrain, and `replace_weights` is none.

**Fix.** It goes by the latest restore, which both are. No update leads across a restore, so an earlier snapshot is of no use anyway.

**Cost.** A snapshot of the very checkpoint that a restore went back to is fetched again.

**Test.** `test_a_snapshot_of_the_old_weights_that_was_on_its_way_goes_to_no_new_trainer` in `tests/protocol/test_replaced_weights.py`.

## Three more leads, which were read and dismissed

| Lead | Why it is none |
|---|---|
| A retrain uses up a new number of `replace_weights` | It does, and must: `--from` names the weights. Otherwise the script's other trainers would be refused, and its next restart would undo the retrain. |
| Saved pairs that are read again are served twice | They are held back until they are let go, and `Heir` skips what the stager holds. |
| `touch` puts a keeper's `home` in doubt | As `cp -r` must. That can only make a reader ask for `--at-hand`, while a directory is missing and until the keeper has caught up. |
