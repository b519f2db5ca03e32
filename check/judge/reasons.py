"""Each sample's final fate is what happened to it. buffers.py and spanning.py judge their own reasons."""

from bisect import bisect
from collections import Counter
from functools import cached_property
from operator import itemgetter

from check.clients.data import PAIRED, RULES
from check.judge.buffers import SHED
from check.judge.evidence import NEVER, UNKNOWN, Evidence, Fate, Sample, fresh_of, process_of, samples_of
from check.judge.forgetting import lives_at_stake, names
from check.judge.outages import AFTERMATH_S, LONGEST_FAULT_S, Outage, outages, recovered_at, rough_closings
from check.judge.samples import CRAMPED, perhaps_put
from check.judge.spanning import OF_PIECES
from check.records import Event

FATAL_DEATHS, FATAL_PUT_DEATHS = 3, 5
UNWANTED = ("keep_rate", "run_ended")  # by this run, whatever the rank did for another
NOTICED_S = 6  # for which a feeder may still send to a stager that has gone
FEEDERS_MB, FULL = 64, 0.9  # of `memory_mb`, the rings have the rest. They grow between two readings.
READ_WITHIN_S = 0.5
HEARD_S = 2  # within which a feeder has the keep rate that `status` shows
OF_TARGETS = ("no_target", "target_dropped", "held_out_overlap")


def judge(ev: Evidence) -> None:
    if not (fates := ev.fates):
        return
    for key in ev.used:
        fate = fates.get(key, UNKNOWN)
        ev.check("F2", fate.state == "used", "{} is in the final model, and the ledger says {}", key, fate)
    causes = Causes(ev)
    for key, fate in fates.items():
        causes.check(key, fate)
    reasons = ev.figures["fates"] = Counter(fate.reason or fate.state for fate in fates.values())
    if ev.mix["calm"] and ev.mix["light"]:
        ev.check(
            "D7",
            set(reasons) <= {"used", "held_out", "no_target", "held_out_overlap"},
            f"a light load ended as {dict(reasons)}",
        )
    if ev.events["settled"] and not any(ev.mix[key] for key in ("members", "stop", "closing_fault")):
        late = (key for key, put in ev.put_of.items() if put["t"] > ev.events["settled"][-1]["t"])
        ranks = {key[0] for key in late if fates.get(key, UNKNOWN).state in ("used", "held_out")}
        ev.check("R8", len(ranks) == ev.mix["ranks"], f"after the faults only ranks {ranks} were trained on")


