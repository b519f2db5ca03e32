# Bug 7018: crowded steps blocked for over 500 ms

**How it showed.** 40,000 boxes in C took up to 790 ms, as did 20,000 in Python with a NumPy step.

**Who found it.** Independent review and testing.

**Cause.** The C library held no time back for puts that nobody expected, rang the feeder at each, and printed each one's schema. Python's short way took only an `int`, and only NumPy's arrays.

**Fix.** Both hold back more with each unexpected put, up to half the deadline at 2,048. C rings at one put in 32, and compares a hash of the fields. Python converts the step first, and knows a tensor by its dtype and shape.

**Cost.** A first step of 1,000 boxes has 300 ms for its copies, where it had nearly 400.

**What is left.** N77 and N78. Every put is checked and counted, which takes some time, so enough of them pass any bound.

**Test.** `test_a_first_step_holds_time_back_to_count_its_later_boxes` and `test_a_put_that_is_only_counted_goes_the_short_way_whatever_its_types`.

**C again, on a busy machine:** 509 to 540 ms. The guess was that too little is held back. But the first 500 boxes take 350 ms before anything shows that 39,500 follow, and each of those then took 2.7 µs, mostly to check and sort its 16 fields. C now checks each outline of fields once among the puts that are only counted, as Python does, and such a put takes 0.65 µs. It costs 6 kB for each kind. `test_puts_that_are_only_counted_are_told_apart_by_their_names_and_shapes` guards the checks; the time is only in the script. Ragged fields, and more shapes than its 256 places hold, still go the long way.
