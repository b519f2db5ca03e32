# Bug 2033: a retrain committed moments from which its script could not step

**How it showed.** A file from `export --optimizer` was given to a script with `amsgrad`, or in float64. The old trainers were ended, and every new one died in its first update.

**Who found it.** Independent testing.

**Cause.** The file's moments were put under the script's own note of settings. So nothing was adopted, and no step was tried.

**Fix.** They are cast as their weights are, missing ones are added, and a step is tried before they are offered. A file's moments still go to the weights by position, as in PyTorch, and are refused if a shape then differs.

**Cost.** One more save, step and load in the trainer that offers them.

**Test.** The last two tests of `tests/trainer/test_sources.py`.
