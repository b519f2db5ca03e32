# Bug N64: a rank's ending was lost if the run's file system hung and its feeder died

**How it showed.** The next feeder knew of no ending, so roles that were started by hand waited for that rank for ever.

**Who found it.** The project's own documents and journal.

**Cause.** The feeder answers a closing rank after 20 ms, whether or not its note is written.

**Fix.** If the note is not written by then, it first leaves a spare in `/dev/shm`, which its successor reads if it is this user's own file. The spare goes as soon as the note is written, or the ending is filed.

**Other options.** Holding the answer back would make the rank wait for that file system. A spare for every ending would leave files behind after any feeder's death. `/tmp` may be the file system that hangs.

**Cost.** If no feeder ever follows on that node, a file of a few lines stays in `/dev/shm`. A successor with another `/dev/shm`, as in a new container, does not find it.

**Test.** `test_an_ending_outlives_a_feeder_whose_run_directory_hangs` in `tests/producer/test_ending_with_no_feeder.py`.

**Later.** [Bounded waits](../bounded-waits.md) takes up what was left here.
