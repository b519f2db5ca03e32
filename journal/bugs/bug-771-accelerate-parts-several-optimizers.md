# Bug 771: several optimizers in one object were refused under Accelerate

**How it showed.** An object that lists its optimizers' groups, as for Muon with AdamW, was refused for keeping `param_groups` outside its `state_dict`.

**Who found it.** A tester who did not write the code.

**Cause.** Accelerate's wrapper loads the optimizer's own state, to move it to the device. That gives the inner optimizers new groups, which a scheduler would no longer have reached.

**Fix.** The groups keep their identities through that load, as through Headrace's own.

**Test.** `tests/system/test_resuming.py`.
