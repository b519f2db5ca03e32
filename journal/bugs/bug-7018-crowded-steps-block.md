# Bug 7018: crowded steps blocked for over 500 ms

**How it showed.** 40,000 boxes in C took up to 790 ms, as did 20,000 in Python with a NumPy step.

**Who found it.** Independent review and testing.

**Cause.** The C library held no time back for puts that nobody expected, rang the feeder at each, and printed each one's schema. Python's short way took only an `int`, and only NumPy's arrays.

**Fix.** Both hold back more with each unexpected put, up to half the deadline at 2,048. C rings at one put in 32, and compares a hash of the fields. Python converts the step first, and knows a tensor by its dtype and shape.

**Cost.** A first step of 1,000 boxes has 300 ms for its copies, where it had nearly 400.

**What is left.** N77 and N78. Every put is checked and counted, which takes some time, so enough of them pass any bound.

**Test.** `test_a_first_step_holds_time_back_to_count_its_later_boxes` and `test_a_put_that_is_only_counted_goes_the_short_way_whatever_its_types`.
