"""Each reading of the ledger has every sample once, and its sums and endings are true."""

from collections import Counter, defaultdict

from check.judge.evidence import NEVER, UNKNOWN, Evidence
from check.judge.outages import outages
from check.records import Event

LOSSES = ("lost", "link_lost")


def judge(ev: Evidence) -> None:
    for name, claim in ev.claims.items():
        if not name.startswith("paused"):  # that reader may refuse, but what it says must be true
            _reading(ev, name, claim)
    if ev.fates:
        _in_hindsight(ev)
        _totals(ev)
        _endings(ev)
        _open_ranges(ev)
        _running_losses(ev)


def _reading(ev: Evidence, name: str, claim: Event) -> None:
    if not ev.check("F9", "error" not in claim, f"{name}: reading the ledger raised {claim.get('error')}"):
        return
    fates, (code, text) = ev.readings[name], claim["audit"]
    ev.check("L1", not code, f"{name}: the audit failed: {text.splitlines()[-6:]}")
    ev.check("L4", not claim["differs"], f"{name}: {claim['differs'][:2]}")
    ev.check("D14", claim["nodes"][-1] == [None, None, True], f"{name}: no row for nodes never heard of")
    if claim["closed"]:
        closes = sum(e["t"] < claim["t"] for e in ev.events["ending"])
        ev.check("R13", claim["close"] == closes, f"{name}: close {closes} has the number {claim['close']}")
    listed = sum(len(indices) for _, parts in claim["fates"] for _, indices in parts)
    ev.check("F4", listed == len(fates), f"{name}: {listed - len(fates)} samples have two fates")
    exits = {e["life"].split(".")[0]: e["code"] for e in ev.events["exit"] if e["t"] < claim["t"]}
    damaged = {e["keeper"] for e in ev.events["damaged"]}  # its scrubber may not have come round yet
    for keeper, finds in claim.get("alone", {}).items():
        if exits[keeper] == 0 and keeper not in damaged:
            ev.check(
                "C11",
                finds == [True, claim["committed"], True],
                f"{name}: {keeper} exited with 0 at commit {claim['committed']}, and alone gives {finds}",
            )
    if name.startswith("crashed") and claim["export"].get("v") == claim["committed"]:
        saved = set(ev.used_in(dict(claim["export"]["tally"])))
        said = {key for key, fate in fates.items() if fate.state == "used"}
        ev.check(
            "F9",
            said == saved & set(fates),
            f"{name}: {len(said)} samples are called used, and the checkpoint has {len(saved)}",
        )
    if name.startswith("crashed") or claim["closed"]:
        _complete(ev, name, claim)


def _complete(ev: Evidence, name: str, claim: Event) -> None:
    """Of a run that is down: whatever had been put by then is known, counted, or in an open range."""
    fates, read_at = ev.readings[name], claim["t"]
    staged = {
        (ev.rank_of[e["by"]], *put) for e in ev.events["staged"] if e["t"] < read_at for put in e["puts"]
    }
    incarnations = {tuple(life[:2]) for life in claim["endings"]} | {key[:2] for key in fates}
    closes = [e["t"] for e in ev.of("cluster", "closed") if claim["closed"] and e["t"] < read_at]
    doubted = _doubted(claim)
    for key, put in ev.puts.items():
        rank, inc, step = key[:3]
        unheard = (rank, inc) not in incarnations
        if not ev.is_owed(put):
            continue
        if put["t"] > read_at or (
            put["t"] > max(closes, default=read_at) - 1 and unheard and name != "final"
        ):
            continue
        ranged = any((r, i) == (rank, inc) and step >= s for r, i, s in claim["open"])
        ranged |= unheard and ([rank, 0, 0] in claim["open"] or ev.node_of[put["by"]] in doubted)
        counted = any(u[:2] == [rank, inc] and u[2] <= step <= u[3] for u in claim["unrecorded"])
        own = [fates.get((*key[:4], key[4] + i)) for i in range(put["n"])]
        known = [fate is not None and fate.state != "open" for fate in own]
        ev.check(
            "D2",
            all(known) or ranged or counted,
            "{}: {} put {}, which is neither in the ledger nor in an open range",
            name,
            put["by"],
            key,
        )
        ev.check("F4", all(own) or not any(own), "{}: the ledger has only a part of the put {}", name, key)
        if key in staged and not ev.mix["attached"]:  # or else any one run may have it: see several.py
            ev.check(
                "F1",
                all(known[i] for i in put["kept"]),
                "{}: {} was marked staged, and the ledger has no fate for it",
                name,
                key,
            )
    left = Counter(
        fate.state for fate in fates.values() if fate.state not in ("used", "dropped", "held_out", "open")
    )
    ev.check("F4", not left, f"{name}: the run is down, and has {dict(left)}")


