"""The judge can fail. One sound run is recorded, and each violation is planted in a copy of its records."""

import pickle

import pyarrow

from check.clients import native
from check.clients.data import AFTER
from check.judge.verdict import examine
from tests.check import rig

pytestmark = rig.needs_namespaces

MIX = dict.fromkeys(("held_out", "boxes", "ghosts", "ema", "compaction"), True)
MIX |= {"c_ranks": [0], "targets": 3, "commit_s": 2, "step_s": 0.06, "versions": 80}
MIX |= {"trainers": [[0, "loader", 16], [1, "fetch", 24], [1, "plain", 16]]}
MIX |= {"settings": {"training.held_out_share": 0.25}}


def events(r, name, of=""):
    return [e for life, all_of in r.lives.items() if life.startswith(of) for e in all_of if e["e"] == name]


def middle(found):
    return found[len(found) // 2]


def find(r, name, where=lambda e: True, of=""):
    return middle([e for e in events(r, name, of) if where(e)])


def final(r):
    return r.claims["final"]


def in_model(r, name="gradient", where=lambda e: True):
    tally = dict(final(r)["export"]["tally"])
    return find(r, name, lambda e: e["c"] in tally and where(e))


def sample(r, fresh):
    gradient = in_model(r, where=lambda e: any(s[5] == fresh for s in e["samples"]))
    return next(s for s in gradient["samples"] if s[5] == fresh)


def update(r):
    """Every trainer's record of one surviving version that has several gradients."""
    tally = dict(final(r)["export"]["tally"])
    one = find(r, "version", lambda e: e["how"] == "update" and e["mean"][1:] and e["mean"][0][0] in tally)
    return [e for e in events(r, "version") if e["v"] == one["v"]]


def fates(r, said, kind=None):
    lots = [parts for lot, parts in final(r)["fates"] if kind in (None, lot[3])]
    return [fate for parts in lots for fate, indices in parts if indices and said in fate[:2]]


def put(into, at, value):
    into[at] = value


def change(pick, at, how):
    """`pick` finds a thing in the records, or a list of events."""

    def plant(r):
        found = pick(r)
        for each in found if isinstance(found, list) and isinstance(found[0], dict) else [found]:
            each[at] = how(each[at]) if callable(how) else how

    return plant


def relabel(said, *new, kind=None, every=False):
    def plant(r):
        for fate in fates(r, said, kind) if every else [middle(fates(r, said, kind))]:
            fate[: len(new)] = new

    return plant


def drop_from_empty_buffers(shown):
    """On crowded cores the run has true drops too, which would excuse one more."""

    def plant(r):
        relabel("used", "dropped", "buffer_full")(r)
        for e in (e for e in events(r, "status") if e["live"]):
            e["keep_rate"] = 1
            e["samples"]["dropped"] |= {"buffer_full": shown, "thinned": 0}
            for member in (member for group in e["groups"] for member in group):
                member["fill"] = 0

    return plant


def cluster_saw(name, **fields):
    return lambda r: r.lives["cluster"].append({"e": name, "t": 15} | fields)


def exits(life, code, last, t=15):
    def plant(r):
        r.lives["cluster"].append({"e": "may refuse", "began": 20, "t": 40})
        cluster_saw("exit", t=t, life=life, node="k0", code=code, struck=False, last=[last])(r)

    return plant


def forget_a_rank(r):
    """A doubt about starts that nobody heard of excuses none of it."""
    final(r)["fates"] = [lot for lot in final(r)["fates"] if lot[0][0] != 1]
    final(r)["nodes"][0][2] = True


def ledger_lacks(samples):
    def plant(r):
        box = find(r, "put", lambda e: e["kind"] == "mesh" and e["n"] == 6 and not e["first"])
        lot = [box[key] for key in ("rank", "inc", "step", "kind")]
        for part in next(parts for each, parts in final(r)["fates"] if each[:4] == lot):
            part[1] = [i for i in part[1] if i >= samples]

    return plant


def open_a_range(r):
    """The rank had been running for long, and its feeder since before that."""
    final(r)["open"].append(last_mesh(r)[:3])
    for e in events(r, "spawn"):
        e["t"] -= 60 * e["life"].startswith("feeder")


def close_unbidden(r):
    r.lives["cluster"] = [e for e in r.lives["cluster"] if e["e"] not in ("ending", "closed")]


def invent_a_put(r):
    final(r)["fates"].append([[0, 1, 10**6, "rows", 1], [[["dropped", "keep_rate", None, None], [0]]]])


def cut_short(life):
    return lambda r: put(r.lives, life, r.lives[life][: len(r.lives[life]) // 2])


def roll_back_a_commit(r):
    commits = [v for v, *_ in final(r)["commits"][1:]]
    e = find(r, "version", lambda e: e["v"] in commits and e["how"] == "update")
    e["committed"], export = e["v"], final(r)["export"]
    export["tally"] = [pair for pair in export["tally"] if pair[0] not in dict(e["mean"])]


def train_on(choose):
    def plant(r):
        gradient = in_model(r)
        gradient["samples"].append([*choose(r, *find(r, "score")["samples"][0][:3]), 0, True, 0, 0, 1])

    return plant


def last_mesh(r, *_):
    return [events(r, "put", "rank-0")[-1][key] for key in ("rank", "inc", "step")] + ["mesh"]


def hold_out_too_few(r):
    """Of every four steps that were held out, three go to a buffer instead."""
    for lot, parts in final(r)["fates"]:
        for fate, _ in parts:
            if fate[0] == "held_out" and lot[2] % 4:
                fate[:2] = "dropped", "buffer_full"
    for e in events(r, "score"):
        e["samples"] = [s for s in e["samples"] if not s[2] % 4]


def restore_needlessly(r):
    """A joiner on a node that nothing hit had loaded a version before that was undone."""
    listed = {v["version"]: v for v in final(r)["versions"]}
    a = find(r, "version", lambda e: e["how"] == "update" and not listed[e["v"]]["survives"])
    restore = min(v for v in listed if v > a["v"] and listed[v]["restores"] is not None)
    b = find(r, "version", lambda e: e["how"] == "load" and e["v"] >= restore)
    r.lives["trainer-9.1"] = [find(r, "start", of="trainer"), a | {"how": "load"}, b]
    cluster_saw("spawn", life="trainer-9.1", node="t9")(r)


def stall_in_a_pause(r):
    began = update(r)[0]["t"]
    r.lives["cluster"].append({"e": "calm pause", "began": began, "t": began + 2, "names": ["trainer-0"]})
    for e in events(r, "version"):
        e["t"] += 1.6 * (e["t"] > began)


def does(what):
    """A trainer records this just before an update."""

    def plant(r):
        life, e = r.lives["trainer-0.2"], find(r, "version", lambda e: e["how"] == "update", "trainer-0.2")
        life.insert(life.index(e), what(e))

    return plant


def miscount_losses(r):
    cluster_saw("settled")(r)
    for e in events(r, "status"):
        e["samples"] = {"dropped": {"lost": 1}}


def table(name, how):
    return change(lambda r: final(r)["tables"], name, how)


def shift_versions(samples):
    shifted = pyarrow.array([version and version + 1000 for version in samples["version"].to_pylist()])
    return samples.drop_columns("version").append_column("version", shifted)


def count_unread(reason):
    return lambda r: final(r)["unrecorded"].append([*last_mesh(r)[:2], 10**6, 10**6, 1, reason])


def change_after_a_close(r):
    r.claims["closed-1"] = pickle.loads(pickle.dumps(final(r)))
    relabel("used", "dropped", "rolled_back")(r)


def thin_with_no_limit(r):
    r.mix["settings"]["staging"]["stock"] = "memory"
    relabel("used", "dropped", "thinned")(r)


def mesh_put(r):
    return find(r, "put", lambda e: e["kind"] == "mesh" and e["kept"] and e["first"])


def first_versions(r):
    return final(r)["versions"][1:20]


PLANTS = [  # each with the promise that it breaks, and words of the judge's sentence
    ("B1", "was blocked", lambda r: find(r, "step")["spent"].append([1.0, 1.6, 0])),
    ("D1", "a wrong receipt", lambda r: mesh_put(r)["kept"].pop()),
    ("D1", "a wrong receipt", change(lambda r: mesh_put(r)["says"], 1, 0)),
    ("D2", "neither in the ledger", forget_a_rank),
    ("D2", "neither in the ledger", ledger_lacks(6)),
    ("D2", "its feeder was well", open_a_range),
    ("D3", "nobody put", invent_a_put),
    ("D3", "nobody put", cut_short("rank-0.1")),
    ("D4", "as no_feeder, with no cause", count_unread("no_feeder")),
    ("D4", "as other_release, with no cause", count_unread("other_release")),
    ("D5", "did not happen", relabel("used", "dropped", "corrupt")),
    ("D5", "did not happen", relabel("used", "dropped", "fatal")),
    ("D5", "was scored", relabel("held_out", "dropped", "buffer_full", every=True)),
    ("D6", "no_target", relabel("used", "dropped", "no_target", kind="mesh")),
    ("D6", "target_dropped", relabel("used", "dropped", "target_dropped", kind="mesh")),
    ("D6", "target_dropped", relabel("used", "dropped", "target_dropped", kind="rows")),
    ("D6", "all on one side", relabel("used", "dropped", "held_out_overlap", kind="mesh", every=True)),
    ("D8", "no feeder died", forget_a_rank),
    ("D10", "part of a whole array", lambda r: put(mesh_put(r)["dropped"], "deadline", [0])),
    ("D13", "status never showed any", drop_from_empty_buffers(shown=0)),
    ("D13", "no stager over 0% full", drop_from_empty_buffers(shown=1)),
    ("D13", "were thinned", thin_with_no_limit),
    ("D14", "never heard of", lambda r: final(r)["nodes"].pop()),
    ("F1", "was marked staged", forget_a_rank),
    ("F2", "is in the final model", forget_a_rank),
    ("F2", "is in the final model", relabel("used", "dropped", "buffer_full")),
    ("F2", "is called used", relabel("no_target", "used", None)),
    ("F3", "was used in", relabel("used", "used", None, 10**6)),
    ("F4", "unaccounted", relabel("used", "unaccounted")),
    ("F4", "only a part of the put", ledger_lacks(1)),
    ("F5", "was fresh in 2", change(lambda r: sample(r, False), 5, True)),
    ("F6", "was replayed", change(lambda r: sample(r, True), 5, False)),
    ("F7", "with None", relabel("used", "dropped", "lost", None, None)),
    ("F7", "nothing had hit", relabel("used", "dropped", "lost", None, "feeder-s0")),
    ("F8", "after a resume", change_after_a_close),
    ("I1", "with these bytes", change(lambda r: sample(r, True), 6, 7)),
    ("I3", "was never put", train_on(last_mesh)),
    ("V1", "other", change(lambda r: update(r)[0], "bits", "other")),
    ("V2", "by an update", change(lambda r: update(r)[0], "v", lambda v: v + 1)),
    ("V4", "a gap", lambda r: final(r)["versions"].pop(5)),
    ("V5", "step counts", change(update, "steps", lambda steps: [steps[0] + 1, steps[1]])),
    ("V6", "was computed at", change(in_model, "base", 0)),
    ("V7", "the spoilt gradient", change(in_model, "odd", "spoilt")),
    ("V7", "copied or saved", does(lambda e: e | {"e": "wrong version"})),
    ("V10", "moved the buffer", change(update, "drift", lambda drift: drift + 1)),
    ("V11", "undisturbed", restore_needlessly),
    ("V15", "and went on", does(lambda e: {"e": "tampered", "t": e["t"]})),
    ("C1", "shown as committed", roll_back_a_commit),
    ("C3", "saw the commit go", change(lambda r: update(r)[0], "committed", 10**6)),
    ("C7", "other bits", change(lambda r: final(r)["export"], "bits", "other")),
    ("C10", "asked for the rate", change(lambda r: find(r, "start", of="trainer"), "rate", 1e-4)),
    ("C12", "had not closed", cluster_saw("slow to leave", began=0, life="trainer-0.1")),
    ("G1", "times", change(lambda r: final(r)["export"]["tally"][40], 1, lambda weight: 2 * weight)),
    ("G2", "between slices", change(update, "uneven", 0.25)),
    ("G3", "of version", change(update, "mean", lambda mean: [[c, share + 0.05] for c, share in mean])),
    ("G4", "was called missed", change(lambda r: in_model(r, "outcome"), "status", "missed")),
    ("G6", "and the ledger", change(first_versions, "contributions", lambda each: each[1:])),
    ("G7", "nobody stepped", cut_short("trainer-2.2")),
    ("G12", "has the metrics", change(first_versions, "metrics", lambda each: {"m": each["m"] * 1.001})),
    ("G13", "two main trainers", change(update, "main", True)),
    ("H1", "is held out", train_on(lambda r, *scored: [*scored, "rows"])),
    ("H1", "is held out", train_on(lambda r, rank, inc, step: [1 - rank, inc + 1, step, "ghosted"])),
    ("H3", "has a held-out step", train_on(lambda r, rank, inc, step: [rank, inc, step - AFTER, "mesh"])),
    ("H4", "held-out loss", change(lambda r: final(r)["scores"][-1], 1, lambda loss: loss * 1.001)),
    (
        "H4",
        "held-out loss",
        change(lambda r: final(r)["scores"][-1], 4, lambda steps: [*steps, [9999, 9999]]),
    ),
    (
        "H4",
        "nobody put",
        change(lambda r: final(r)["scores"][-1], 5, lambda _: [["rows", [], [[9999, 9999]]]]),
    ),
    ("H5", "were held out", hold_out_too_few),
    ("H5", "only a part of the stretches", hold_out_too_few),
    ("H5", "were held out", change(lambda r: r.mix["settings"]["training"], "held_out_share", 0.9)),
    ("L3", "the totals", change(lambda r: final(r)["totals"], "used", lambda used: used + 1)),
    ("L10", "report of bias", change(lambda r: final(r)["bias"][0], 2, lambda used: used + 1)),
    ("L11", "were lost", miscount_losses),
    ("R3", "held the others up", stall_in_a_pause),
    ("R4", "exited with 1", exits("stager-0.1", 1, "")),
    ("R4", "exited with 2", exits("feeder-0.1", 2, "The run was resumed after this feeder had signed off")),
    ("R4", "exited with 1", exits("keeper-0.1", 1, "KeyError: 'keeper'", t=30)),  # with directories away
    ("R4", "exited with 2", exits("keeper-0.1", 2, "Most keepers are empty", t=41)),  # once they are back
    ("R6", "exited with 3", lambda r: exits("keeper-0.1", 3, "not whole", t=final(r)["t"] - 1)(r)),
    ("R6", "had not been ended", close_unbidden),
    ("R13", "has the number", change(final, "close", 2)),
    ("X3", "table of samples", table("samples", lambda rows: rows.slice(1))),
    ("X3", "table of spans", table("spans", lambda rows: rows.slice(1))),
    ("X3", "table of contributions", table("contributions", lambda rows: rows.slice(1))),
    ("X3", "table of samples", table("samples", shift_versions)),
]


def test_a_sound_run_passes_and_each_violation_that_is_planted_in_its_records_is_caught(tmp_path):
    record = rig.record(tmp_path, rig.a_restore, **MIX)
    ev, frozen = examine(record), pickle.dumps(record)
    assert ev.found == {}
    assert {key[3] for key in ev.used} == {"rows", "mesh", "parts", "ghosted"}
    assert {ev.trainers[g["by"]]["style"] for g in ev.applied} == {"loader", "fetch", "plain"}
    assert ev.checked["K1"] == native.buildable() and any(tmp_path.glob("run/keeper-0/archive/*"))

    missed = []
    for number, (promise, words, plant) in enumerate(PLANTS):
        plant(spoilt := pickle.loads(frozen))
        if not any(words in text for text in examine(spoilt).found[promise]):
            missed.append((number, promise, words))
    assert missed == []

    close_unbidden(record)
    assert "not_judged" not in examine(record).figures
