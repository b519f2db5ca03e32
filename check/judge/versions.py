"""A version names one state, trainers move through the numbers with no gap, and none is undone needlessly."""

from collections import Counter
from itertools import pairwise

from check.judge.evidence import Evidence, process_of
from check.judge.gradients import rounding, tolerance
from check.mix import FIRST_RATE
from check.records import Event


def judge(ev: Evidence) -> None:
    ev.check("R1", ev.made, "no trainer ever applied an update")
    for e in ev.events["version"]:
        _state(ev, e)
    for life in ev.trainers:
        _moves(ev, life)
        _changes(ev, life)
    kept = {e["bits"] for e in ev.events["version"]} | {c["export"].get("bits") for c in ev.claims.values()}
    for e in ev.events["wrong version"]:
        ev.check("V7", e["bits"] not in kept, f"{e['by']}'s wrong step to {e['v']} was copied or saved")
    ev.checked["V7"] += len(ev.events["glitched"])
    mains = Counter(e["v"] for e in ev.events["version"] if e["how"] == "update" and e["main"])
    ev.check(
        "G13", max(mains.values(), default=0) <= 1, f"versions with two main trainers: {mains.most_common(3)}"
    )
    _shelters(ev)
    if not ev.fates:
        return
    numbers = [claim["version"] for claim in ev.final["versions"]]
    whole = numbers == list(range(len(numbers))) and set(ev.held) <= set(numbers)
    ev.check("V4", whole, "the ledger's versions have a gap or a repeat, or lack one that was held")
    for v in set(ev.made) & set(ev.listed):
        said = ev.listed[v]["survives"]
        ev.check("V12", said == ev.survives[v], f"the ledger says survives={said} of version {v}")
    for life in ev.trainers:
        _needless_restores(ev, life)


def _state(ev: Evidence, e: Event) -> None:
    life, v, first, start = e["by"], e["v"], ev.held[e["v"]], ev.trainers[e["by"]]
    ev.check("V1", e["bits"] == first["bits"], f"version {v} is {first['bits']} and on {life} {e['bits']}")
    if e["base_rate"] != start["rate"]:  # this script's schedule begins with the next update
        due = 0
    elif e["base_rate"] == FIRST_RATE:
        due = e["steps"][0]
    else:
        due = (first if first["how"] == "update" else e)["steps"][-1]
    ev.check("V1", e["steps"][1:] == [due], f"{life}'s optimizer and scheduler count {e['steps']} at {v}")
    ev.checked.update(V9=start["style"] == "ahead", T7=ev.mix["progress"])
    if ev.mix["ema"]:
        ev.check("V13", e["ema"] == first["ema"], f"version {v} has another average on {life}")
    if e["how"] == "update":
        share = e["rate"] / start["rate"]
        right = (
            0.995 - 1e-6 < share < 1 + 1e-6
            if ev.mix["progress"]
            else abs(share * (1 + e["steps"][-1] / 100) - 1) < 1e-6
        )
        ev.check(
            "C10",
            right,
            f"{life} asked for the rate {start['rate']}, and has {e['rate']} at version {v}",
        )
        restores = ev.listed.get(v, {}).get("restores")
        ev.check("C5", restores is None, f"version {v} is a restore, but {life} applied it as an update")


def _moves(ev: Evidence, life: str) -> None:
    on_record = {
        v
        for trainer, what, v in ev.final.get("events", [])
        if (trainer, what) == (ev.trainers[life]["id"], "loaded")
    }
    before: Event | None = None
    committed, loaded = -1, 0
    for e in ev.lives[life]:
        if e["e"] in ("interrupted", "wrong version"):  # its call of on_version may have been cut off
            before = None
        elif e["e"] == "version":
            ev.check(
                "C3",
                e["committed"] >= committed,
                f"{life} saw the commit go from {committed} to {e['committed']}",
            )
            if before:
                _move(ev, life, before, e)
            before, committed, loaded = e, e["committed"], loaded if e["how"] == "update" else e["v"]
        elif e["e"] in ("gradient", "outcome"):
            says = e.get("base", e.get("holds"))
            ev.check(
                "V2", not before or says == before["v"], f"{life} went to version {says} without saying so"
            )
            if e.get("status") == "applied":  # the record of a load that led to nothing may die in a crash
                if loaded and e["v"] <= ev.final.get("committed", -1):
                    ev.check("V3", loaded in on_record, f"{life}'s load of {loaded} is not on record")
                loaded = 0


