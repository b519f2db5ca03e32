# Bug 305: `export` and `stop` acted on another run

**How it showed.** Two runs had one `HEADRACE_SECRET` and the default address. `headrace export first` wrote the second's weights, and `headrace stop first` stopped it.

**Who found it.** Independent review and testing.

**Cause.** A run had no identity but its secret.

**Fix.** A new run draws an `id`, in `run.toml`. Every key is derived from the secret and the id, in Python and in C, so each handshake checks it: links, rings, the roll call and etcd's. Keepers, `move` and the ledger's readers
also compare it with each keeper's directory.

**Cost.** Protocol: a rank built before this cannot reach the feeder of a run that has an id. Machines need a copy of one `run.toml`, and cannot each run `headrace init`. A run with no `id` keeps its keys. A copy of a directory is still the same run.

**Test.** `test_two_runs_with_one_secret_and_one_address_are_two_runs`, in `tests/system/test_identity.py`.
