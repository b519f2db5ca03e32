# Bug 8019: as an overload began, small samples were starved

**How it showed.** While the load was in doubt, 46% of the tiles were used, and 8% of the particles.

**Who found it.** Independent review and testing.

**Cause.** Blocks were opened with equal chances, and closed as they joined the backlog. A block of one tile had been used by then, and one of a thousand particles had not.

**Fix.** While a backlog grows, and the longest newer block has over four times the samples of the shortest, fresh samples are drawn from all newer blocks, each sample with the same chance.

**Cost.** In that time, a pass over the newer blocks at most once a tick, and more blocks that are half used.

**Test.** `tests/stager/test_unseen_buffer.py`.
