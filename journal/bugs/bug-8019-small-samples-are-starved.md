# Bug 8019: as an overload began, small samples were starved

**How it showed.** While the load was in doubt, 46% of the tiles were used, and 8% of the particles.

**Who found it.** Independent review and testing.

**Cause.** Blocks were opened with equal chances, and closed as they joined the backlog. A block of one tile had been used by then, and one of a thousand particles had not.

**Fix.** While a backlog grows, and the longest newer block has over four times the samples of the shortest, fresh samples are drawn from all newer blocks, each sample with the same chance.

**Cost.** In that time, a pass over the newer blocks at most once a tick, and more blocks that are half used.

**Test.** `tests/stager/test_unseen_buffer.py`.

**Also.** On the shifted draws, the old rule gave a rank with a weight of 3 only 2.46 times the others' share. Unlike weights now take the new rule too, which gave 2.82 to 3.09 on three seeds. And a block that a trainer had died with waited for a random turn, so that an overload could thin it before its third death. It is now opened at once.