def _doubted(claim: Event) -> set[str]:
    return {node for node, _, may_lack_starts in claim["nodes"] if node and may_lack_starts}


def _running_losses(ev: Evidence) -> None:
    """Long after the last fault, `status` has the true counts of losses, or calls them unknown."""
    ending = max((e["t"] for e in ev.events["ending"]), default=NEVER)  # none, if the story broke off
    if not ev.events["settled"] or any(e["t"] > ending for e in ev.events["fault"]):
        return
    said = [e for e in ev.events["status"] if e["live"] and e["t"] < ending][-1]["samples"]["dropped"]
    counts = [said.get(reason, 0) for reason in LOSSES]
    true = sum(fate.reason in LOSSES for fate in ev.fates.values())
    ev.check("L11", None in counts or sum(counts) == true, f"status had {said}, and {true} were lost")


def _in_hindsight(ev: Evidence) -> None:
    for name, fates in ev.readings.items():
        if name.startswith("closed") and ev.claims[name].get("closed"):
            for key, fate in fates.items():
                later = ev.fates.get(key, UNKNOWN)
                # A retrain undid its use, the close saved it, and a gradient in the final model then had it.
                is_redone = (fate.reason, later.state) == ("rolled_back", "used") and key in ev.from_saves
                ev.check(
                    "F8",
                    fate.state == "open" or later[:2] == fate[:2] or is_redone,
                    "{} was {} at the close, and {} after a resume",
                    key,
                    fate,
                    later,
                )
        elif name.startswith("paused"):
            false = sum(fate.reason == "rolled_back" and key in ev.used for key, fate in fates.items())
            ev.check(
                "F9",
                not false,
                f"{name}: {false} samples were called rolled back, and are in the final model",
            )
    for e in ev.of("rank", "interrupted"):
        known = {
            (ev.rank_of[e["by"]], e["inc"], e["step"], e["kind"], e["first"] + i) in ev.fates
            for i in range(e["n"])
        }
        ev.check("B5", len(known) < 2, f"the interrupted put {e} is in the ledger in part")


def _totals(ev: Evidence) -> None:
    unlisted = [put for key, put in ev.puts.items() if key not in ev.fates]
    for rank, inc in {tuple(row[:2]) for row in ev.final["unrecorded"]}:  # such puts are only a count
        rows = [row for row in ev.final["unrecorded"] if row[:2] == [rank, inc]]
        steps, said = (
            {step for row in rows for step in range(row[2], row[3] + 1)},
            sum(row[4] for row in rows),
        )
        counted = [
            put for put in unlisted if (put["rank"], put["inc"]) == (rank, inc) and put["step"] in steps
        ]
        opens = [step for r, i, step in ev.final["open"] if (r, i) == (rank, inc)]
        least = sum(put["n"] for put in counted if all(put["step"] < step for step in opens))
        most = sum(
            put["n"]
            for put in counted + [e for e in ev.unfinished if e["rank"] == rank and e["step"] in steps]
        )
        ev.check(
            "D2",
            least <= said <= most,
            f"rank {rank} is said to have {said} unrecorded drops, and had {least} to {most}",
        )
    unrecorded = sum(row[4] for row in ev.final["unrecorded"])
    states = Counter(fate.state for fate in ev.fates.values())
    drops = Counter(fate.reason for fate in ev.fates.values() if fate.state == "dropped")
    for rank, inc, *_, samples, reason in ev.final["unrecorded"]:
        drops[reason] += samples
        lacked = reason == "no_feeder" and _lacked_a_feeder(ev, rank) and not had_a_feeder(ev, rank, inc)
        is_true = reason == "ring_full" or lacked
        ev.check("D4", is_true, f"{samples} samples of rank {rank} are counted as {reason}, with no cause")
    ours = {
        "offered": len(ev.fates) + unrecorded,
        "used": states["used"],
        "held_out": states["held_out"],
        "in_flight": 0,
    }
    for said in (ev.final["totals"], ev.final["status"]):
        same = all(said[key] == count for key, count in ours.items()) and +Counter(said["dropped"]) == drops
        ev.check("L3", same, f"the totals are {said}, and the fates come to {ours} and {drops}")
    ev.checked["L5"] += ev.mix["compaction"]


def _lacked_a_feeder(ev: Evidence, rank: int) -> bool:
    """Whether a start of it ended while its node's feeder was down, or one was struck there later."""
    lives = {life for life, its in ev.rank_of.items() if its == rank}
    nodes = {ev.node_of[life] for life in lives}
    ended_at = max((e["t"] for e in ev.events["exit"] if e["life"] in lives), default=NEVER)
    exits = (
        e for e in ev.events["exit"] if e["life"].startswith("feeder") and ev.node_of[e["life"]] in nodes
    )
    return not ev.mix["calm"] and any(e["code"] or e["t"] < ended_at for e in exits)


