# Bug K13: a long list of unlike types was promoted otherwise than by NumPy

**How it showed.** `[1, 0.5, ..., "a"]` arrived with `"1.0"`, and a large integer could be rounded on its way to a wider type.

**Who found it.** The project's own developers.

**Cause.** Each part was converted to its own dtype, and then again to the common one.

**Fix.** If the parts differ, the dtype is found value by value, and each value is converted once.

**Cost.** Such a list is read three times.

**Test.** `test_a_list_that_is_read_in_parts_is_what_numpy_makes_of_it` in `tests/producer/test_lists.py`.

**Still open.** The part of a list that the deadline leaves unread is not checked; its put is reported as dropped. ADIOS2's Python bindings give a `long double` attribute only as text with six digits. Masks are [bug 409](bug-409-masked-arrays.md).
