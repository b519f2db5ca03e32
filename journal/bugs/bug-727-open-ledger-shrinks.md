# Bug 727: an open `Ledger` failed once the archive shrank

**How it showed.** With `shrink_after_s`, a notebook's `Ledger` began to raise that there was no good copy of an archive file.

**Who found it.** Independent review and testing.

**Cause.** The parts that keepers replace were held open only from the start of a whole pass.

**Fix.** `Ledger.open` holds them from the start.

**Cost.** With `shrink_after_s`, opening reads each part that has not shrunk yet, and holds a descriptor for it, up to half of `ulimit -n`. `headrace ledger fate` does not.

**Test.** `test_an_open_ledger_outlasts_the_parts_that_shrinking_replaces` in `tests/ledger/test_archive.py`.
