"""`headrace replay` puts what its files have and, if it is told to lose nothing, loses nothing in silence."""

import re
from collections import Counter
from itertools import islice, product

from check.judge.evidence import NEVER, Evidence
from check.judge.outages import outages
from check.records import Event

FOR_LOAD = ("keep_rate", "buffer_full", "thinned", "ring_full", "deadline", "too_old", "lagged")
LOST = ("lost", "link_lost")
NO_LOSS = ("no_target", "held_out_overlap", "non_finite", "skipped", "forgotten", "rolled_back")
WAIT_FOR_NODE_S = 60
NOTICED_S = 30  # a replay reads the ledger for itself, and not at every look


def judge(ev: Evidence) -> None:
    if not ev.mix.get("replay") or ev.mix["place"]:
        return
    for files in ev.events["files"]:
        _in_order(ev, files)
    if ev.mix["replay"] == "lossless" and ev.fates:
        shed = Counter(fate.reason for fate in ev.fates.values() if fate.reason in FOR_LOAD)
        for *_, samples, reason in ev.final["unrecorded"]:
            shed[reason] += samples * (reason != "no_feeder")  # a loss to a fault, which D4 judges
        ev.check("Z2", not +shed, f"a replay that waits lost {dict(+shed)}")
        _no_silent_loss(ev)
    codes = (e["code"] for e in ev.events["exit"] if e["life"].startswith("rank"))
    ends = Counter("killed" if code < 0 else "failed" if code else "finished" for code in codes)
    ev.figures["replay"] = {"as": ev.mix["replay"], **ends}


def _in_order(ev: Evidence, files: Event) -> None:
    """It may end early only if it was killed, failed, or was stopped."""
    life = ev.lives[files["by"]]
    put = [(e["step"], e["kind"]) for e in life if e["e"] == "put"]
    due = (each[1:] for each in product(range(files["epochs"]), files["steps"], files["kinds"]))
    ev.check("Z1", put == [*islice(due, len(put))], f"{files['by']} did not put its files' steps in order")
    did = {e["e"]: e["t"] for e in life}
    if "closed" in did and "files ended" not in did and next(due, None):
        stopped = any(e["stop"] and e["t"] < did["closed"] for e in ev.events["ending"])
        closed = any(e["t"] < did["closed"] for e in ev.of("cluster", "closed"))
        ev.check("Z1", stopped or closed, f"{files['by']} finished after {len(put)} puts, with more to come")


def _no_silent_loss(ev: Evidence) -> None:
    """By what `status` showed while it ran, since a replay cannot fail for what nobody knows yet."""
    readings = [e for e in ev.events["status"] if e["live"] and e["phase"] == "running"]
    lost_at: dict[str, float] = {}  # by life, its first put that lost a sample
    for key, fate in ev.fates.items():
        if fate.reason in LOST and (put := ev.put_of.get(key)):
            lost_at[put["by"]] = min(float(put["t"]), lost_at.get(put["by"], NEVER))
    counted = {(rank, inc) for rank, inc, *_ in ev.final["unrecorded"]}
    unread = {put["by"] for key, put in ev.puts.items() if key[:2] in counted}
    for end in ev.of("rank", "closed"):
        ev.check("Z3", end["by"] not in unread, f"{end['by']} finished with puts that were only counted")
        since = lost_at.get(end["by"], NEVER)
        last_put = max((e["t"] for e in ev.lives[end["by"]] if e["e"] == "put"), default=0.0)
        counts = [_lost_in(e) for e in readings if since < e["t"] < last_put - NOTICED_S]
        is_shown = any(count > counts[0] for count in counts)
        ev.check("Z3", not is_shown, f"{end['by']} finished, although status showed its samples lost")


def _lost_in(status: Event) -> int:
    return sum(status["samples"]["dropped"].get(reason) or 0 for reason in LOST)


def is_true_failure(ev: Evidence, exit: Event) -> bool:
    """Whether a replay that waits gave up for a cause that it names, and that the records show."""
    if ev.mix.get("replay") != "lossless" or not exit["life"].startswith("rank"):
        return False
    said, t = " ".join(exit["last"]), exit["t"]
    if named := re.search(r"Samples (were|may have been) dropped as ([\w, ]+):", said):
        fates = ev.readings["final"].items()
        true = {fate.reason for key, fate in fates if ev.put_of.get(key, exit)["t"] <= t} - set(NO_LOSS)
        counted = {(rank, inc): reason for rank, inc, *_, reason in ev.final["unrecorded"]}
        true |= {counted[key[:2]] for key, put in ev.puts.items() if key[:2] in counted and put["t"] <= t}
        true |= set(LOST) if true & set(LOST) else set()  # a link's loss is its stager's once that is lost
        is_struck = any(
            each.began < t and each.kind != "trainer" and not each.is_absence for each in outages(ev)
        )
        return set(named[2].split(", ")) <= true | set(LOST if named[1] != "were" and is_struck else ())
    since = t - WAIT_FOR_NODE_S
    were_away = any(
        each.ended - each.began > WAIT_FOR_NODE_S and each.overlaps(since, t)
        for each in outages(ev)
        if each.kind not in ("keeper", "feeder")
    )
    trained = any(e["how"] == "update" and since < e["t"] < t - NOTICED_S for e in ev.events["version"])
    return "The trainers have gone" in said and were_away and not trained
