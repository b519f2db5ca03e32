"""A follower's weights are those that a trainer held at that version, and what it calls committed stays."""

from check.judge.evidence import Evidence


def judge(ev: Evidence) -> None:
    for e in ev.events["followed"]:
        life, v = e["by"], e["v"]
        ev.check("W2", v > e["before"], f"{life} was given version {v} after {e['before']}")
        restores = ev.listed[v]["restores"] if v in ev.listed else v
        if held := ev.held.get(v) or ev.held.get(restores):  # a trainer may die before it writes one down
            due = held["ema"] if e["ema"] else int(held["bits"].split()[0], 16)
            ev.check("W1", e["bits"] == due, f"{life} was given other weights than those of version {v}")
    for e in ev.events["followed commit"] if ev.fates else ():
        v = e["v"]
        ev.check("W2", _stays(ev, v), f"{e['by']} was told that version {v} is committed, and it was undone")


def _stays(ev: Evidence, v: int) -> bool:
    """A restore has no update of its own, so nothing of it is undone if the next restore repeats it."""
    if (claim := ev.listed.get(v)) is None:
        return False
    if claim["survives"] or ev.was_abandoned(v):
        return True
    again = next((e for later, e in ev.listed.items() if later > v and e["restores"] is not None), None)
    is_retrain = any(e["v"] == v for e in ev.events["retrained"])
    if again is None or is_retrain or again["restores"] != claim["restores"]:
        return False
    return _stays(ev, again["version"])