class Causes:
    """What the records say could have cost a sample its use."""

    def __init__(self, ev: Evidence) -> None:
        self.ev = ev
        self.odd = {(key, g["odd"]) for g in ev.gradients.values() if g["odd"] for key in samples_of(g)}
        self.cramped = {put["rank"] for put in ev.puts.values() if CRAMPED & set(put["dropped"])}
        self.outages = outages(ev)
        self.blows = [each for each in self.outages if each.kind != "trainer" and not each.is_absence]
        for e in ev.events["ended politely"]:  # such a stager hands everything on
            own = (each for each in self.blows if (each.kind, each.node) == ("stager", e["node"]))
            self.blows.remove(
                min((each for each in own if each.began >= e["t"]), key=lambda each: each.began)
            )
        self.undone = {
            key
            for c, g in ev.gradients.items()
            if c not in ev.tally and ev.outcomes.get(c, {"status": "applied"})["status"] == "applied"
            for key in fresh_of(g)
        }
        self.rough_closings = rough_closings(ev)
        self.cut_short_until = max((end + 15 for _, end in self.rough_closings), default=0)
        self._upsets: dict[str, list[tuple[float, float]]] = {}

    @cached_property
    def _died_with(self) -> list[set[Sample]]:
        """For each trainer: the fresh samples that it held, if it was killed or failed."""
        ev, deaths = self.ev, []
        died = {e["life"] for e in ev.events["exit"] if e["code"]}
        for life in ev.trainers:
            held: set[Sample] = set()
            for e in ev.lives[life] if process_of(life) in died and f"{life}+" not in ev.lives else ():
                if e["e"] == "took":
                    held.update(samples_of(e))
                elif e["e"] == "outcome" or e.get("odd") == "skip":
                    held.difference_update(samples_of(ev.gradients[e["c"]]))
                elif e["e"] in ("interrupted", "closed"):
                    held.clear()
            deaths.append(held)
        return deaths

    @cached_property
    def deaths(self) -> Counter[Sample]:
        return Counter(key for held in self._died_with for key in held)

    @cached_property
    def put_deaths(self) -> Counter[tuple[int, int, int, str]]:
        """By rank, incarnation, step and kind."""
        return Counter(put for held in self._died_with for put in {key[:4] for key in held})

    @cached_property
    def died_in(self) -> set[tuple[str, int, int]]:
        """The life, incarnation and step of the last put of each rank that did not finish."""
        last = {e["by"]: (e["by"], e["inc"], e["step"]) for e in self.ev.events["put"]}
        finished = {e["by"] for e in self.ev.of("rank", "closed")}
        return {last[life] for life in last.keys() - finished}

    @cached_property
    def forgets(self) -> list[tuple[Event, dict[Sample, int]]]:
        return [(order, lives_at_stake(self.ev, order)) for order in self.ev.events["forgetting"]]

    @cached_property
    def left_in_full_memory(self) -> set[str]:
        """The ranks whose feeder still had their ring after their exit, while its rings filled memory."""
        ev = self.ev
        memory_mb = ev.mix["settings"]["simulation"]["memory_mb"]
        full_bytes = FULL * (memory_mb - max(FEEDERS_MB, memory_mb / 8)) * 2**20
        left_at = {e["life"]: e["t"] for e in ev.events["exit"]}
        full = (e for e in ev.events["rings"] if e["nbytes"] >= full_bytes)
        return {life for e in full for life in e["of"] if e["t"] > left_at.get(life, NEVER) - READ_WITHIN_S}

    def check(self, key: Sample, fate: Fate) -> None:
        ev, put = self.ev, self.ev.put_of.get(key)
        ev.check("D3", put or perhaps_put(ev, key), "nobody put {}", key)
        if (told := ev.dropped_by_rank.get(key)) and fate.state != "open":
            true = fate.reason == told or (
                ev.mix["attached"] and fate.reason in UNWANTED and self._happened(key, put, fate.reason)
            )
            ev.check("D4", true, "{} is {} in its receipt, and {} in the ledger", key, told, fate)
        elif fate.state == "used":
            if ev.check(
                "F2",
                key in ev.used,
                "{} is called used in {}, and is not in the final model",
                key,
                fate.version,
            ):
                true = fate.version == ev.used[key] or (fate.version is None and ev.mix["shrink"])
                ev.check("F3", true, "{} was used in {}, not {}", key, ev.used[key], fate.version)
        elif fate.reason in ("lost", "link_lost"):
            ev.check(
                "F7",
                fate.process and self._was_hit(fate, put),
                "{} is {} with {}, which nothing had hit",
                key,
                fate.reason,
                fate.process,
            )
        elif fate.reason in OF_TARGETS and put:
            true = key[3] in PAIRED and self._lacked_a_target(put, fate.reason)
            ev.check("D6", true, "{} is dropped as {}, which is not true of its targets", key, fate.reason)
        elif fate.state == "dropped" and fate.reason not in OF_PIECES:
            ev.check("D5", self._happened(key, put, fate.reason), "{} is {}, which did not happen", key, fate)

    def _near(self, put: Event, some: list[Outage]) -> list[Outage]:
        """Those that could bear on this put. A feeder on another node never has it."""
        own = self.ev.node_of[put["by"]]
        return [each for each in some if each.node == own or not each.node.startswith("s")]

    def _was_hit(self, fate: Fate, put: Event | None) -> bool:
        """A stager may hold a sample for any time. A feeder sends it soon, unless a fault prevents that."""
        blows, since, until = self.blows, 0.0, NEVER
        if put:
            blows, since = self._near(put, blows), put["t"] - NOTICED_S
            until = put["t"] + (LONGEST_FAULT_S if self._was_upset(put) else AFTERMATH_S)
        cut_short = any(began < until and since < end for began, end in self.rough_closings)
        if fate.reason == "link_lost":
            return cut_short or any(each.overlaps(since, until) for each in blows)
        node = (fate.process or "").split(" ")[0].split("-")[-1]
        if put and cut_short and node == self.ev.node_of[put["by"]]:
            return True
        return any(each.overlaps(since, NEVER) for each in blows if each.node == node)

    def _was_upset(self, put: Event) -> bool:
        """Whether this run was starting or ending about then, or it or the put's feeder had a fault."""
        ev = self.ev
        if (node := ev.node_of[put["by"]]) not in self._upsets:
            joining = zip(ev.events["attaching"], ev.of("cluster", "attached"), strict=False)
            self._upsets[node] = [
                *((each.began, recovered_at(ev, each)) for each in self._near(put, self.outages)),
                *((e["t"], e["t"] + e.get("seconds", 0)) for e in ev.events["order"]),
                *((asked["t"], done["t"]) for asked, done in joining),
                *ev.closings,
            ]
        return any(began - AFTERMATH_S < put["t"] < end + AFTERMATH_S for began, end in self._upsets[node])

    def _was_shedding(self, put: Event) -> bool:
        """By a reading near the put; or by either of the two that it lies between, up to twice as far off."""
        readings, t = self.ev.events["status"], put["t"]
        first, before, after, last = (
            bisect(readings, t + by, key=itemgetter("t")) for by in (-AFTERMATH_S, -HEARD_S, 0, AFTERMATH_S)
        )
        near = readings[max(0, min(first, before - 1)) : max(last, after + 1)]
        return any(e["live"] and e["keep_rate"] < 1 and abs(e["t"] - t) < 2 * AFTERMATH_S for e in near)

    def _lacked_a_target(self, put: Event, reason: str) -> bool:
        later, cramped = self.ev.targets_of(put), put["rank"] in self.cramped
        if reason == "target_dropped":
            uncopied = any(p and not p["kept"] and (cramped or "run_ended" in p["dropped"]) for p in later)
            return uncopied or (None in later and (self.ev.mix["interrupts"] or cramped))
        if reason == "no_target":  # particles may be in any put of a step, so they need all of it
            by_id = "match" in RULES.get(put["kind"], {})
            return any(not p or (by_id and (p["by"], p["inc"], p["step"]) in self.died_in) for p in later)
        return bool(self.ev.mix["held_out"])  # held_out.py asks more

    def _happened(self, key: Sample, put: Event | None, reason: str | None) -> bool:
        match reason:
            case "skipped":
                return (key, "skip") in self.odd
            case "non_finite":
                return (key, "nan") in self.odd
            case "rolled_back":
                return key in self.undone
            case "run_ended":
                return not put or put["t"] < self.cut_short_until
            case "too_old":
                return "max_age_s" in self.ev.mix["settings"].get("drops", {})
            case "keep_rate" if put and self.ev.mix["attached"]:
                return self._was_shedding(put) or self._was_upset(put)
            case "lagged" if put and self.ev.mix["attached"]:
                return self._was_upset(put)
            case "ring_full" if put:  # which its receipt calls kept
                return put["by"] in self.left_in_full_memory
            case "forgotten":
                return any(
                    names(self.ev, order, key, lives.get(key[:2], -1) if put else -1)
                    and (key[:2] in lives or not put)
                    for order, lives in self.forgets
                )
            case "fatal":
                return self.deaths[key] >= FATAL_DEATHS
            case "fatal_put":  # only this kind's samples get trainers killed: see faults/samples.py
                return key[3] == "deadly" and self.put_deaths[key[:4]] >= FATAL_PUT_DEATHS
        return reason in SHED or (reason is not None and not put)  # with no receipt, a rank's own
