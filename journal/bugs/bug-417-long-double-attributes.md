# Bug 417: the bridge rounded a `long double` attribute

**How it showed.** A `unitSI` of 1.23456789012 reached the trainer as 1.234568.

**Who found it.** Independent review and testing.

**Cause.** ADIOS2's Python bindings give such an attribute only as rounded text.

**Fix.** `bridge/long_double.py` reads it through ADIOS2's C bindings. Their handle is the one pointer in the Python object. No document promises that, so the pointer is
first read through the kernel, and must lead to the virtual table of a `long double` attribute. If it does not, the bridge refuses the stream in a sentence.

**Cost.** Attributes travel as JSON, so the value is the nearest `double`. An ADIOS2 with other bindings, or linked statically, can no longer relay such an attribute at all.

**Test.** `test_a_long_double_attribute_keeps_all_the_digits_of_a_double` in `tests/bridge/test_parts.py`.
