"""Samples are saved only once training is over, and the next job replays them."""

from check.judge.evidence import Evidence


def judge(ev: Evidence) -> None:
    for e in ev.events["saved file"]:
        ends = [end for began, end in ev.closings if began <= e["t"] <= end]
        later = [v for v, claim in ev.listed.items() if ends and e["t"] < claim["time"] - 1 < ends[0] - 2]
        ev.check(
            "Q1", ends and not later, f"{e['path']} was written before the close; versions since: {later}"
        )
    if not ev.mix["settings"]["training"]["replay_share"]:
        return
    for e in ev.events["resumed in peace"]:
        replays = (s for g in ev.applied if e["since"] < g["t"] < e["t"] for s in g["samples"] if not s[5])
        is_early = any(ev.used.get(tuple(s[:5]), e["version"] + 1) <= e["version"] for s in replays)
        ev.check(
            "Q14", is_early or not ev.used, f"nothing up to version {e['version']} was replayed after it"
        )
