# Three million small tiles in a put crashed every feeder (7105)

**Found by** independent review and testing.

**How it showed.** With `tile=(1, 1, 1)` and `halo=2`, slabs of 4 x 900 x 900 cells ended both feeders with "this WantPieces is too large to send". Each heir read the same put and ended likewise, and all 6,480,000 samples were lost.

**Cause.** A put was joined in one piece, so one request had the corners of all its unfinished tiles. So did the arrays that keep track of them, and the turn of the event loop that made those.

**Fix.** A put is joined in parts, one after another. A part is a stretch of its priorities, with at most 16 MiB of bookkeeping: about 35,000 tiles of three axes. Once a part has been cut into blocks, the put leaves the backlog, and its next part is due before any other put. Each part has an assembly of its own, so a late answer about one cannot be taken for an answer about the next.

| Other option | Why not |
|---|---|
| Page only the request | It would have left the memory (7106) and the long turn. |
| Join several parts of a put at once | The ring has one mark for what has been sent of a put, on which an heir relies. Parts must leave, or be dropped, in order. |

**Cost.** One round of requests for each part. A part that fails is dropped with all later ones, but earlier ones may have left. Priorities are spread over the whole box, so that is no bias in space unless a part has only a few tiles. No format changed.

**Tests.** `test_no_request_grows_with_a_puts_tiles_and_an_heir_goes_on_between_two_parts` in `tests/spanning/test_crowding.py`. `test_it_is_the_same_in_many_slabs_and_pages_and_without_c` in `test_cases.py` now has small parts too.
