# Bug 7101: one keeper's hung disk hung `status` and every restart

**How it showed.** Two keepers went on committing, but `status` never returned, and a restarted stager made no version.

**Who found it.** Independent review and testing.

**Cause.** Every process read small files in all the keepers' directories, with no deadline.

**Fix.** Whoever can do without one looks only in `Run.keepers_in_sight()`. That tries each directory that is a link or a mount, waits for a majority however long it takes, and gives the rest 2 s more. A deadline for all would take a slow shared disk for an empty one.

**A wrong guess.** The first version tried them on threads. `status` then printed its answer and never exited: a thread that waits behind another process's lookup cannot be killed. A child process can be left behind, so one makes the try.

**What is left.** A disk that hangs between the try and the read, or that still answers the try from its cache, holds that reader. `move` and a new launch need every directory's lock, and wait.

**Cost.** A shell for each look at such a directory. Plain folders are not tried.

**Test.** `tests/core/test_hung_folders.py`.
