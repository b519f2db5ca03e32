# Bug N245: a sound card was rested because its link only trickled

**Found by** the project's own journal: the tests of stripes had to run without detours.

**How it showed.** A link that sent a little one way for a second was broken, and its card rested for 2 s.

**Cause.** A link counted as kept waiting whenever a packet was on its way at a look. With delayed acknowledgements a trickle always has one. Its rate was then taken for the card's, and any trial on another path, or any burst on another stripe, was eight times better.

**Fix.** A link is held up only if nothing was delivered since the last look, or the kernel has bytes that it has not been able to send (`Traffic.is_held_up`). Detours and stripes both go by that.

**What would not do.** Asking whether all that was outstanding at the last look has been delivered since: the kernel gives what is in flight as segments, and on loopback a segment of ten bytes counts for 64 KB.

**Cost.** A slow card is not found while all that its link has to send fits in TCP's window.

**Test.** `test_a_trickle_is_not_taken_for_a_slow_card`, in `tests/transport/test_stripes.py`, on made-up readings. The cause was found by reading, and not shown on real sockets. `tests/transport/test_failing_cards.py` still finds slow and silent cards.
