# Bug 750: a keeper that was frozen and then killed needed `go-on`

**How it showed.** With one keeper of three gone, another was frozen for 3 s, killed and started again. The two waited for the third.

**Who found it.** Independent review and testing.

**Cause.** Its etcd wrote on while the keeper could not renew the note of custody ([bug 102](bug-102-old-disk-outvotes.md)). Files that are newer than the note are also what a copy looks like.

**Fix.** etcd's doorman, which lives and dies with etcd, renews the note when the keeper has not for 0.35 s. It renews only a note that the keeper wrote for this very start of etcd, so it never vouches for a log that is in doubt.
What the next keeper demands of the note is unchanged. Believing any note that nobody had touched would have been simpler, but would have believed a backup from the time of the pause too.

**Cost.** The doorman has a thread, and loads msgspec and xxhash. The note has one more field. If the keeper and the doorman are both frozen while etcd writes on, `go-on` is still needed.

**Test.** `test_a_keeper_that_is_frozen_and_then_killed_is_current_unless_its_log_is_put_back` and `test_a_doorman_renews_no_note_of_an_earlier_start`, in `tests/etcd/test_cold_start.py`.

**What is left, and why.** If both are frozen, no process of ours sees what is written to the log. What etcd appended then cannot be told from a backup of that time which was copied back in place: the note is the same, and the files are newer than it in both.
A file that etcd never writes would betray a copy of the whole directory, but not one of the log alone. That would trade a wait, which `status` explains and which loses nothing, for the loss of bug 102.
`tests/known/admitted/keeper_frozen_with_its_doorman_needs_go_on.py` shows it.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/commands.md#headrace-go-on), and its script is gone.
