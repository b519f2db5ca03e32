# Bug 1003: a copy of a run deleted the original's saved samples

**How it showed.** With `carry_over_dir`, the copy's first close deleted the original's save, and the original then trained on the copy's samples.

**Who found it.** Independent review and testing. N27, the same with no new secret, came from the project's own documents.

**Cause.** Files were named by the run's id, its first stager and the job's number, all of which a copy has too. A run read and deleted whatever had such a name.

**Fix.** Each close has a mark of its own, from the random ids of its stagers, and the log state lists the run's saves by mark, place and owner. A run reads only those. Outside its own directory it deletes only what it wrote: the secret must be the same, and so must the directory's inode, which a rename keeps and a copy does not.

**Options and wrong guesses.** The first fix went by the directory's path, and took a path with no run any more for a move. Independent testing renamed the original, and its copy then deleted its save. A folder for each secret would have hidden the past from the copy, and not helped with a backup. Listing every file would put 512 ids in each segment's swap; a mark and a count say as much.

**Cost.** A new field in the log state, and in the assignments while a stager loads or the run closes. A save of format 6 has no owner, so under `carry_over_dir` it is left for the user to delete. The original knows nothing of a copy, and deletes its own save in due course.

**Test.** `tests/histories`, whose random histories copy a run, with a new secret and without.

**A later report.** A backup that was put back into the run's own, emptied directory deleted its earlier files under `carry_over_dir` at its next close, though the guide said that a run which was put back leaves them. That run cannot be told from one that simply went on (`rsync` may change nothing at all), and that one deletes the same files, once it has saved from them again. So the guide's sentence was wrong, and was corrected. The page on backups now says to include that folder.

**Checked by a second reader.** The later report is rightly no bug, since a run that went on deletes the same files and a backup without them was never whole, though only an `rsync` in place cannot be told: in an emptied directory the keepers' own have new inodes or times, which `storage/copies.py` sees.
