"""A commit that anyone saw is never lost, and a restore or an export gives exactly what was saved."""

from itertools import pairwise

from check.judge.evidence import Evidence, process_of


def judge(ev: Evidence) -> None:
    sightings = [(e["t"], e["committed"] or 0) for e in ev.events["version"] + ev.events["status"]]
    sightings += [(claim["t"], claim["export"].get("v", 0)) for claim in ev.claims.values()]
    shown = {v: t for t, v in sorted(sightings, reverse=True) if v > 0}  # when each commit was first seen

    def latest(moment: float) -> int:
        return max((int(v) for v, t in shown.items() if t < moment), default=0)

    order = [v for v, *_ in ev.final.get("commits", [])]
    for v in shown if ev.tally else []:
        survives = ev.survives.get(v, True) or ev.was_abandoned(v)
        kept = v <= ev.final["export"]["v"] and survives and (v in order or not order)
        ev.check(
            "C1", kept, f"version {v} was shown as committed, and the final model or the ledger lacks it"
        )
    for v in {e["v"] for e in ev.events["version"] if e.get("overflowed")}:
        is_kept = v in shown or v in order or (bool(ev.tally) and ev.survives.get(v, False))
        ev.check("C1", not is_kept, f"the weights of version {v} had overflowed, and were kept")
    ev.checked["C2"] += len(ev.events["disks were off"])
    live = [e["committed"] for e in ev.events["status"] if e["live"]]
    ev.check(
        "C3",
        not (back := [(a, b) for a, b in pairwise(live) if b < a]),
        f"status showed the commit going back: {back[:3]}",
    )
    ev.check(
        "C3",
        order == sorted(order) and order[-1:] in ([], [ev.final.get("committed")]),
        f"the ledger's commits go back: {order}",
    )
    for v, claim in ev.listed.items():
        if v and (saved := claim["restores"]) is not None:
            same = len({ev.held[each]["bits"] for each in (v, saved) if each in ev.held}) < 2
            least = latest(claim["time"])
            ev.check(
                "C5",
                saved >= least and saved in order,
                f"version {v} restores {saved}, with {least} committed",
            )
            ev.check("C5", same, f"version {v} restores {saved}, and has other bits")
    _retrains(ev)
    for name, claim in ev.claims.items():
        export, least = claim["export"], latest(claim["t"])
        if "error" in export:  # a reader may refuse while all keepers are frozen
            ev.check(
                "C7", not least or name.startswith("paused"), f"{name}: export failed: {export['error']}"
            )
            continue
        ev.check(
            "C7",
            export["v"] >= least,
            f"{name}: export gave version {export['v']}, after {least} had been shown as committed",
        )
        held = ev.held.get(export["v"]) or export
        restarts = "by" in held and held["base_rate"] != ev.trainers[held["by"]]["rate"]  # its schedule
        same = export["bits"] == held["bits"] and (restarts or export["steps"] == held["steps"])
        ev.check("C7", same, f"{name}: the export of {export['v']} has other bits than the trainers had")
    if ev.fates:
        _the_end(ev)


def _retrains(ev: Evidence) -> None:
    for e in ev.events["retrained"]:
        bits = {ev.held[v]["bits"] for v in (e["v"], e["source"]) if v in ev.held}
        ev.check("C18", len(bits) == 1, f"version {e['v']} has other bits than its source, {e['source']}")
        left = [v for v in ev.made if e["source"] < v < e["v"] and ev.survives[v]]
        ev.check("C18", not left, f"the final model has the versions {left}, which a retrain undid")
        late = {
            x["by"] for x in ev.events["version"] if x["v"] >= e["v"] and process_of(x["by"]) in e["lives"]
        }
        ev.check("C18", not late, f"the old trainers {late} went on after the retrain")


def _the_end(ev: Evidence) -> None:
    last, final = max(ev.held), ev.listed[max(ev.listed)]
    struck = any(e["t"] > ev.held[last]["t"] - 1 for e in ev.blows)
    ev.check(
        "C8",
        ev.survives[last] or final["restores"] is not None or struck,
        f"the run closed without version {last}",
    )
    unsaved = [
        v
        for v, claim in ev.listed.items()
        if v > ev.final["committed"] and claim["survives"] and claim["contributions"]
    ]
    ev.check("C8", not unsaved, f"the run closed at commit {ev.final['committed']}, with {unsaved} not saved")
    for e in ev.events["drained"]:  # a loop that ends with no error has the state at which the run closed
        if ev.trainers[e["by"]]["style"] not in ("fetch", "loader") and e["v"] >= 0:
            last = max(v for v, claim in ev.listed.items() if claim["time"] < e["t"])
            same = e["v"] in (last, ev.listed[last]["restores"])
            ev.check("C13", same, f"{e['by']}'s loop ended at version {e['v']}, and the run at {last}")
