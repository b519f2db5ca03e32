"""How long a block was held up on a link, which counts towards its age.

Two nodes' clocks do not agree. But the time of arrival by one, less the time of sending by the other, is a
constant plus the time on the way. So a message was held up by as much as that difference exceeds the least
that the link has shown. What the quickest message took is not counted, so no sample is taken to be older
than it is.
"""

import math

MOST_DRIFT = 1e-3  # between the rates of two clocks. NTP steers each by at most half of this.


class Transit:
    def __init__(self) -> None:
        self._least_s, self._heard_at = math.inf, 0.0

    def delay_s(self, sent_at: float | None, now: float) -> float:
        """Call for each message as it arrives. `sent_at` is by the sender's clock, and `now` by ours."""
        if sent_at is None:
            return 0.0
        difference_s = now - sent_at
        self._least_s = min(difference_s, self._least_s + MOST_DRIFT * (now - self._heard_at))
        self._heard_at = now
        return difference_s - self._least_s
