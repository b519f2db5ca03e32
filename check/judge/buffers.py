"""A stager sheds only from a buffer at its stated limit, and a fault elsewhere costs it nothing.

For `buffer_full` that is `unseen_mb`. For `thinned`, under overload and with `stock = "steps"`, it is a few
steps' worth of training, and a thinning to it leaves enough to train on until the next step.

The ledger gives a drop no time, so we take the times when the count rose in `status`. At each, the *stock*
is worked out from the records: what had reached a stager, less what trainers had taken and what had
been dropped. Where that is in doubt it errs on the high side, which favours Headrace.
"""

from bisect import bisect
from collections.abc import Iterator
from itertools import accumulate
from operator import attrgetter, itemgetter
from typing import NamedTuple

from check.clients.data import GIANT_KB
from check.judge.evidence import NEVER, Evidence, samples_of
from check.records import Event

SHED = ("buffer_full", "thinned")
FULL = 0.7  # a stager's fill, as last seen. Its samples come in blocks, and are being drawn meanwhile.
REPORTED_WITHIN_S = 3.0
LEAST_PERIOD_S = 2.0  # for which a stock is held, however short the steps are
MARGIN = 0.5  # of a stock in seconds, since each stager goes by its own trainers' pace
SAMPLE_KB = 8  # at most, without its padding, but with its block's share of the index
UNSETTLED_S = 12.0  # for which a fault among the stagers may leave their stocks uneven
OUTSTANDING = 5  # batches of one trainer, which are dropped only if they come back after their block has gone
OUTSTANDING_S = 45.0


class Rise(NamedTuple):
    since: float
    until: float
    samples: int
    has_buffer_full: bool


def judge(ev: Evidence) -> None:
    if not any(fate.reason in SHED for fate in ev.fates.values()):
        return
    if ev.mix["settings"]["staging"].get("stock") == "memory":
        thinned = sum(fate.reason == "thinned" for fate in ev.fates.values())
        ev.check("D13", not thinned, f"{thinned} samples were thinned, with no limit but memory")
    stock, excusable, at_limit = Stock(ev), 0, -NEVER
    unread = any(began < e["t"] < ended for began, ended in _drains(ev) for e in ev.events["fault"])
    shown = any(_shed_in(e) for e in ev.events["status"] if e["live"])
    ev.check("D13", shown or unread, "stagers shed samples, and status never showed any")
    for rise in stock.rises:
        if not (complaint := _complaint(ev, stock, rise)):
            excusable, at_limit = OUTSTANDING * sum(batch for *_, batch in ev.mix["trainers"]), rise.until
        elif rise.samples <= excusable and rise.until < at_limit + OUTSTANDING_S:
            excusable, complaint = excusable - rise.samples, ""
        ev.check(
            "D13",
            not complaint,
            f"{rise.samples} samples were shed by stagers at {rise.until:.1f}, {complaint}",
        )


def _shed_in(status: Event) -> int:
    return sum(status["samples"]["dropped"].get(reason, 0) for reason in SHED)


def _drains(ev: Evidence) -> Iterator[tuple[float, float]]:
    for ending, closed in zip(ev.events["ending"], ev.of("cluster", "closed"), strict=False):
        yield ending["t"], closed["t"]


class Stock:
    def __init__(self, ev: Evidence) -> None:
        taken = {key: e["t"] for e in ev.events["took"] for key in samples_of(e)}  # the last time
        self._takes = sorted(taken.values())
        arrivals, departures = [], []
        for key, fate in ev.fates.items():
            if (put := ev.put_of.get(key)) and key not in ev.dropped_by_rank:
                if fate.reason in SHED:
                    arrivals.append(put["t"])
                elif (
                    key in taken
                    or fate.reason in ("lost", "link_lost", "too_old", "run_ended")
                    or fate.state == "open"
                ):
                    arrivals.append(put["t"])
                    departures.append(taken.get(key, put["t"] + 60))
        self._arrivals, self._departures = sorted(arrivals), sorted(departures)
        self._dropped = len(arrivals) - len(departures)
        self.rises = list(self._rises(ev))
        self._risen = [0, *accumulate(rise.samples for rise in self.rises)]

    def _rises(self, ev: Evidence) -> Iterator[Rise]:
        """A crash can set the running count back. What it never showed was dropped after the last reading."""
        seen_at, seen, total, seen_full = ev.events["spawn"][0]["t"], 0, 0, 0
        for e in ev.events["status"]:
            if e["live"]:
                full = e["samples"]["dropped"].get("buffer_full", 0)
                if (count := _shed_in(e)) > seen:
                    total += count - seen
                    yield Rise(seen_at - REPORTED_WITHIN_S, e["t"], count - seen, full > seen_full)
                seen_at, seen, seen_full = e["asked"], count, full
        if self._dropped > total:
            full = sum(fate.reason == "buffer_full" for fate in ev.fates.values())
            yield Rise(
                seen_at - REPORTED_WITHIN_S, ev.final["t"], self._dropped - total, full > 0 == seen_full
            )

    def at(self, moment: float) -> int:
        to_come = self._risen[-1] - self._risen[bisect(self.rises, moment, key=attrgetter("until"))]
        dropped = max(0, self._dropped - to_come)
        return bisect(self._arrivals, moment) - bisect(self._departures, moment) - dropped

    def most(self, since: float, until: float) -> int:
        return self.at(since) + bisect(self._arrivals, until) - bisect(self._arrivals, since)

    def intake(self, since: float, until: float) -> float:
        """In samples a second."""
        since = max([since, *self._takes[:1]])
        taken = bisect(self._takes, until) - bisect(self._takes, since)
        return taken / (until - since) if until > since else NEVER


