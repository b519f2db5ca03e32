# Bug 3042: a plugin's rank that ends by `_exit(0)` is recorded as having died

**How it showed.** A forked child of `multiprocessing` wrote through the plugin and ended well. The ledger said `died`.

**Who found it.** Independent testing.

**Cause.** The plugin closes in an exit handler, and `_exit` runs none.

**Options and wrong guesses.** It is open. To close at the last `Close` would end a program that opens a file for each step. The status goes only to the parent, and a feeder that read it from `/proc` would race with that parent's `wait`. What remains is to patch the host program's calls of `_exit`, which was judged a greater risk to a simulation than a wrong word in the ledger.

**Test.** `test_a_rank_that_leaves_unseen_has_died_only_if_it_had_a_file_open`, since the end below.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
