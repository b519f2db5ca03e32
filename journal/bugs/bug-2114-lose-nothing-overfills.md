# `--lose-nothing` overfilled a buffer of three steps (2114, K48)

**Found by** independent review and testing; the K number is from the project's own documents.

**How it showed.** With steps of 8 MB and 25 MB of room, tiles were dropped as `buffer_full`, and the replay failed.

**Cause.** Two steps could be under way whatever their size, and the next was never compared with the room.

**Fix.** If a window of steps is over 0.3 of the buffer, a step waits until the fill, the puts that it may not show yet, and the step itself fit in 0.85 of the buffer. A step that is larger than all buffers is refused. To wait for those puts to settle instead could hang, since one whose target differs waits for the next step. So a put counts for 1.5 s after it could leave the ring, and again after it has.

A count of `link_lost` that a large ledger leaves unknown hid later losses (K48). It is now read from the ledger at the start and at the end. Samples that a restore undoes still do not fail a replay, since a status cannot tell them from a retrain's.

**Test.** `test_steps_that_nearly_fill_a_buffer_lose_nothing`; `test_a_count_that_a_status_leaves_unknown_is_read_from_the_ledger`.

**Cost.** With such steps, a lossless replay puts at most 0.85 of its buffer in 1.5 s. Where counts are unknown, each rank reads the whole ledger twice.
