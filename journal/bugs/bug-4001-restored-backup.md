# Bug 4001: a restored backup trained on the abandoned job's samples

**How it showed.** A backup was put back after a job with a wrong simulation. Two jobs later that job's samples were replayed, and they were in `SavedSamples`.

**Who found it.** Independent review and testing.

**Cause.** The job's number was used twice, and the record had only a count of files. `SavedSamples` chose by the files' times.

**Fix.** As for [bug 1003](bug-1003-copy-of-a-run.md). `SavedSamples` reads the record too. Where there is none, it takes a folder with one close's files and refuses any other.

**Cost.** The abandoned job's files stay until the user deletes them. `SavedSamples` asks the keepers, as `audit` does.

**Test.** `tests/histories`, whose random histories put backups back.
