# Bug 8103: `forget` and `prune` advised an option that they lack

**How it showed.** On one keeper's machine, both refused a closed run and advised `--close`, which neither had.

**Who found it.** Independent review and testing.

**Cause.** They share the ledger's refusal with `audit` and `export`.

**Fix.** `forget` takes `--close` and `--at-hand`. `prune` deletes, so it must not go by records that may be behind: it now advises only to start the keepers or gather their directories.

**Test.** `test_it_reads_a_close_that_only_one_keeper_here_has`.

**Cost.** None.
