# Bugs 705 and 742: many puts, or a slow argument, blocked a step (705 partly fixed)

**How it showed.** A step of 12,288 small puts took 840 ms, and one with a `deque` of 30 million floats 3 s (705). Beside two busy Python threads,
1,000 ragged puts took seconds (742).

**Who found it.** Independent review and testing.

**Cause.** Only lists, tuples and ranges were read in parts. A put that came after its step's time was spent still planned room and prepared a copy. It also let go of the
interpreter, to compare offsets and to ring the feeder, and getting it back takes 5 ms for each busy thread.

**Fix.**

- Whatever NumPy would read item by item is read in parts, with a look at the clock: the `deque` takes 400 ms. For a kind that is cut it is refused at once, as a list is.
  So is a list with a string of over 4,096 letters, to whose length NumPy would pad all others.
- Once a step's time is spent, puts of plain arrays take a short way (`Rank._drop_late`, `producer/outline.py`). They are checked and recorded as before, for about a third of the time,
  and keep the interpreter. Pairs and windows, and a step's first eight puts, still go the long way.
- A receipt is one object for the garbage collector, not eight.

That was not enough: the step of 12,288 puts still took 470 to 700 ms, and the one with busy threads 530 to 610. A second look found four more causes.

- **The garbage collector.** Each put left several objects behind, and a full collection, of 200 ms beside a long list, fell inside the step. A late put now leaves none that the
  collector counts, and a kept one none that it goes on tracking.
- **Random numbers came from the kernel,** and each draw let go of the interpreter. Drawing the turns of 1,000 puts took over a second beside busy threads. The generator is now seeded once.
- **Nothing was held back in a first step.** Time is now held for as many puts again as have come unexpectedly, at the measured cost of a late put, and for the overrun of a small put that has begun.
- **The short way was too rare and too long.** Pairs, windows and puts that have no turn take it too. It costs 0.007 to 0.016 ms, and a ragged put has only its offsets read.

The step of 12,288 puts now takes 390 to 480 ms, and that of 8,000 kinds 400 to 450 ms. With busy threads, 19 steps of 21 took under 470 ms, but two first steps took 510 and 589 ms, which [742's entry](bug-742-busy-threads.md) takes up.

**What is left.** A late put must still raise if it is wrong, and be recorded, so some count of puts will always pass the bound: now about 15,000 in a first step, and more in later ones.
A full collection can still fall late in a step, and beside busy threads the interpreter gives no bound on the wait for it. An object whose own `__array__` is slow cannot be interrupted.

**Cost.** The refusals above. The feeder finds a late put's record at its next tick. A first step of 3,000 small puts or more stops copying up to 100 ms sooner. A put that has never had time has no room planned for it.

**Tests.** `tests/producer/test_late.py`, which also compares the two ways on puts drawn at random, and counts objects and calls; `test_reading_one_heeds_the_deadline` and
`test_what_could_not_be_read_in_time_is_refused_at_once` in `tests/producer/test_lists.py`.

## Why some count of puts will always pass the bound

**Tried.** A late put was stripped to the least that the other promises need: a check of its arrays, a count in the tally, and a receipt. It had no plan for the next step, no turns and no timing.
That took 5 µs, where the short way took 12 on the same busy machine. The step of 49,152 puts still took 490 to 560 ms, and without a plan the first boxes would always be the ones kept. So it was not kept.

**Why no fix is possible.** For its first 3,000 puts, that step is the same as one that ends there, which is a light load and must lose nothing. So about 300 ms are gone before anything can be known,
and each further call costs something in Python, however little it does. To refuse puts beyond some count would raise into a simulation for its load.

**Narrowed to a limit.** Puts beyond the ring's records are only counted, and later steps thin their boxes: see [crowded steps and slow notes](../crowded-steps.md).
