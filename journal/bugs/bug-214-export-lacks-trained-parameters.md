# Bug 214: parameters outside the model could not be exported

**How it showed.** A physical constant that the optimizer trained beside the model was in every checkpoint, and in no export.

**Who found it.** Independent review and testing.

**Cause.** Nothing read that part of a checkpoint.

**Fix.** `export --optimizer` writes them as `outside`, `Ledger.state_dict("outside")` gives them, and a plain export says that it lacks them.

**Cost.** None.

**Test.** `test_parameters_outside_the_model_can_be_read_from_a_checkpoint` in `tests/trainer/test_whole_state.py`, and the last test in `tests/system/test_leaving.py` for the command.
