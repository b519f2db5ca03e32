# A `domain` took more of the simulation's memory than was promised (7106)

**Found by** independent review and testing.

## The ring

**How it showed.** After 25 s with no stager, a ring took 904 MB where a backlog may take 114 MB.

**Cause.** Boxes wait for other nodes even in a healthy run, so the ring grew to twice what was in use at each put. A backlog so fed its own growth, in Python and in C.

**Fix.** That growth stops at what the rank has put in two *spells*, each as long as a window and a second. That is twice what waits in a healthy run. Bytes are counted rather than worked out from the last step's length, since a ring does not shrink, and two quick steps would have raised it for good.

**Cost.** With default settings, a rank that runs far ahead of the others, or whose lender is cut off, now finds its ring full where any other backlog would. A fast `domain` may still have more than an eighth of the share, which the guide to the settings now says.

## The feeder

**How it showed.** Under `memory_mb = 200`, a feeder grew by 1,018 MB in order to find that a put of 4 million tiles did not fit.

**Cause.** It laid out all tiles before it looked at the room, and then counted about half of what that took.

**Fix.** A put is joined in parts (7105), whose size is chosen from the room before anything is made. The count now has each box's real parts, the joiner's copy of them, and what sorting takes. A part whose cells or particles do not fit is halved, so a put is refused only if one sample does not fit.

**Left.** The order of a weighted put's winners is made at once and is not charged: 8 bytes each, for at most 4,194,304. Borrowed particles are charged only once they have come, so one part's may pass the bound for a moment before it is halved.

**Tests.** `test_a_backlog_of_boxes_does_not_feed_its_rings_growth` and `test_a_put_that_is_too_large_for_the_stated_memory_is_joined_in_parts` in `tests/spanning/test_crowding.py`.
