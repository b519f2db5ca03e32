# Bug 5003: a rate that is a tensor was parted from the script

**How it showed.** `before_step` filled the tensor that the script had given as `lr`. The run trained at the first rate throughout: a weight of -16.5 for -1.0.

**Who found it.** Independent review and testing.

**Cause.** The trial, a join and a repeated update all load the optimizer, and PyTorch's load puts copies in the groups.

**Fix.** `optimizer/shared_settings.py` writes the loaded value into the script's own tensor, array, list or dictionary, and puts that back in the group. So does the adoption of new settings in a resume.

Writing into whatever the group holds would be wrong. A script may set `group["lr"] = base * factor`, and a resume would then overwrite `base`. So a saved state notes which of the script's objects were still in their places.

**Cost.** A checkpoint has the part `shared_settings`, which is in no digest. One of format 6 lacks it, and there an object is rejoined if its value is the saved one. A second tester showed that a scheduled rate then stayed cut off for good, so a tensor is also rejoined after an update in which a hook wrote to it. A script that changes such an object in its loop now gets the error for any change outside `step`.

**Test.** `tests/trainer/test_shared_settings.py`, and the table of `tests/system/test_plain_twin.py`.
