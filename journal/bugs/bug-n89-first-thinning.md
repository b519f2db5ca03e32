# N89: the first thinning held every stager for 90 ms

**How it showed.** That round could lose half of its gradients: see [the stalls](../calm-stalls.md).

**Who found it.** The project's own developers.

**Cause.** A thinning was done in turns of 4,096 blocks, and a usual one has 1,800.

**Fix.** A turn has 512, and batches are served as soon as the last is over. In one buffer of 1,800 blocks, the longest turn fell from 51 ms to 20. The rounds of eight nodes were not timed again.

**Cost.** No batch is served during a thinning, which lasts 2 ms longer for each turn. If over 512 blocks expire just as a batch is drawn, that can wait until the next tick, 0.1 s at most.

**Test.** `test_a_first_thinning_of_the_usual_size_takes_several_turns`.
