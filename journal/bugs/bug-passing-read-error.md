# A passing read error set a keeper's sound files aside

**How it showed.** Only in a test. A file that could not be read for a moment was moved to `damaged/` as soon as a peer's copy came, and was gone from its place if the disk then refused that copy.

**Who found it.** It was a tester's lead.

**Cause.** A failed read counted as a wrong checksum, and nothing looked again.

**Fix.** A file is set aside only if it reads wrongly at that moment. An unreadable one stays until a good copy is renamed over it.

**Cost.** One more read of a damaged file.

**Test.** `test_a_file_that_could_not_be_read_for_a_moment_stays_in_its_place`, in `tests/storage/test_checkpoint_files.py`.
