# A replay refused sound HDF5 files for their fill values

**Found by** testing the fix of 4108, by reading the same files with the code before and after. That fix caused it.

**How it showed.** Four sorts of whole file were refused:

- One whose fill value is undefined: "check that it was written or copied whole".
- Bytes with a `missing_value` of -9999, because a cell was 241.
- Integers with a `missing_value` of NaN, because a cell was 0.
- Records whose last step is zero, though each step had chunks of its own, as the sentence asked.

**Cause.** h5py raises if it is asked for an undefined fill value. The attributes were cast to the dataset's type, which wraps. Members of records were left out when the chunks were looked at.

**Fix.** Only a fill value that the writer set is asked for. An attribute is rounded for a dataset of floats, and is otherwise compared as it is. Members count like any array.

**Tests.** Three cases of `test_what_was_written_is_read`, and `test_so_may_a_last_step_of_records`.

**Cost.** None.
