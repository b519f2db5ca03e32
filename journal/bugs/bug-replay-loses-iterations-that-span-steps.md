# A replay lost the pieces of an iteration that spans ADIOS2's steps

**Found by** testing the fix of 4112 and 4113, by reading the same files with the code before and after. That fix caused it.

**How it showed.** A group-based series in BP, with two meshes in each of three iterations, was flushed to `new_step` after each mesh. If it was written at random, the second mesh vanished. If it was written in order, only the first iteration was read. Neither raised an error. A series to which a mesh had been appended was refused.

**Cause.** BP is now read step by step. openPMD's table of groups names only the step in which an iteration began, and the later ones were passed over. Only a file-based series had its steps joined.

**Fix.** A group-based file is joined too, if an iteration's arrays lie in several steps and none comes twice. Any array that belongs to none of its step's iterations now stops the replay, as in such a series that was also restarted.

**Tests.** `test_a_series_in_one_file_may_have_a_step_for_each_array` and `test_pieces_that_cannot_be_joined_are_not_left_out`.

**Cost.** The metadata of a group-based file are read once more each time that it is opened.

**Left.** In BP4, ADIOS2 itself crashes on such a series if it was written in order. The replay crashed on that file before, too.
