"""A gradient is whole and rightly weighted in at most one version, and its trainer is told which."""

from check.judge.evidence import Evidence
from check.records import Event

IN_THE_MODEL = 0.02  # the tolerance for a gradient's weight in the final model, as a share of that weight


def tolerance(ev: Evidence) -> float:
    """For a gradient's share of a mean. Four roundings to 8 bits leave at most 0.016 of it."""
    return 0.02 if ev.mix["bf16"] else 1e-4


def rounding(ev: Evidence, e: Event) -> float:
    """By how much more an int8 wire may move a share of this version's mean, however small that share is.

    A gradient alone in its block is exact. A node, a row and the root may each be off by a step.
    """
    shares: list[float] = [share for _, share in e["mean"]]
    if not ev.mix["int8"] or not shares:
        return 0.0
    is_guarded = min(shares) < max(shares) / 100  # then the largest values have coarser steps
    return 3.1 * max(shares) / (31 if is_guarded else 127)


def judge(ev: Evidence) -> None:
    for v, e in ev.made.items():
        _version(ev, v, e)
    for g in ev.gradients.values():
        _fate(ev, g)
    ids = [start["id"] for start in ev.trainers.values()]
    ev.check("G1", len(ids) == len(set(ids)), "two trainers had one id")
    numbered = [(e["by"], e["number"]) for e in ev.outcomes.values()]
    ev.check("G4", len(numbered) == len(set(numbered)), "two gradients of one trainer had one number")
    ev.checked["G11"] += sum(ev.trainers[g["by"]]["style"] in ("fetch", "loader") for g in ev.applied)
    if framework := ev.mix["framework"]:
        ev.checked[{"lightning": "T10", "accelerate": "T11"}[framework]] += len(ev.applied)
    if "error" in (export := ev.final["export"]):
        return
    slack = 2 * max((rounding(ev, e) for e in ev.made.values()), default=0.0)
    whole = export["uneven"] < 0.01 + slack and set(ev.tally) <= set(ev.gradients)
    ev.check("G2", whole, "the final model has part of a gradient, or one that nobody stepped")
    for v, e in ev.made.items():
        counted = [ev.tally.get(c, 0) / share for c, share in e["mean"]]
        once = all(abs(n - ev.survives[v]) < IN_THE_MODEL for n in counted)
        ev.check("G1", once, f"the final model has version {v}'s gradients {counted} times")


def _version(ev: Evidence, v: int, e: Event) -> None:
    even = e["uneven"] <= (0.005 if ev.mix["bf16"] else 1e-6) + 2 * rounding(ev, e)
    ev.check("G2", even, f"version {v}'s mean differs by {e['uneven']} between slices")
    if not ev.check(
        "G7",
        all(c in ev.gradients for c, _ in e["mean"]),
        f"version {v} has what nobody stepped: {e['mean']}",
    ):
        return
    sizes = {c: len(ev.gradients[c]["samples"]) for c, _ in e["mean"]}
    total = sum(sizes.values())
    for c, share in e["mean"]:
        right = abs(share * total / sizes[c] - 1) <= tolerance(ev) + rounding(ev, e) * total / sizes[c]
        ev.check("G3", right, f"gradient {c} has {share} of version {v}, with {sizes[c]} of {total} samples")
        base = ev.gradients[c]["base"]
        ev.check("V6", base == v - 1, f"gradient {c} was computed at {base} and is in {v}")
    if not (claim := ev.listed.get(v)):
        return
    ids, said = {c: ev.trainers[ev.gradients[c]["by"]]["id"] for c in sizes}, claim["contributions"]
    ours = sorted((ids[c], size) for c, size in sizes.items())
    numbers = {(ids[c], ev.outcomes[c]["number"]) for c in sizes if c in ev.outcomes}
    same = ours == sorted((x[0], x[2]) for x in said) and numbers <= {(x[0], x[1]) for x in said}
    ev.check("G6", same, f"version {v} has {ours}, and the ledger {said}")
    due = {
        "loss": sum(n * (c % 50) / 10 for c, n in sizes.items()),
        "m": sum(n * (c % 11) for c, n in sizes.items()),
    }
    for metrics in [{"loss": claim["loss"], **claim["metrics"]}] + [e["metrics"]] * (e["how"] == "update"):
        right = all(abs(metrics.get(name, 99) - summed / total) < 1e-4 for name, summed in due.items())
        ev.check("G12", right, f"version {v} has the metrics {metrics}, not {due} over {total}")


def _fate(ev: Evidence, g: Event) -> None:
    c, odd = g["c"], g["odd"]
    outcome, versions = ev.outcomes.get(c), ev.versions_with.get(c, set())
    once = len(versions) <= 1 and ev.tally.get(c, 0) < 1 + IN_THE_MODEL
    ev.check("G1", once, f"gradient {c} is in versions {versions}, and {ev.tally.get(c)} times in the model")
    nowhere = not versions and c not in ev.tally
    if odd:
        ev.check("V7" if odd == "spoilt" else "G8", nowhere, f"the {odd} gradient {c} is in {versions}")
    if not outcome:
        return
    status, v = outcome["status"], outcome["v"]
    if status == "applied":
        true = versions == {v} or (not versions and v not in ev.made)
        ev.check("G4", true, f"gradient {c} was called applied in {v}, and is in {versions}")
        ev.check(
            "G5", outcome["holds"] >= v, f"{g['by']} held {outcome['holds']} after its gradient went into {v}"
        )
    else:
        ev.check("G4", nowhere, f"gradient {c} of {g['by']} was called {status}, and is in {versions}")
    if status == "refused":
        ev.check("G4", odd, f"gradient {c} of {g['by']} was refused, though nothing was wrong with it")
    elif odd == "nan":  # one that cannot count, as a later version is committed, is not looked at
        # So is one that is overtaken by the update for which an interrupted step was waiting.
        cut_off = (x for x in ev.gradients.values() if x["by"] == g["by"] and x["c"] not in ev.outcomes)
        overtaken = outcome["holds"] > g["base"] and any(x["base"] == g["base"] for x in cut_off)
        # And one on the last version of a run that was closing.
        is_last = ev.final.get("closed") and g["saved"] == g["base"] == max(ev.listed, default=None)
        seen_open = (e for e in ev.events["status"] if e.get("phase") in ("running", "draining"))
        is_too_late = is_last and status == "missed" and all(e["asked"] < outcome["t"] for e in seen_open)
        ev.check(
            "G4",
            overtaken or is_too_late or g["saved"] > g["base"],
            f"gradient {c} of {g['by']} was not finite, and was called {status}",
        )
