# Bug 1013: `--keepers 3` silently gave one keeper

**How it showed.** With a `run.toml` that named no keepers, `headrace run --keepers 3` started one. Each commit had one copy, and nothing said so.

**Who found it.** Independent review and testing.

**Cause.** The number was used only if there was no `run.toml` at all.

**Fix.** A run that has not begun, and names no keepers, has them written into its `run.toml`. Any other run with fewer than were asked for is refused. A Slurm job had the same mistake: it chose one or three, however many `run.toml` named. It now has at least that many.

**Cost.** A command that asks for more keepers than its run has now fails.

**Test.** `tests/cli/test_keeper_count.py`.
