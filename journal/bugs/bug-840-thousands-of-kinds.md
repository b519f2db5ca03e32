# Bug 840: of thousands of kinds in a step, the last get no slot (K28)

**How it showed.** A ring's table holds 3,968 puts. With more kinds than that in a step, the first are always kept, and the last always dropped as `ring_full`.

**Who found it.** The project's own developers.

**Cause.** A kind's boxes take turns for slots ([807](bug-807-boxes-kept-unevenly.md)), but each kind's part is rounded up. So a kind with one put a step takes the next free slot.

**Fix.** None was tried. Rounding at random is not enough, as each kind that is passed over needs a slot for its tally.

**Test.** `tests/known/admitted/first_kinds_take_the_rings_slots.py`, which is expected to fail.

**Ended.** A rank has at most 256 kinds: see [crowded steps and slow notes](../crowded-steps.md).
