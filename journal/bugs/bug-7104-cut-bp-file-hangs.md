# A BP file that was cut short hung the replay (7104)

**Found by** independent review and testing.

**How it showed.** `--check` of six small steps was silent for seven minutes. A cut index lost steps in silence instead.

**Cause.** ADIOS2 takes missing bytes for those that a writer has yet to flush.

**Fix.** Data are read through ADIOS2's `stdio` transport, which fails, and the index is compared with the sizes of the metadata. See [the design](../replay-only-reads.md).

**Test.** `test_a_file_that_is_cut_anywhere_is_refused`; `test_the_steps_that_a_killed_writer_finished_are_read`.

**Cost.** The replay knows the layout of BP4's and BP5's index.
