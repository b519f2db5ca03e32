# Bug 830: time on a link did not count towards `max_age_s`

**How it showed.** With `max_age_s = 1`, a stager was paused for 3.5 s. Blocks that had waited in its sockets reached the trainer as fresh, over 3 s old.

**Who found it.** Independent review and testing.

**Cause.** A block's age when it was sent was taken for its age on arrival. And old blocks were dropped only at a tick, so a batch could get in first.

**Fix.** A `Hello` and each block carry their sender's clock. The stager adds the time by which a block took longer than the link's quickest message (`stager/transit.py`), which needs no agreement between clocks.
It drops what is too old before it serves a batch, too. The quickest message's own time on the way is not counted, so that `too_old` is never untrue.

**Cost.** One more field in two messages. With `max_age_s` set, one pass over the unseen blocks whenever a trainer waits for a batch.

**Test.** `tests/protocol/test_max_age.py`.
