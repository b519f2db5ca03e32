# Bug 807: a rank's first boxes were kept far more often than its last

**How it showed.** With 1,800 paired boxes a step and too little time, the first ninth was used nearly three times as often as the last.

**Who found it.** The project's own developers.

**Cause.** Five things, each of which favoured one end of a step.

1. A box that got no time was guessed to need the whole deadline. The next step then went unused, so the plan was forgotten, and the step after that was first come, first served.
2. In Python, a quarter of a put's time came after its need had been noted, and a put with no turn cost twice what was held for it.
3. Time that was left over went to whichever boxes were still to come.
4. Boxes that were not declared never took turns. Each got part of its time, which for a small put is none.
5. A target always asked for a slot in the ring, so when slots were short the last targets had none. And the first kind could take every slot.

**Fix.** In both libraries: a box that got no time is guessed to need what the others did, by its size. A plan that the timed boxes bear out is kept. What each box may take is settled as the step begins.
Any step of over 256 puts takes turns. Targets take turns for slots too, unless all of them fit, and each kind has its part of the slots.
In Python the whole call is timed, and a put with no turn goes [the short way](bug-705-many-puts.md).
The ninths of that run now have 0.18 to 0.25 used.

**Cost.** Time that a plan leaves over is no longer used, so an overloaded step keeps up to a fifth less than it could.

**What is left.** A first step has no plan, and keeps its first boxes. A pair needs its turn in two steps, so when time is short it is kept less often than a plain box, though evenly.
Thousands of kinds that are each put once do not take turns for slots.

**Test.** `test_when_time_is_short_the_first_boxes_are_kept_as_often_as_the_last` in `tests/producer/test_late.py`, on a clock that counts calls, which C does not have.
For both libraries, `test_the_last_targets_are_not_always_those_that_find_no_slot` and `test_the_first_kind_does_not_take_every_slot` in `tests/producer/test_boxes.py`.

## When slots are short too

**How it showed.** On a busy machine the script still gave 0.39 against 0.25.

**Cause.** A record of each step showed that time was shared evenly. But when the feeder lags, slots are short, and they go to one run of consecutive boxes, from a place that was drawn afresh in each step.
That has no bias, but a whole region is lucky or not together, so after 48 steps one ninth could be half again ahead of another.

**Fix.** In both libraries, the place moves on by 0.236 of the kind's puts each time. Within eight such steps, every box has had its share to within one turn, if their shortage is alike.
A longer stride would part more pairs. Python now also counts a step's first put among the targets, as C did.

**Cost.** None.

**Tests.** `test_when_slots_are_short_every_box_has_its_share_within_a_few_steps` and `test_a_target_that_is_its_steps_first_put_is_counted_when_slots_are_shared` in `tests/producer/test_late.py`,
and `test_turns_for_slots_come_round_evenly_in_c` in `tests/producer/test_ring.py`.

**What is left of it.** On a very busy machine the script then gave 0.25 for the first ninths and 0.18 for the last, which is within its bound. A step that turns out much slower than the one before
runs out of time before its last boxes, since its plan was made from that earlier step.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.

## It shows again

Since targets come first (bug 2020), the script gives 0.19 to 0.23 for the last ninth against 0.28, and on busy cores gave 0.08 against 0.14. Release cc3b1b97 is even to within 1.15. The bug is open.

A record of each step showed the plan to be even at a steady pace. The loss comes from three kinds of step. The first has no plan. The second owes targets to all the first boxes, and may have no time left for the last. And one that is 45% slower than the step before, which a shared core does, lost its last third.

To hold back a quarter more for puts with no turn was tried, on a clock that counts calls. It kept a fifth less of everything, and was no more even: 0.09 against 0.17, for 0.11 against 0.21. To plan with what the targets leave had swung before (bug 2020). A fix would have to lower the cutoff as a step turns out slow, and was not attempted. `tests/known/faults/slow_step_loses_its_last_boxes.py` shows it.
