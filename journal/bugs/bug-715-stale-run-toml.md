# Bug 715: one keeper's old `run.toml` blocked a run, and it then refused the right one

**How it showed.** A keeper with another `tls` won the first term, though nobody could talk to it. One with another `held_out_share` said afterwards that the run had begun with that.

**Who found it.** Independent review and testing.

**Cause.** etcd's certificates followed from the secret alone. And a keeper's note of the settings bound it from its first start.

**Fix.** The certificates follow from the same key as the links', so such a keeper's etcd is refused too. The note binds only once its keeper has a commit pointer or a segment.

**Cost.** Keepers of this version and the last cannot share an etcd. Nothing on disk changed.

**Test.** `test_only_the_runs_secret_opens_a_port` in `tests/etcd/test_gateway.py`, and `test_settings_bind_a_keeper_only_once_it_has_had_a_part_in_the_run` in `tests/system/test_identity.py`.
The test of flipped bits in that note now gives its keeper some records first.

**Tried by a second tester.** Runs that the last version had closed, or left crashed, were exported and resumed, and resumed again with another `tls`, with one keeper or three. Nothing broke.
