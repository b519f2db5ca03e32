"""A sample that spans ranks is dropped for its pieces only with a cause, and arrives only if they fit."""

from collections import defaultdict
from itertools import pairwise

from check.clients import fields
from check.clients.data import PAIRED, target_steps
from check.judge.evidence import Evidence
from check.judge.outages import AFTERMATH_S, Outage, outages, recovered_at, rough_closings
from check.judge.samples import CRAMPED, perhaps_put
from check.records import Event

OF_PIECES = ("piece_dropped", "piece_missing", "boxes_differ")
PATIENCE_S = 4.0  # the least for which a feeder waits for a box. One may leave its ring after half of that.
RATE_JUMP = 1.5  # between two readings of the keep rate. Ranks allow for a factor of 2, but it may not show.


def judge(ev: Evidence) -> None:
    if not ev.fates or not any(put["kind"] in fields.RULES for put in ev.puts.values()):
        return
    pieces = Pieces(ev)
    for key, fate in ev.fates.items():
        if fate.reason in OF_PIECES:
            put = ev.put_of.get(key) or next(iter(perhaps_put(ev, key)), None)
            true = put and key[3] in fields.RULES and pieces.explain(put, fate.reason)
            ev.check("D17", true, "{} is dropped as {}, and the records show no cause", key, fate.reason)
    for key in ev.used.keys() | ev.scored:
        if key[3] in fields.RULES and (put := ev.put_of.get(key)):
            ev.check("I9", pieces.may_be_whole(put, key[4]), "{} arrived, but its boxes do not fit", key)


class Pieces:
    def __init__(self, ev: Evidence) -> None:
        self.ev = ev
        self._by_step: dict[tuple[int, str, int], list[Event]] = defaultdict(list)
        self._begun: dict[tuple[int, str, int], list[Event]] = defaultdict(list)  # and perhaps not offered
        for found, puts in (self._by_step, ev.events["put"]), (self._begun, ev.unfinished):
            for put in (put for put in puts if "history" in put):
                found[put["history"], put["kind"], put["step"]].append(put)
        # A stager or a trainer has no part in joining.
        blows = (each for each in outages(ev) if each.kind in ("feeder", "keeper", "node"))
        joining = zip(ev.events["attaching"], ev.of("cluster", "attached"), strict=False)
        self._upsets = [
            *((_felt_from(ev, each), recovered_at(ev, each)) for each in blows),
            *((asked["t"], done["t"]) for asked, done in joining),
            *rough_closings(ev),
        ]
        self._cramped_at = [put["t"] for put in ev.events["put"] if CRAMPED & set(put["dropped"])]
        self._rates = [(e["t"], e["keep_rate"]) for e in ev.events["status"] if e["live"]]
        self._verdicts: dict[tuple[int, str, int, str], bool] = {}

    def explain(self, put: Event, reason: str) -> bool:
        if (key := (put["history"], put["kind"], put["step"], reason)) not in self._verdicts:
            self._verdicts[key] = self._explain(put, reason)
        return self._verdicts[key]

    def _explain(self, put: Event, reason: str) -> bool:
        steps = self._steps(put)
        if reason == "boxes_differ":
            return any(_differ(self._by_step[step] + self._begun[step]) for step in steps)
        times = [each["t"] for step in steps for each in self._by_step[step]] or [put["t"]]
        since, until = min(times) - AFTERMATH_S, max(times) + AFTERMATH_S
        if any(began < until and since < ended for began, ended in self._upsets):
            return True
        wait_s = PATIENCE_S if reason == "piece_missing" else PATIENCE_S / 2
        if any(_is_short(self._by_step[step], wait_s) for step in steps):
            return True
        rates = [rate for at, rate in self._rates if since < at < until]
        return reason == "piece_dropped" and (
            any(since < at < until for at in self._cramped_at)
            or max(rates, default=0) > RATE_JUMP * min(rates, default=0)
        )

    def may_be_whole(self, put: Event, index: int) -> bool:
        """Whether each of its rows was put in each of its steps, with the same scalars."""
        corner = fields.owned(put["kind"], put["step"], fields.Slab(*put["slab"]))[index - put["first"]]
        rows = set(fields.places(put["kind"], corner)[0].tolist())
        for step in self._steps(put):
            by_nudge = defaultdict[int, set[int]](set)
            for each in self._by_step[step] + self._begun[step]:
                by_nudge[each["nudge"]].update(range(*each["slab"]))
            if not any(rows <= its for its in by_nudge.values()):
                return False
        return True

    def _steps(self, put: Event) -> list[tuple[int, str, int]]:
        later = target_steps(put["step"], self.ev.mix["targets"]) if put["kind"] in PAIRED else []
        return [(put["history"], put["kind"], step) for step in (put["step"], *later)]


def _felt_from(ev: Evidence, outage: Outage) -> float:
    """A process that leaves at a close costs nothing that was put before it left."""
    has_left = outage.is_absence and any(began < outage.began < end for began, end in ev.closings)
    return outage.began + AFTERMATH_S * has_left


def _differ(puts: list[Event]) -> bool:
    boxes = sorted((*put["slab"], put["nudge"]) for put in puts if put["slab"][0] < put["slab"][1])
    return any(one[1] > other[0] or one[2] != other[2] for one, other in pairwise(boxes))


def _is_short(puts: list[Event], wait_s: float) -> bool:
    """Whether a step still had a gap so long after its first box. The puts are in the order of time."""
    rows = {row for put in puts if put["t"] < puts[0]["t"] + wait_s for row in range(*put["slab"])}
    return len(rows) < fields.DOMAIN[0]
