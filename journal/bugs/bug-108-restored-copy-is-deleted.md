# Bug 108: a checkpoint was deleted while it was being copied back

**How it showed.** The message says to put a good copy back. The keeper found the part that had arrived, called it damaged and unlinked it, and `cp` wrote the rest into the deleted file.

**Who found it.** Independent review and testing.

**Cause.** The disk unlinked whatever did not match its name, even the last copy.

**Fix.** Such a file is not served, and stays where it is. Renaming it at once would spoil a copy in progress just the same, and a read that fails once may succeed next time.
When a good copy or a verified successor takes its place, it is moved to `damaged/`, which keeps the last 16 files within 256 MB, and the latest whatever its size.

**Cost.** That much disk. While the latest checkpoint is damaged on every keeper, each reads it over and over.

**Test.** `test_a_file_that_is_looked_for_while_it_is_copied_in_is_there_afterwards` and its neighbours in `tests/etcd/test_disk.py`. The test before it used to require that a damaged copy be deleted, and now requires that it be kept and never served.
