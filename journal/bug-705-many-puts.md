# Bugs 705 and 742: many puts, or a slow argument, blocked a step (partly fixed)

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

**What is left.** A late put must still raise if it is wrong, and be recorded, which takes 0.01 to 0.03 ms in Python. Only 100 ms lie between the default deadline and the limit,
and a first step cannot know how many puts will follow. On a machine with a load of 30, the step of 12,288 puts took 470 to 700 ms, of which up to 200 were the garbage collector's, and
the case with busy threads took 530 to 610 ms. Stopping earlier in any step with thousands of puts would only move the count at which this happens, and would drop samples of steps that now fit.
An object whose own `__array__` is slow cannot be interrupted.

**Cost.** The refusals above. The feeder finds a late put's record at its next tick. Room is not planned for a put that went the short way, so it may get less in the next two steps.

**Tests.** `tests/producer/test_late.py`, which also compares the two ways on puts drawn at random; `test_reading_one_heeds_the_deadline` and
`test_what_could_not_be_read_in_time_is_refused_at_once` in `tests/producer/test_lists.py`.
