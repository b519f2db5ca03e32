# An heir gave a thinned block a wrong `chance` (3117)

**Found by** the project's own [design notes](../opening-flood.md#thinning-at-the-feeder), and listed by independent review and testing. It was never released.

**How it showed.** A feeder dropped the samples that a block was to stand for, and was killed before it had cut all of that block. The feeder that inherited the ring sent the rest with the put's chance: 1 in the test, where 0.25 was true.

**Cause.** The ring's mark passed the dropped samples first and the block later, and only the dead feeder knew the block's share.

**Fix.** One mark passes both, before the drop. An heir finds the whole stretch untouched, or all of it in the dead feeder's name, like a block that was on its link.
Sending the block first would only turn the fault round: the heir would send the samples that the block already stood for.

**Test.** `test_an_heir_sends_none_of_a_block_whose_companions_were_thinned`, in `tests/producer/test_thinning.py`.

**Cost.** A kill can lose one more block of each put that was being thinned. The ring's format is the same.
