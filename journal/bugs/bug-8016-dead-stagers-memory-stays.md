# Bug 8016: a dead stager's memory stayed beside the new one's

**How it showed.** A `DataLoader`'s persistent workers kept 370 MB of a killed stager for the rest of the run.

**Who found it.** Independent review and testing.

**Cause.** A forked child inherits the trainer's mapping of the arena, and its descriptors.

**Fix.** In a forked child, zeros take the place of the mapping, and `/dev/null` that of the descriptors.

**What is left.** A trainer that is itself away, as in a long validation, keeps the old arena until its next call. It has no thread to notice the death, and nobody else may empty the file, since it may yet read an update from there.

**What failed.** `MADV_DONTFORK` was rejected on paper: Python's `mmap` keeps a descriptor of its own, and would later unmap whatever the child had since put at that address.

**Cost.** One listing of descriptors at each fork of a trainer.

**Test.** `test_a_forked_child_keeps_nothing_of_a_viewed_arena`.
