# Bug 2032: setting `carry_over_dir` made a run forget its past

**How it showed.** The job after the change replayed none of the earlier steps.

**Who found it.** Independent review and testing.

**Cause.** One path, from the present setting, served for loading and saving.

**Fix.** The record of a close has its folder. A load looks there, in the present place and in `carry-over`.

**Cost.** Up to three listings for each save.

**Test.** `tests/histories`, whose random histories change the setting between jobs.
