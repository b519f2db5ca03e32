# Bug 6001: in a group's folder, another member could swap the run's directory

**How it showed.** A member of the group renamed a live run's directory and made their own at its path. Training stopped, and the launcher looked there for a retrain's command. A stager served from a directory of mode 775.

**Who found it.** Independent review and testing.

**Cause.** Only those who took a lock looked at the directory, and nobody at its parents. The bridge had a rule of its own, for one parent.

**Fix.** `Run.open` checks the directory, its `run.toml`, and every folder and link that the kernel passes on the way (`core/privacy.py`). `make_private`, the bridge's contact file and a stager's `carry_over_dir` get the same check of parents,
the last as the stager starts, since a refusal at the close would cost the samples. A folder is safe if it is sticky, if its group is the user's own or root's, or if a folder above it lets nobody else in.
In a container with no root, owners that it cannot name pass for root. Ranks still check nothing.

**Considered.** To hold the directory by a descriptor, and refuse nothing. But every role, trainer and later job finds it anew by its path, on other machines too.
A member of a group cannot make its folder sticky, so the refusal names a second cure, which needs nobody's help: to say that the group is trusted.

**Cost.** A few `stat` calls for each folder at every opening. Runs under a group's folder, or another user's, are refused until one of the cures is taken.

**Test.** `tests/hostile/test_folders.py`. Two tests of the contact file in `tests/bridge/test_harm.py` moved to a folder that others can reach: under a private one their cases are safe, and are no longer refused.
