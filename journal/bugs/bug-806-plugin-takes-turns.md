# Bug 806: short of time, the plugin always dropped the same blocks

**How it showed.** Written block by block, the last blocks were never trained on. Written variable by variable, nothing was.

**Who found it.** The project's own developers.

**Cause.** It copied in the order of the `Put`s until its time was up. And the C client kept time in the next step for each late box, which it would never use.

**Fix.** After two steps running that ran out of time, `clients/adios2/turns.cpp` copies only the share that fits, with a margin. The turn goes by a block's number among its variable's `Put`s, is spread over the domain,
and moves on in each step. With targets it moves slowly, so that most samples meet theirs. A late box now claims no time.

The first try drew the turn from a lattice, whose count varied by one. One block too many cost the last numbers their last variable, so the count is now exact.

**Cost.** Under such overload a fifth of the time for gathering goes unused. The first light step after it is still thinned.

**Test.** `test_whole_samples_from_all_over_the_domain_are_kept_when_a_fifth_of_a_step_fits` in `tests/plugin/test_short_of_time.py`, for tiles and for pairs.

**Heavy steps among light ones.** Each light step used to end the turn. Now one that needs at most half of the time leaves it as it is. A step is copied whole until it outgrows the light ones by a quarter. From there the turn holds,
also for the blocks already copied, since to keep those would favour them. That copying is in vain, and a step that outgrows the light ones is thinned once though it might have fitted.
`test_heavy_steps_among_light_ones_take_turns_and_the_light_ones_lose_nothing` shows it.

**What is left.** The first two heavy steps are still cut in the order of the `Put`s: a step's size is known only at its end. So are all heavy steps, if those between them need over half of the time.
A first heavy step looks like one that will fit until the time is up, and by then its first blocks are copied and the program may have overwritten them. To thin the second on the strength of one slow step
would drop samples in every run whose first step is slow only for its fresh pages.

**Tried by a second tester.** On a loaded machine the bug's script still failed: the turns began only with the sixth heavy step. The first ones touch fresh pages, so little seemed to fit,
the light steps seemed to need over half of the time, and each ended the turn. A step of at most half a heavy one's size is now also light if its own speed says so.
`test_the_turns_begin_no_later_for_heavy_steps_that_are_slow_at_first` shows it.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
