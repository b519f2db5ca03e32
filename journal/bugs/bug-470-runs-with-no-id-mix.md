# Bug 470: two runs with one secret and no id mixed their samples

**How it showed.** A benchmark wrote `run.toml` by hand, and ran twice side by side. The ranks put into each other's feeders ([own-links](../own-links.md)).

**Cause.** A feeder's or stager's name on its node came from the secret, the id and the node alone.

**Fix.** With no id, the name also has the first keeper's address, at which only one run can listen. The C library now reads strings in `run.toml` for that.
Such runs would also have shared `run-0` under `carry_over_dir`, so that setting is refused without an id.

**Options.** Refusing every run with no id is simpler, but those of formats 0 and 1 have none, and must resume. Putting the address in every key would change the certificates at a move.

**Cost.** The ranks of a run with no id must start again if its first keeper moves. Two directories with the same secret, id and first keeper still count as copies of one run.

**Test.** `tests/producer/test_two_runs.py`.