def _changes(ev: Evidence, life: str) -> None:
    """A change outside `step` raises the first time, unless a load has overwritten it."""
    changed = False
    for e in ev.lives[life]:
        if changed and (e["e"] == "raised" or e.get("how") == "update"):
            ev.check("V15", e["e"] == "raised", f"{life} changed its weights, and went on to {e.get('v')}")
        changed = e["e"] == "tampered" or (changed and e["e"] != "version")


def _move(ev: Evidence, life: str, before: Event, e: Event) -> None:
    v = e["v"]
    if e["how"] != "update":
        ev.check("V2", v >= before["v"], f"{life} went back from {before['v']} to {v}")
    elif ev.check("V2", v == before["v"] + 1, f"{life} went from {before['v']} to {v} by an update"):
        restarted = e["base_rate"] != before["base_rate"]
        ev.check(
            "V5",
            e["steps"] == [before["steps"][0] + 1, 1 if restarted else before["steps"][-1] + 1],
            f"{life}: step counts {before['steps']} became {e['steps']} at {v}",
        )
        moved, due = e["drift"] - before["drift"], sum(share * (c % 7) for c, share in e["mean"])
        ev.check(
            "V10",
            abs(moved - due) < 0.01 + 7 * (tolerance(ev) + len(e["mean"]) * rounding(ev, e)),
            f"version {v} moved the buffer by {moved}, not {due}",
        )


def _needless_restores(ev: Evidence, life: str) -> None:
    """A trainer held a version that was undone, and was neither disturbed nor spoilt before the restore."""
    name = process_of(life)
    node = ev.node_of[name]
    hits = [
        e
        for e in ev.blows
        if node in e["nodes"] and any(x.startswith("stager") for x in e.get("lives", ["stager"]))
    ]
    hits += [e for e in ev.events["signal"] if name in e["lives"]]
    moves = [e for e in ev.lives[life] if e["e"] == "version"]
    for a, b in pairwise(moves):
        between = [ev.listed[v] for v in range(a["v"] + 1, b["v"] + 1) if v in ev.listed]
        restored_at = next((claim["time"] for claim in between if claim["restores"] is not None), None)
        if restored_at is None or b["how"] != "load" or ev.survives[a["v"]]:
            continue
        if a.get("overflowed"):  # such weights must be undone: see commits.py
            continue
        excuses = (
            any(a["t"] - 8 < e["t"] < b["t"] for e in hits),
            # It was still blank when the restore was decided, and then got a snapshot that was on its way.
            a is moves[0] and a["t"] > restored_at,
            # Ctrl-C came with the next update due, and a replica that is left half updated is reloaded.
            any(
                e["e"] == "interrupted" and between[0]["time"] < e["t"] < restored_at for e in ev.lives[life]
            ),
            _is_busy_past_a_stop(ev, life, restored_at),
        )
        ev.check(
            "V11", any(excuses), f"{life} held version {a['v']}, undisturbed, yet that was undone by {b['v']}"
        )


def _is_busy_past_a_stop(ev: Evidence, life: str, restored_at: float) -> bool:
    """`stop --patience-s` undoes what only a busy trainer holds, once its deadline has passed.

    The trainer must have been told to validate, and have done nothing from the deadline to the restore.
    """
    orders = [e for e in ev.events["order"] if e["what"] == "validate" and process_of(life) in e["lives"]]
    return any(
        (deadline := stop["t"] + stop["patience_s"]) <= restored_at
        and not any(stop["t"] < e["t"] < restored_at for e in ev.events["resuming"])
        and any(e["t"] < deadline < e["t"] + e["seconds"] for e in orders)
        and not any(deadline < e["t"] < restored_at for e in ev.lives[life])
        for stop in ev.events["stop asked"]
    )


def _shelters(ev: Evidence) -> None:
    """Trainers that were only busy, or that left in good order, lose nothing that they held."""
    for shelter in ev.events["sheltered"]:
        ev.checked[shelter["promise"]] += 1
        theirs = [
            e for life, events in ev.lives.items() if process_of(life) in shelter["lives"] for e in events
        ]
        for v, claim in ev.listed.items():
            if (back_to := claim["restores"]) is None or not shelter["began"] < claim["time"] < shelter["t"]:
                continue
            before = [e for e in theirs if e["t"] < claim["time"]]
            held = max((e["v"] for e in before if e["e"] == "version"), default=-1)
            spoilt = any(
                (e["e"] == "interrupted" or e.get("odd") == "spoilt") and e["t"] > shelter["began"]
                for e in before
            )
            kept = held <= back_to or back_to == ev.listed.get(held, {}).get("restores")
            ev.check(
                shelter["promise"],
                kept or spoilt,
                f"{shelter['why']}: version {v} went back to {back_to}, though {held} was held",
            )
