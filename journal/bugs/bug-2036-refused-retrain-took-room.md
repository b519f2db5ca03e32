# Bug 2036: a refused retrain shrank the buffers for good

**How it showed.** A retrain to a larger model was rightly refused. The reservoir's room stayed at 99 MB for 174, and 684 of 2,240 samples were gone.

**Who found it.** Independent testing.

**Cause.** Room for the larger model was made, for the old trainers too, as soon as a new one attached. It was given back only if the retrain landed.

**Fix.** A retrain's trainer is only checked to fit as it attaches. Room is made for its state once it has saved that, and for the rest once it has taken over. If it leaves first, the room is given back.

**Options and wrong guesses.** Only giving the room back would not return the samples that had been evicted.

**Cost.** Until it saves, the new trainer's own copies of its state are outside `memory_mb`, as its model always is.

**Test.** `test_a_retrain_that_fails_takes_no_room_from_the_buffers`, in `tests/protocol/test_retrain.py`.
