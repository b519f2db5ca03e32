# Bug 603: another user could read a bridged stream, and starve the run

**How it showed.** Under the usual umask, another user opened the stream, read every step, and then held one.

**Who found it.** The project's own developers (K5), and independent review and testing.

**Cause.** SST's only protection is its contact file, which has the writer's port and the address of its stream in memory. The file gets the simulation's umask.

**Fix.** A bridge makes the file private before it calls, and warns if others could read it until then. It refuses a file that is another user's, or that others could replace. The guide's example sets the umask.

**Cost.** A writer and its bridges must be one user's. A stream in a directory that others may write in, and that is not sticky, is refused with the command that mends it.

**Test.** `test_the_contact_file_is_private_before_the_bridge_calls` and `test_a_contact_file_that_another_user_made_or_could_replace_is_refused` in `tests/bridge/test_harm.py`.

**What is left.** Under a loose umask, whoever reads the file between the writer's start and the bridge's first look still gets in. The writer makes it under another name and renames it, so no mode can be set beforehand, and no code of ours runs in the writer.
For the same reason its port stays open to all.

**Tried by a second tester.** Where each user has a group of their own, the usual umask is 002, so the bridge refused a stream in any new directory. A group that is the user's primary one, bears their name and lists nobody else now counts as the user,
unless the directory has an access list. `test_a_directory_in_which_only_the_users_own_group_may_write_is_not_refused` shows it.

Ended by [the bridge's `--writer`](../bridge-ending.md).
