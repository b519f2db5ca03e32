# Bug 5103: ranks with shapes of their own had a light load shed

**Who found it.** Independent review and testing.

**How it showed.** 128 ranks with a shape each, at half of the trainers' pace: the keep rate fell without end, and 1,476 of 17,920 samples were used.

**Cause.** A batch that was short for lack of one shape counted as the trainers' pace. The stock was cut to that pace, which made batches shorter still.

**Fix.** A batch's worth for each further shape is no part of the stock, is never thinned, and must wait before the intake is measured (`Gathering`). With 64 shapes on real processes, none of 12,800 was dropped. [The design](../keep-rate-in-samples.md) has what failed, and what is left. Batches that are short because suspects are kept apart still count as the pace, since no stock would fill them.

**Test.** `tests/stager/test_shapes.py`, and `tests/simulator/test_traffic.py`.

**Cost.** Samples of many shapes wait longer: a drain with 32 shapes took 19.5 s, against 4.
