# N97: unexpected heavy steps lost the same part of the domain in the plugin

**How it showed.** The first two heavy steps, or all if the steps between were not light, lost their last blocks.

**Who found it.** The project's own documents.

**Cause.** A block must be copied at its `Put`, before the size of the step is known.

**Fix.** A step that runs out of time gives up every second block, also of those that it has. Those need not go into the ring, which buys time to go on. It does so up to four times.

**Cost.** Such a step keeps fewer blocks, and may gather for 306 ms where it had 200.

**What is left.** Beyond about four times the time, the last blocks are still lost.

**Test.** `test_a_first_heavy_step_keeps_blocks_from_all_over_the_domain`.
