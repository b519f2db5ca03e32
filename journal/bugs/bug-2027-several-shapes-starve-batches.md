# Bug 2027: several shapes starved the batches, and a light load was shed

**How it showed.** With eight sizes of mesh, batches had 5 samples of 64 while hundreds of each size waited. The run took that for an overload, and dropped 84% of the stream.

**Who found it.** Independent review and testing.

**Cause.** `UnseenQueue.draw` looked only at its 16 open blocks, and gave up when none of those had the batch's schema. It shares that blindness to shapes with [5013](bug-5013-exact-batches-of-copies.md).

**Fix.** When no open block fits, the queue draws from the other blocks of the batch's shapes, at random, with the overdue ones first, or last while they are a backlog.

**Options that lost, on paper.** An order of drawing for each shape would keep the strata, but doubles the work for a stream of one shape. To take a shape's oldest blocks would fill a batch from one rank or step.
To have every batch wait for enough of one shape, as exact ones do, would cost a second a batch where each step has its own attributes.

**Cost.** A batch that needs it lists the blocks of its shapes once. Under a light load batches are still short, since they are served as soon as a batch's worth of any shapes waits: the median was 23 of 64, and nothing was dropped.

**Test.** `test_a_batch_is_whole_while_enough_of_its_shape_wait` in `tests/stager/test_shapes.py`.
