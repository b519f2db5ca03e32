# Bug 305: `export` and `stop` acted on another run

**How it showed.** Two runs had one `HEADRACE_SECRET` and the default address. `headrace export first` wrote the second's weights, and `headrace stop first` stopped it.

**Who found it.** Independent review and testing.

**Cause.** A run had no identity but its secret.

**Fix.** A new run draws an `id`, in `run.toml`. Every key is derived from the secret and the id, in Python and in C, so each handshake checks it: links, rings, the roll call and etcd's. Keepers, `move` and the ledger's readers
also compare it with each keeper's directory.

**Cost.** Protocol: a rank built before this cannot reach the feeder of a run that has an id. Machines need a copy of one `run.toml`, and cannot each run `headrace init`. A run with no `id` keeps its keys. A copy of a directory is still the same run.

**Test.** `test_two_runs_with_one_secret_and_one_address_are_two_runs`, in `tests/system/test_identity.py`.

**Tried by a second tester.** A process kept its TLS contexts by the secret, so it could reach only the first of two runs with one `HEADRACE_SECRET`: a new fault, as certificates now depend on the id. And `stop` closed
the other run's trainer, if that was on the same thread. Both now go by secret and id (`test_one_process_reaches_each_of_two_runs_that_share_a_secret`).
A lone keeper also believed another run's etcd database, whose checksums are sound. The commit pointer now has the run's id, in etcd and in `head.json` (`test_a_sound_database_is_believed_only_if_it_is_this_runs`).
