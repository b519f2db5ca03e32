# Bug 768: a stager crashes on a block of an era that it has not heard of

**How it showed.** Seed 3599961 of the simulator, with six changes of leader: a `KeyError` as the reservoir let a block go.

**Cause.** A fallen leader had begun era 3, and a peer's copy carried that number. The stager no longer knew it, so the block went to the stratum of era 2, but kept its 3.
When the next leader began an era 3 of its own, the block was looked for there.

**Fix.** A block takes the number of the stratum that it enters. `Reservoir.follow` did that already for the blocks inside.

**Test.** `tests/stager/test_eras.py`.
