# Bug 8015: a stager passed `memory_mb`

**How it showed.** Under 512 MB it took 1,151 with 48 MB samples from 16 feeders, and 632 with samples that grew. Under 200 it took 266 with tiny blocks.

**Who found it.** Independent review and testing.

**Cause.** Every link could send one block of any size at once. Nothing bounded the pages in the holes between blocks. And a block was charged 1 kB for objects that take about 2.7.

**Fix.** A link that announces a block of over 2 MB is not read until the memory for transit has room (`Gate.admit`). A block that comes at under 50 MB/s stops counting, so that a paused feeder holds up no other. Once the arena reaches beyond its share of the setting, it gives back the pages of its smallest holes at once (`Arena._sweep`). And `room_for` charges 2 kB more for each block. The three scripts now give 487, 502 and 122 MB.

Several slow or paused senders can still each have part of a large block here, and a stager beside a CUDA trainer gives back no page.

**What failed.** The first try raised `BLOCK_OVERHEAD_BYTES` to 3 kB. That also shrank buffers whose size is set, on nodes with memory to spare, and four tests of their draws failed: with fewer blocks, a heavy rank had 0.89 of its share of the replays.

**Cost.** Large samples may arrive one at a time, and a stager at its limit touches pages again. Neither was timed. A buffer of tiny blocks holds a third as many, unless run.toml sets its size and the node has room.

**Test.** `tests/stager/test_gate.py`, `tests/transport/test_memory.py` and `tests/core/test_memory_budget.py`.

## The second attempt

**Fix.** A slow block no longer stops counting. It borrows its room from the unseen buffer, up to half of that, and the arena's limit falls by what is arriving. Beyond that the next block waits, and a link that has been silent for `lost_after_s` is cut. The case of CUDA stays open, as [N106](bug-n106-pinned-pages.md).

With ten senders of 32 MB samples on a shared link of 240 Mbit/s, and `memory_mb = 400`, the peak fell from 511 MB to 359.

**What failed.** At first it stayed at 395 to 405 MB, and we blamed a rule that always had room for one slow block. The cause was that warmed pages heeded no limit, and no sweep knew of them. Both now do.

**Cost.** Paused senders whose blocks fill that half hold up other large blocks for `lost_after_s`. A full buffer drops more while it lends.

**Test.** `test_slow_blocks_take_only_what_the_buffer_lends_and_silent_ones_make_way`, `test_what_is_warmed_keeps_to_the_limit` and `test_a_lower_limit_takes_effect_though_nothing_more_is_taken`.
