# Bug N54: a crashed trainer's core dump had its batches

**How it showed.** A batch lay in memory that the kernel would write to a core.

**Who found it.** The project's own documents: see [bug 610](bug-610-core-dumps.md).

**Cause.** Trainers' cores had been left on, as those of the user's own program.

**Fix.** A `Trainer` turns them off, as the other roles do. Marking the batch's own pages would not do: every transform, cast and activation is another copy of it, anywhere on the heap.

**Cost.** Whoever wants a trainer's core must turn it on again, as the changelog says.

**Test.** `tests/hostile/test_all_that_is_held.py`.
