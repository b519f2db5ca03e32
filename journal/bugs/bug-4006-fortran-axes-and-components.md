# Bug 4006: in Fortran, `axes` beside `component_axes` cut the wrong axes

**How it showed.** A tile that lay at y = 8 was said to lie at z = 8.

**Who found it.** Independent review and testing.

**Cause.** `declare` turns `axes` into C's as if the array were only reversed. `component_axes` also moves the components to the end.

**Fix.** The producer remembers which kinds have `axes`, and refuses a put of one that has components. Neither could simply win: the guide promises components first for one, and last for the other.

**Cost.** None.

**Test.** `tests/clients/mistakes.f90`.
