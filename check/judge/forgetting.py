"""Steps that the user has forgotten are in no later gradient or score. reasons.py judges the drops."""

from check.clients.data import PAIRED, target_steps
from check.judge.evidence import Evidence, Sample, samples_of
from check.records import Event


def names(ev: Evidence, order: Event, key: Sample) -> bool:
    """Whether the sample has a state of one of its steps, in whichever attempt."""
    steps = [key[2], *(target_steps(key[2], ev.mix["targets"]) if key[3] in PAIRED else ())]
    is_members = order["member"] is None or key[0] // 2 == order["member"]
    return is_members and any(order["first"] <= step <= order["last"] for step in steps)


def may_be_forgotten(ev: Evidence, key: Sample) -> bool:
    return any(names(ev, order, key) for order in ev.events["forgetting"])


def judge(ev: Evidence) -> None:
    for order in ev.events["forgot"]:
        lives = _lives_meant(ev, order)
        scores = (e for e in ev.events["score"] if e["v"] > order["v"])
        for batch in (each for each in (*ev.applied, *scores) if each["t"] > order["t"]):
            kept = [key for key in samples_of(batch) if key[:2] in lives and names(ev, order, key)]
            ev.check("Q20", not kept, "{} came to {} after {}", kept[:3], batch["by"], order)


def _lives_meant(ev: Evidence, order: Event) -> set[Sample]:
    """Those that trainers had had samples of by then, less each rank's last if that may be a repeat."""
    known = {
        key[:2]
        for g in ev.applied
        if g["t"] < order["asked_at"]
        for key in samples_of(g)
        if key[2] <= order["last"]
    }
    begun = [put for put in ev.events["put"] if put["step"] <= order["last"] and put["t"] < order["t"]]
    lives = list(dict.fromkeys((put["rank"], put["inc"]) for put in begun))
    last_known = {life[0]: life for life in lives if life in known}
    has_earlier = {life for at, life in enumerate(lives) if any(each[0] == life[0] for each in lives[:at])}
    return known if order["current"] else known - (has_earlier & set(last_known.values()))
