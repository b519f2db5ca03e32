# Bug 726: a closed run could not be read from its keepers

**How it showed.** The keepers of a closed run were started, as the documents say, so that it could be audited from another machine. They had exited 2 s later. A reading that was under way as a run closed failed too.

**Who found it.** Independent review and testing.

**Cause.** A keeper of a closed run exited once every copy was whole, whatever a reader was doing.

**Fix.** One that is started by hand on a closed run, without `--resume`, waits 20 s for a reader. Any keeper stays until 10 s after the last file that it has handed to a reader, and longer for a large file.
Questions do not keep it, or an open dashboard would do so for ever. Nor do other keepers' fetches, which a full disk repeats without end.

**Cost.** A keeper that is started only to make its copy whole takes 20 s to exit. `WantFile` has a new field. A reader that fetches nothing for 10 s may still find the keepers gone, and is told to start them.

**Test.** The last two in `tests/protocol/test_whole_copies.py`.
