# Bug 5028: a `Loader` flipped only one half of a team's domain

**How it showed.** Two trainers with one seed split a domain. In 5 to 7 of 150 versions, one had the flipped batch and the other the plain one.

**Who found it.** Independent review and testing.

**Cause.** The transform ran on a thread, and raced the loop for the global generators.

**Fix.** Where teammates get the same rows, transforms run on the loop's own thread. A generator for each thread would need the transform's help: PyTorch's, NumPy's and Python's are all global.

**Cost.** Such teams no longer overlap a transform with the computing.

**Test.** `test_both_loops_end_with_no_error` in `tests/team/test_endings.py`.
