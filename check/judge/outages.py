"""When each fault was at work, and on what. A loss or a doubt needs one that could have caused it."""

from typing import NamedTuple

from check.judge.evidence import Evidence, process_of
from check.records import Event

AFTERMATH_S = 10  # for a process to start, a link to come back, or a ring to be sent
LONGEST_FAULT_S, RECOVERY_S = 80, 60


class Outage(NamedTuple):
    began: float
    ended: float
    kind: str  # of process; or "node", for its network or its disk
    node: str
    is_absence: bool = False  # no blow, but the time between two lives

    def overlaps(self, since: float, until: float) -> bool:
        return self.began < until and since < self.ended


def outages(ev: Evidence) -> list[Outage]:
    """Of this run's own processes and nodes, and of the feeders. A rank's fault is none."""
    found = []
    for e in ev.blows:
        ended = _lifted_at(ev, e)
        hit = [(life.split("-")[0], ev.node_of.get(life, "")) for life in e.get("lives", [])]
        found += [Outage(e["t"], ended, *each) for each in hit or [("node", node) for node in e["nodes"]]]
    found += _absences(ev)
    return [each for each in found if each.kind != "rank"]


def _absences(ev: Evidence) -> list[Outage]:
    """From each life's exit until its successor was started. A role's first start counts too."""
    found, left_at = [], dict[str, Event]()
    for e in sorted(ev.events["spawn"] + ev.events["exit"], key=lambda e: e["t"]):
        role = e["life"].split(".")[0]
        if e["e"] == "exit":
            left_at[role] = e
        else:
            found.append(Outage(left_at.pop(role, e)["t"], e["t"], role.split("-")[0], e["node"], True))
    # A retrain's old trainers and a fault's guests have no successor, and nothing waits for one.
    found += [Outage(e["t"], e["t"], role.split("-")[0], e["node"], True) for role, e in left_at.items()]
    return [each for each in found if each.kind != "follower"]


def _lifted_at(ev: Evidence, blow: Event) -> float:
    if blow["e"] == "cut":
        ends = [e for e in ev.events["mended"] if e["nodes"] == blow["nodes"]]
    elif blow.get("signal") == "SIGSTOP":
        ends = [
            e
            for e in ev.events["signal"]
            if e["signal"] in ("SIGCONT", "SIGKILL") and set(e["nodes"]) & set(blow["nodes"])
        ]
    else:
        ends = []
    return float(min((e["t"] for e in ends if e["t"] > blow["t"]), default=blow["t"]))


def recovered_at(ev: Evidence, outage: Outage) -> float:
    """When training went on after it, and samples passed its node again. R1 bounds the wait."""
    updates = (e for e in ev.events["version"] if e["how"] == "update")
    passing = (
        (e for e in ev.events[name] if ev.node_of.get(process_of(e["by"])) == outage.node)
        for name in ("staged", "took")
    )
    firsts = (next((e["t"] for e in some if e["t"] > outage.ended), 0) for some in (updates, *passing))
    return float(min(max(outage.ended, *firsts), outage.ended + RECOVERY_S))


def rough_closings(ev: Evidence) -> list[tuple[float, float]]:
    """Those with a stop or a fault, which may leave samples and records behind."""
    rough = [e["t"] for e in ev.events["ending"] if e["stop"]]
    rough += [e["t"] for e in ev.events["fault"] if "closing" in e["name"]]
    return [(began, end) for began, end in ev.closings if any(began <= t <= end for t in rough)]
