# A run could not be resumed under another release of PyTorch

**How it showed.** PyTorch 2.6 and 2.13 each refused a scheduled run of the other, and asked for `restart_schedule=True`.

**Cause.** A schedule is known by the digest of its state as built. 2.6 saves `verbose` there, and 2.13 `_is_initial`. Also, 2.13's Adam adds `decoupled_weight_decay` as it loads, so the loaded state would not have its version's digest.

**Fix.** The digest is compared in each release's form, since those that are stored cannot be changed. A load leaves out the flags and the setting that were not saved, and the next update adopts the setting.

**Checked** on replicas under both real releases, in both directions, with SGD, Adam and AdamW, under 17 schedulers and none: 51 of 54 went on with the other's rates and weights.
The three are `SWALR`, of which the one saves a function and the other a name. It is still refused.

**Tests.** `test_a_schedule_goes_on_under_another_release_of_pytorch` and the next, in `tests/trainer/test_habits.py`.
