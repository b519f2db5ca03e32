"""Shows that the judge can fail: `plant.py DIR` plants violations, one at a time, in a record that `run.py
--keep DIR` kept.

It exits with 1 if the judge misses any. One for which the record has nothing to spoil, such as a held-out
sample, is left out.
"""

import pickle
import sys
from pathlib import Path

sys.dont_write_bytecode = True

import judge  # noqa: E402


def find(r, name, where=lambda e: True, of=""):
    found = [
        e
        for life, events in r["lives"].items()
        if life.startswith(of)
        for e in events
        if e["e"] == name and where(e)
    ]
    return found[len(found) // 2]


def final(r):
    return r["claims"]["final"]


def in_model(r, name="gradient", where=lambda e: True):
    tally = dict(final(r)["export"]["tally"])
    return find(r, name, lambda e: e["c"] in tally and where(e))


def update(r):
    """Every trainer's record of one surviving version that has several gradients."""
    tally = dict(final(r)["export"]["tally"])
    v = find(
        r, "version", lambda e: e["how"] == "update" and len(e["mean"]) > 1 and e["mean"][0][0] in tally
    )["v"]
    return [e for events in r["lives"].values() for e in events if e["e"] == "version" and e["v"] == v]


def fate(r, state, reason=None):
    found = [f for _, parts in final(r)["fates"] for f, at in parts if at and f[:2] == [state, reason]]
    return found[len(found) // 2]


def each(events, change):
    for e in events:
        change(e)


def put(into, at, value):
    into[at] = value


def forget_a_rank(r):
    final(r)["fates"], final(r)["open"] = [lot for lot in final(r)["fates"] if lot[0][0] != 1], []


def roll_back_a_commit(r):
    e = find(
        r, "version", lambda e: e["v"] in [v for v, _, _ in final(r)["commits"][1:]] and e["how"] == "update"
    )
    e["committed"] = e["v"]
    final(r)["export"]["tally"] = [
        pair for pair in final(r)["export"]["tally"] if pair[0] not in dict(e["mean"])
    ]


def train_on_held_out(r):
    in_model(r)["samples"][0] = find(r, "score")["samples"][0]


def hold_out_too_few(r):
    """Of every four steps that were held out, three go to a buffer instead."""
    if r["mix"]["members"] or len({tuple(lot[0][:3:2]) for lot in final(r)["fates"]}) <= 1500:
        raise IndexError
    fate(r, "held_out")
    for lot, parts in final(r)["fates"]:
        for f, _ in parts:
            if f[0] == "held_out" and lot[2] % 4:
                f[:2] = "dropped", "buffer_full"
    for events in r["lives"].values():
        for e in events:
            if e["e"] == "score":
                e["samples"] = [s for s in e["samples"] if not s[2] % 4]


def close_slowly(r):
    life = next(life for life in r["lives"] if life.startswith("trainer"))
    r["lives"]["cluster"].append({"e": "slow to leave", "t": 15, "began": 0, "life": life})


def restore_needlessly(r):
    """A joiner on a node that nothing hit had loaded a version before that was undone."""
    listed = {v["version"]: v for v in final(r)["versions"]}
    a = find(r, "version", lambda e: e["how"] == "update" and not listed[e["v"]]["survives"])
    restore = min(v for v in listed if v > a["v"] and listed[v]["restores"] is not None)
    b = find(r, "version", lambda e: e["how"] == "load" and e["v"] >= restore)
    a = a | {"how": "load", "t": listed[restore]["time"] - 0.01}
    r["lives"]["trainer-9.1"] = [find(r, "start", of="trainer"), a, b]
    r["lives"]["cluster"].append({"e": "spawn", "t": 0, "life": "trainer-9.1", "node": "t9"})


def give_up_without_a_resume(r):
    spawn = find(r, "spawn", lambda e: e["life"] == "feeder-0.1")
    r["lives"]["cluster"].append(
        spawn
        | {
            "e": "exit",
            "code": 2,
            "struck": False,
            "last": ["The run was resumed after this feeder had signed off"],
        }
    )


PLANTS = [
    ("B1", "a put takes 0.6 s", lambda r: find(r, "step")["spent"].append([1.0, 1.6, 0])),
    ("D1", "a receipt loses an index", lambda r: find(r, "put", lambda e: e["kept"])["kept"].pop()),
    ("D2", "the ledger forgets a rank", forget_a_rank),
    ("F1", "the same, with staged samples", forget_a_rank),
    (
        "D3",
        "the ledger invents a put",
        lambda r: final(r)["fates"].append(
            [[0, 1, 10**6, "rows", 1], [[["dropped", "keep_rate", None, None], [0]]]]
        ),
    ),
    (
        "D5",
        "a drop is blamed on corruption",
        lambda r: put(fate(r, "used"), slice(2), ["dropped", "corrupt"]),
    ),
    (
        "D5",
        "a sample that no trainer died with is called fatal",
        lambda r: put(fate(r, "used"), slice(2), ["dropped", "fatal"]),
    ),
    (
        "D6",
        "a sample with a target has no_target",
        lambda r: put(fate(r, "used"), slice(2), ["dropped", "target_dropped"]),
    ),
    (
        "F2",
        "a used sample is called dropped",
        lambda r: put(fate(r, "used"), slice(2), ["dropped", "buffer_full"]),
    ),
    (
        "F2",
        "a dropped sample is called used",
        lambda r: put(fate(r, "dropped", "no_target"), slice(2), ["used", None]),
    ),
    ("F3", "a fate has the wrong version", lambda r: put(fate(r, "used"), 2, 10**6)),
    ("F4", "a sample is unaccounted for", lambda r: put(fate(r, "used"), 0, "unaccounted")),
    (
        "F5",
        "a replay is called fresh",
        lambda r: put(
            next(
                s
                for s in in_model(r, where=lambda e: not all(s[5] for s in e["samples"]))["samples"]
                if not s[5]
            ),
            5,
            True,
        ),
    ),
    (
        "F6",
        "a fresh sample is called a replay",
        lambda r: put(
            next(s for s in in_model(r, where=lambda e: any(s[5] for s in e["samples"]))["samples"] if s[5]),
            5,
            False,
        ),
    ),
    ("F7", "a loss names nobody", lambda r: put(fate(r, "used"), slice(4), ["dropped", "lost", None, None])),
    ("V1", "one replica has other bits", lambda r: put(update(r)[0], "bits", "other")),
    ("V2", "a trainer skips a version", lambda r: put(update(r)[0], "v", update(r)[0]["v"] + 1)),
    ("V4", "the ledger lacks a version", lambda r: final(r)["versions"].pop(5)),
    (
        "V5",
        "the optimizer steps twice",
        lambda r: each(update(r), lambda e: put(e["steps"], 0, e["steps"][0] + 1)),
    ),
    ("V6", "a stale gradient is applied", lambda r: put(in_model(r), "base", 0)),
    ("V7", "a spoilt replica's gradient is applied", lambda r: put(in_model(r), "odd", "spoilt")),
    ("V10", "a buffer moves wrongly", lambda r: each(update(r), lambda e: put(e, "drift", e["drift"] + 1))),
    ("V11", "a live replica's version is undone", restore_needlessly),
    ("C1", "a commit is rolled back", roll_back_a_commit),
    (
        "C3",
        "a trainer sees the commit go back",
        lambda r: put(
            find(r, "version", lambda e: e["committed"] > 0 and e["how"] == "update"), "committed", 10**6
        ),
    ),
    ("C7", "the export has other bits", lambda r: put(final(r)["export"], "bits", "other")),
    (
        "G1",
        "a gradient is applied twice",
        lambda r: put(pair := final(r)["export"]["tally"][40], 1, 2 * pair[1]),
    ),
    ("G2", "a gradient is in only some slices", lambda r: each(update(r), lambda e: put(e, "uneven", 0.25))),
    (
        "G3",
        "a gradient has the wrong weight",
        lambda r: each(update(r), lambda e: put(e["mean"][0], 1, e["mean"][0][1] + 0.05)),
    ),
    ("G4", "an applied gradient is called missed", lambda r: put(in_model(r, "outcome"), "status", "missed")),
    (
        "G6",
        "the ledger lacks a contribution",
        lambda r: each(final(r)["versions"], lambda v: v["contributions"] and v["contributions"].pop()),
    ),
    ("I1", "a sample has another life's bytes", lambda r: put(in_model(r)["samples"][0], 6, 7)),
    ("H1", "a held-out sample is trained on", train_on_held_out),
    ("H5", "a quarter of the share is held out", hold_out_too_few),
    ("C12", "a trainer's close outlasts the wait", close_slowly),
    (
        "L3",
        "a total is off by one",
        lambda r: put(final(r)["totals"], "used", final(r)["totals"]["used"] + 1),
    ),
    (
        "R4",
        "a stager crashes",
        lambda r: r["lives"]["cluster"].append(
            {"e": "exit", "t": 0, "life": "stager-0.1", "node": "t0", "code": 1, "struck": False}
        ),
    ),
    ("R4", "a feeder blames a resume that never was", give_up_without_a_resume),
]

if __name__ == "__main__":
    record = judge.load(Path(sys.argv[1]) / "records")
    before, frozen, missed = judge.judge(record)["violations"], pickle.dumps(record), []
    planted = 0
    for promise, what, plant in PLANTS:
        try:
            plant(copy := pickle.loads(frozen))
        except (IndexError, StopIteration):
            print(f"{promise:4}{what}: left out, as the record has nothing for it", flush=True)
            continue
        after = judge.judge(copy)["violations"]
        caught = after.get(promise, {}).get("count", 0) > before.get(promise, {}).get("count", 0)
        planted, missed = planted + 1, missed + [promise] * (not caught)
        print(f"{promise:4}{what}: {'caught' if caught else 'MISSED'}", flush=True)
    print(
        f"{planted - len(missed)} of {planted} planted violations were caught, and {len(PLANTS) - planted} "
        f"left out; before planting: {sorted(before)}"
    )
    sys.exit(bool(missed) or not planted)
