"""Steps that the user has forgotten are in no later gradient or score. reasons.py judges the drops."""

from collections import defaultdict

from check.clients.data import PAIRED, target_steps
from check.judge.evidence import NEVER, Evidence, Sample, samples_of
from check.records import Event

ON_RECORD_S = 5  # within which the ledger has what was trained on


def names(ev: Evidence, order: Event, key: Sample, beyond: int = -1) -> bool:
    """Whether the sample has a state of one of its steps, beyond that one, in whichever attempt."""
    steps = [key[2], *(target_steps(key[2], ev.mix["targets"]) if key[3] in PAIRED else ())]
    is_members = order["member"] is None or key[0] // 2 == order["member"]
    return is_members and any(max(order["first"], beyond + 1) <= step <= order["last"] for step in steps)


def lives_at_stake(ev: Evidence, order: Event) -> dict[Sample, int]:
    """Those that had begun by the command's end and by its last step, each with the last step to spare."""
    answers = (e["t"] for e in ev.events["kept"] + ev.events["wrong"] if e["promise"] == "Q20")
    ended_at = min((t for t in answers if t > order["t"]), default=NEVER)
    puts = [put for put in ev.events["putting"] if put["t"] < ended_at]
    begun = {put["salt"] for put in puts if put["step"] <= order["last"]}
    life_of = {put["salt"]: (put["rank"], put["inc"]) for put in ev.events["put"]}
    trained = defaultdict(list)
    for g in (g for g in ev.applied if g["t"] < order["t"] - ON_RECORD_S):
        for key in samples_of(g):
            trained[key[:2]].append(key[2])
    latest = {ev.rank_of[put["by"]]: put["salt"] for put in puts}
    last_lives = {life_of[salt] for salt in life_of.keys() & latest.values()}
    lives = {life_of[salt] for salt in life_of.keys() & begun}
    reached = {life: max(steps) for life, steps in trained.items()}
    reached |= {life_of[put["salt"]]: put["step"] for put in puts if put["salt"] in life_of}
    repeats = {
        life: max(reached[each] for each in (lives | {earlier}) - {life} if each[0] == life[0])
        for life in last_lives & trained.keys()
        for earlier in trained.keys() - {life}
        if earlier[0] == life[0]
        and min(trained[earlier]) <= order["last"]
        and max(trained[earlier]) >= max(order["first"], min(trained[life]))
    }
    return {life: -1 if order["current"] else repeats.get(life, -1) for life in lives}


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
