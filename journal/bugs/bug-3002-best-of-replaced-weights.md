# Bug 3002: after `replace_weights`, `export --best` wrote the replaced model

**How it showed.** A resume brought a model of another width, and the best checkpoint was still the old model's.

**Who found it.** Independent review and testing.

**Cause.** "Best" leaves out the checkpoints that a retrain has undone, and `replace_weights` undid none.

**Fix.** It went with [N36](bug-n36-replaced-weights.md): `replace_weights` now undoes what a retrain from a file does. That entry has the cost.

**Test.** `tests/protocol/test_replaced_weights.py` requires the earlier versions to be undone. The case that first showed it now exports the new model.
