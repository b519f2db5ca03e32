"""What is promised between the runs on one stream. Each is also judged by itself, by all the other parts."""

from collections import Counter
from itertools import combinations

from check.judge.evidence import UNKNOWN, Evidence

FILED_S = 5.0  # within which a calm run has a rank's end in its ledger
IN_FLIGHT_S = 2.0  # what was put so shortly before a fault's end may have met the next


def judge(runs: list[Evidence]) -> None:
    """The first run comes first."""
    readable = [ev for ev in runs if ev.fates]
    for ev in readable:
        _spared(ev)
        if ev.mix["place"]:
            _joined(ev, runs[0])
    for one, other in combinations(readable, 2):
        for held, trained in (one, other), (other, one):
            both = held.held_out_steps & {(key[0], key[2]) for key in trained.used}
            held.check("M3", not both, f"another run trained on the held-out steps {sorted(both)[:3]}")
    if readable == runs:
        _staged(runs)


def _spared(ev: Evidence) -> None:
    for e in ev.events["another run was struck"]:
        during = (key for key, put in ev.put_of.items() if e["began"] < put["t"] < e["t"] - IN_FLIGHT_S)
        reasons = Counter(ev.fates.get(key, UNKNOWN).reason for key in during)
        cost = {reason: reasons[reason] for reason in ("lagged", "ring_full") if reasons[reason]}
        ev.check("M2", not cost, f"another run's fault at {e['began']:.1f} cost this one {cost}")


def _joined(ev: Evidence, first: Evidence) -> None:
    asked_at = ev.events["attaching"][0]["t"]
    last_put = {key[:2]: put["t"] for key, put in ev.puts.items()}
    ended = {(rank, inc) for rank, inc, how in first.final.get("endings", []) if how}
    for key, state in ((tuple(key), state) for key, state in ev.final["asked"]):
        if ev.is_owed(put := ev.puts[key]):
            ev.check("M1", state != "not_offered", "{} was put after the run joined, and is {}", key, state)
        elif key[:2] in ev.first_steps or (key[:2] in ended and last_put[key[:2]] < asked_at - FILED_S):
            doubted = any((r, i) == key[:2] and put["step"] >= s for r, i, s in ev.final["open"])
            true = state == "not_offered" or (doubted and state == "open")
            ev.check("M1", true, "{} was put before the run joined, and is {}", key, state)


def _staged(runs: list[Evidence]) -> None:
    first = runs[0]
    staged = {(first.rank_of[e["by"]], *put) for e in first.events["staged"] for put in e["puts"]}
    for key in staged & first.puts.keys():
        kept = [(*key[:4], key[4] + i) for i in first.puts[key]["kept"]]
        known = any(all(ev.fates.get(each, UNKNOWN).state != "open" for each in kept) for ev in runs)
        first.check("F1", known, "{} was marked staged, and no run's ledger has a fate for it", key)
