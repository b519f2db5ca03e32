# Bug 340: an export lacked its modules' versions

**How it showed.** A model with a `FakeQuantize` loaded its export with another `eps`, in silence.

**Who found it.** A tester from outside.

**Cause.** PyTorch keeps each module's version in an attribute of the `state_dict`. The checkpoint had only the entries, so modules took the export for their oldest format.

**Fix.** The checkpoint keeps the versions, and `export`, `Ledger.state_dict` and `ema_state_dict` put them back. A safetensors file has no place for them, with or without Headrace.

**Cost.** The state has one more entry, `modules`, which earlier versions refuse. An older checkpoint is still read, and exports without versions until the run has made another.
The versions are part of the trainers' fingerprint, so trainers that work together must have the same.

**Test.** `test_an_export_has_its_modules_versions` in `tests/trainer/test_whole_state.py`.
