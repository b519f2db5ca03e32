# Bug 1102: pruning a run from `init --anew` deleted the old run's only save

**How it showed.** `prune NEW --delete` took the old run's 960 saved samples.

**Who found it.** Independent review and testing.

**Cause.** The folder under `carry_over_dir` was named by the run's id, which `--anew` keeps so that ranks can go on.

**Fix.** Its name has the founding too. Saves from before are still found, since each one's place is on record.

**Cost.** A run that was begun anew under format 8 has its old saves in the shared folder, where it loads them. `prune` takes those of them that its record names as replaced, which are the last eight. To prune the old run, both must be named until the new one has closed once more.

**K6 and 1021.** `prune` cannot know of a copy that was made by `cp`. So it only lists until it is given `--delete`, and a run deletes nothing outside its own directory by itself. Deleting at each close would end 1021, and take every backup's samples.

**Test.** `test_each_run_saves_in_a_folder_of_its_own...`, in `tests/cli/test_init_anew.py`.
