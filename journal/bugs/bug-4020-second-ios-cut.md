# Bug 4020: a second IO's blocks were cut by the first one's parameters

**How it showed.** Its ghosts arrived as inner cells, at wrong positions.

**Who found it.** Independent review and testing.

**Cause.** The plugin declared a kind once, and compared nothing afterwards.

**Fix.** It refuses another cut, as `declare` does.

**Test.** `test_a_kind_that_another_io_cuts_otherwise_is_refused`.
