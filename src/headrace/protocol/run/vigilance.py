"""Has silences noticed sooner, for as long as that pays.

Rounds stand still from when an owner stops until it is suspected, and the leader's heartbeats are slow in a
large grid, as is its patience with a large model. So while the leader is *alert*, stagers also send *pulses*
to their row's relays, which *accuse* a mate whose pulses stop (`PulseWatch`). The leader suspects that one
until it hears from it again. Pulses take CPU, and each vain accusation costs a second attempt. So the leader
is alert only while pauses are frequent, and few of the silences that it finds are mere hiccups.

Among hundreds of busy stagers some always miss a few quick pulses. So a large grid's are as far apart as its
sound stagers have lately been silent, and if that is much of a round there are none.
"""

import heapq

HASTE = 4  # while it is alert, the least heartbeat is so many times shorter
ALERT_FROM, MOST = 1.5, 4.0  # pauses, less hiccups
HICCUP = 0.5  # what one costs, in pauses that were noticed sooner
HALF_LIFE_S = 5.0
LEAST_PULSE_S, PULSE_SHARE = 0.008, 0.02  # of a round
LONGEST_PULSE_SHARE = 0.1
MISSED_PULSES = 2
NOTICED_SHARE = MISSED_PULSES * PULSE_SHARE
LONGEST_LAPSE, LAPSE_FADING = 8, 0.999  # in pulses, as any longer is a pause; and with each pulse
DOUBTED_FROM = 1.5  # recent accusations of one stager that proved vain, as on a lossy link


class Vigilance:
    def __init__(self, now: float) -> None:
        self._pauses, self._counted_at = 0.0, now
        self._early, self._paused = set[int](), set[int]()
        self._vain: dict[int, float] = {}  # by stager; the latest counts until it proves true

    @property
    def haste(self) -> int:
        return HASTE if self._pauses >= ALERT_FROM else 1

    def pulse_s(self, round_s: float, delay_s: float, sound_silence_s: float) -> float:
        """The time between pulses, or 0 for none. A healthy link may hold one up for `delay_s`."""
        if self.haste == 1 or sound_silence_s > LONGEST_PULSE_SHARE * round_s:
            return 0.0
        return max(LEAST_PULSE_S, PULSE_SHARE * round_s, delay_s / MISSED_PULSES, sound_silence_s)

    def heeds(self, stager: int) -> bool:
        """Call with each accusation."""
        vain = self._vain.get(stager, 0.0)
        self._vain[stager] = min(vain + 1, MOST)
        return vain < DOUBTED_FROM

    def note(self, silent: set[int], paused: set[int], now: float, worth: float = 1.0) -> None:
        """The `paused` are those of the silent that have left a heartbeat unanswered for long.

        A pause is `worth` more where heartbeats are so many times rarer, and would find it that much later.
        """
        fading = 0.5 ** ((now - self._counted_at) / HALF_LIFE_S)
        # One stager's many hiccups show a bad link, for which it is doubted. They say nothing of the rest.
        hiccups = {stager for stager in self._early - silent if self._vain.get(stager, 0.0) <= 1}
        self._vain = {s: vain * fading for s, vain in self._vain.items() if s not in paused and vain > 0.1}
        self._pauses *= fading
        self._pauses += worth * bool(paused - self._paused) - HICCUP * len(hiccups)
        self._pauses = min(max(0.0, self._pauses), worth * MOST)
        self._early, self._paused, self._counted_at = silent - paused, paused, now


class PulseWatch:
    """A relay's. It counts its own ticks and not seconds, so one that has stood still accuses nobody.

    On a lossy link, the mate's or its own, pulses *lapse* and then come after all. It waits twice as long
    again as that mate's lately have, or any two mates'.
    """

    def __init__(self) -> None:
        self._heard_in: dict[int, int] = {}  # by mate
        self._lapses: dict[int, float] = {}  # likewise
        self._silent: set[int] = set()
        self._ticks = 0

    def hear(self, mate: int) -> None:
        lapse = self._ticks - self._heard_in.get(mate, self._ticks)
        is_lapse = MISSED_PULSES < lapse <= LONGEST_LAPSE
        self._lapses[mate] = max(LAPSE_FADING * self._lapses.get(mate, 0.0), lapse * is_lapse)
        self._heard_in[mate] = self._ticks

    def rest(self) -> None:
        """No more pulses are due, for now."""
        self._heard_in = {}

    def tick(self, mates: int) -> tuple[int, ...]:
        """Those that have just fallen silent. Each is named once."""
        self._ticks += 1
        shared = heapq.nlargest(2, [0.0, 0.0, *self._lapses.values()])[1]
        silent = {
            mate
            for mate, tick in self._heard_in.items()
            if self._ticks - tick > MISSED_PULSES + int(2 * max(shared, self._lapses[mate]))
        }
        gone, self._silent = tuple(sorted(silent - self._silent)), silent
        return gone if 2 * len(gone) <= mates + 1 else ()  # or its own link is in doubt