def _complaint(ev: Evidence, stock: Stock, rise: Rise) -> str:
    mix, (since, until, *_) = ev.mix, rise
    staging, unsettled = mix["settings"]["staging"], _is_unsettled(ev, since, until)
    if unsettled:  # a stager that was out of touch reports late
        since -= OUTSTANDING_S + UNSETTLED_S
    readings = [e for e in _between(ev.events["status"], since, until + 1) if e["live"]]
    fill = max((member["fill"] for e in readings for group in e["groups"] for member in group), default=0)
    most = stock.most(since, until)
    giants = any(e["what"] == "giant" and since - OUTSTANDING_S < e["t"] < until for e in ev.events["order"])
    most_mb = most * (SAMPLE_KB + max(mix["pad_kb"], GIANT_KB * giants)) / 1000
    if most_mb >= FULL * staging["unseen_mb"] and (fill >= FULL or unsettled):
        return ""
    overloaded = any(e["keep_rate"] < 1 or e["phase"] != "running" for e in readings) or not readings
    if staging.get("stock") == "memory" or not overloaded:
        return f"with no limit but memory, a stock of {most}, and no stager over {fill:.0%} full"
    if rise.has_buffer_full and most_mb < MARGIN * staging["unseen_mb"]:
        return f"some as buffer_full, which has no limit but memory, from at most {most_mb:.1f} MB"
    if unsettled or giants:
        return ""
    period_s = max(mix["step_s"], LEAST_PERIOD_S)
    intake = min(stock.intake(since - period_s, since), stock.intake(since, until))
    if intake == NEVER:
        return "by a limit in steps, before any trainer had taken a sample"
    if most < MARGIN * intake * (mix["step_s"] + period_s):
        return f"from a stock of at most {most}, while trainers took {intake:.0f} a second"
    wait_s = next((e["t"] - until for e in _between(ev.events["step"], until, until + mix["step_s"])), 0)
    if (left := stock.at(until)) < MARGIN * intake * (wait_s - 1) and wait_s > LEAST_PERIOD_S:
        return f"which left {left} for {wait_s:.1f} s, while trainers took {intake:.0f} a second"
    return ""


def _between(events: list[Event], since: float, until: float) -> list[Event]:
    return events[bisect(events, since, key=itemgetter("t")) : bisect(events, until, key=itemgetter("t"))]


def _is_unsettled(ev: Evidence, since: float, until: float) -> bool:
    """Whether more than one keeper, or anything else, was struck. One stager may then have all the stock."""
    lasting: dict[str, int] = {"cut": 0, "frozen": 0}
    for e in ev.events["signal"] + ev.events["cut"] + ev.events["mended"] + ev.events["order"]:
        sides = e.get("sides", [e.get("nodes", ["an order"])])
        if e["t"] < until and not any(
            all(node.startswith("k") for node in side) and len(side) < 2 for side in sides
        ):
            if e["t"] + e.get("seconds", 0) * e.get("steps", 1) > since - UNSETTLED_S:
                return True
            lasting["cut"] += {"cut": 1, "mended": -1}.get(e["e"], 0)
            lasting["frozen"] += {"SIGSTOP": 1, "SIGCONT": -1}.get(e.get("signal", ""), 0)
    return max(lasting.values()) > 0
