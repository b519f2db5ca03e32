# Bug 3102: a keeper of the old run answered a new run's roll call

**How it showed.** A run from `init --anew`, which had never had a leader, reported that most keepers had lost etcd's data.

**Who found it.** Independent review and testing.

**Cause.** The roll call was signed with a key that has the run's id, and not its founding.

**Fix.** `Run.own_key` has both. The roll call, `go-on`, the custody note's seat, the links and a process's own tables use it, and `replaced-keepers.json` notes the founding. `Run.key` is left for what serves both runs: rings, local addresses, and the note of runs that have closed on a machine.

**Cost.** The note has one more field; an older one is believed as before. A custody note names its own seat, so one of format 8 still counts.

**Test.** `test_a_leftover_keeper_is_not_heard...` and `test_the_old_runs_replacements...`, in `tests/cli/test_init_anew.py`.