def had_a_feeder(ev: Evidence, rank: int, inc: int) -> bool:
    """Whether one feeder, which nothing struck, staged puts from before that start and from after its end."""
    life = next((put["by"] for key, put in ev.puts.items() if key[:2] == (rank, inc)), None)
    span = [e["t"] for e in ev.events["spawn"] + ev.events["exit"] if e["life"] == life]
    if not life or len(span) < 2:
        return False
    node = ev.node_of[life]
    staged = [  # when each put was made, and when it was seen to be staged
        (put["t"], e["t"])
        for e in ev.events["staged"]
        if ev.node_of[e["by"]] == node and (put := ev.puts.get((ev.rank_of[e["by"]], *e["puts"][0])))
    ]
    since = max((put_at for put_at, seen_at in staged if seen_at < span[0]), default=None)
    until = min((seen_at for put_at, seen_at in staged if put_at > span[1]), default=None)
    if since is None or until is None:
        return False
    upsets = [(each.began, each.ended) for each in outages(ev) if each.node == node] + ev.closings
    return not any(began <= until and since <= ended for began, ended in upsets)


def _endings(ev: Evidence) -> None:
    said = {(rank, inc): how for rank, inc, how in ev.final["endings"]}
    closed = {e["by"] for e in ev.of("rank", "closed")}
    ends = {e["by"]: "aborted" for e in ev.of("rank", "aborted")} | dict.fromkeys(closed, "finished")
    last = {put["by"]: key[:2] for key, put in ev.puts.items()}  # each life's incarnation
    for incarnation, life in {key[:2]: put["by"] for key, put in ev.puts.items()}.items():
        true = "rewound" if last[life] != incarnation else ends.get(life, "died")
        ev.check(
            "L6",
            said.get(incarnation, true) == true,
            f"{life} {true}, and the ledger says {said.get(incarnation)}",
        )
    ev.figures["succeeded"] = ev.final["succeeded"]
    if (
        set({rank: life for life, (rank, _) in last.items()}.values()) <= closed
        and not ev.mix["closing_fault"]
    ):
        ev.check(
            "L7",
            ev.final["succeeded"],
            "every rank finished and gradients were applied, yet succeeded is not true",
        )
    counts: dict[int, Counter[str]] = defaultdict(Counter)
    for key, fate in ev.fates.items() if ev.final["members"] else ():
        counts[key[0] // 2].update([fate.state, "offered"])
    finished = {ev.rank_of[life] for life in closed}
    for member, state, *numbers in ev.final["members"]:
        same = numbers == [counts[member][k] for k in ("offered", "used", "held_out", "dropped")]
        ev.check(
            "E3",
            same or ev.final["unrecorded"],
            f"member {member} has {numbers}, and its fates {counts[member]}",
        )
        ev.check(
            "E3",
            state != "finished" or {2 * member, 2 * member + 1} <= finished,
            f"member {member} is called finished",
        )


def _open_ranges(ev: Evidence) -> None:
    """Doubt needs a cause. Only with a feeder can a whole start of a rank be lost."""
    ranges = [row for row in ev.final["open"] if row[0] in ev.rank_of.values()]
    if ev.mix["calm"]:
        ev.check("D8", not ranges, f"open ranges with no fault: {ranges[:5]}")
    if ev.mix["closing_fault"]:
        return
    codes = defaultdict(list)
    for e in ev.events["exit"]:
        if e["life"].startswith("feeder"):
            codes[ev.node_of[e["life"]]].append(e["code"])
    struck = {ev.node_of[life] for life in ev.node_of if life.startswith("feeder")}
    struck = {node for node in struck if len(codes[node]) != 1 or any(codes[node])}
    # A rank that ran on past the close may have gone back to an earlier step since.
    named = {rank for rank, inc, _ in ranges if inc}
    excused = named | {rank for life, rank in ev.rank_of.items() if ev.node_of[life] in struck}
    vague = ({rank for rank, *_ in ranges} - excused) & {key[0] for key in ev.fates}
    ev.check(
        "D8", not vague, f"no feeder died on their node, yet ranks {vague} may have had starts with no record"
    )
    ran_on = {ev.node_of[life] for life, rank in ev.rank_of.items() if rank in named}
    doubted = _doubted(ev.final) - ran_on - struck
    ev.check("D8", not doubted, f"no feeder died on {doubted}, yet they may have had starts with no record")
