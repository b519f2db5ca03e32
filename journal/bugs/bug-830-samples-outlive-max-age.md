# Bug 830: time on a link did not count towards `max_age_s`

**How it showed.** With `max_age_s = 1`, a stager was paused for 3.5 s. Blocks that had waited in its sockets reached the trainer as fresh, over 3 s old.

**Who found it.** Independent review and testing.

**Cause.** A block's age when it was sent was taken for its age on arrival. And old blocks were dropped only at a tick, so a batch could get in first.

**Fix.** A `Hello` and each block carry their sender's clock. The stager adds the time by which a block took longer than the link's quickest message (`stager/samples/transit.py`), which needs no agreement between clocks.
It drops what is too old before it serves a batch, too. The quickest message's own time on the way is not counted, so that `too_old` is never untrue.

**Cost.** One more field in two messages. With `max_age_s` set, one pass over the unseen blocks whenever a trainer waits for a batch.

**Test.** `tests/protocol/test_max_age.py`.

**What is left.** A delay that a link always has is not counted, so a sample can be served that much past `max_age_s`: a fraction of a millisecond in a cluster.
No exchange of messages can measure it. Make one direction slower and the other as much quicker, and move one clock by the same amount: every reading at both ends stays as it was.
To count the whole round trip would only turn the error round, and drop younger samples as `too_old`. `tests/known/admitted/slow_link_is_left_out_of_the_age.py` shows it.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/guarantees.md#samples-and-their-records), and its script is gone.
