"""What is kept, and each trainer's mix of it, match what was offered. Bias that faults force is reported."""

from collections import Counter, defaultdict

from check.clients.data import PAIRED, ghosted, ghosted_tile, target_steps, weights
from check.judge.evidence import Evidence, Sample
from check.records import Event

SIGMAS = 6
SETTLING_S = 10  # the first seconds are known to be over-represented


def judge(ev: Evidence) -> None:
    thinned = [put for put in ev.puts.values() if set(put["dropped"]) == {"keep_rate"}]
    _halves(ev, "kept", [(i, put["n"]) for put in thinned for i in put["kept"]])
    _halves(ev, "used", [(key[4] - put["first"], put["n"]) for key in ev.used if (put := ev.put_of.get(key))])
    tiles = _weighted_tiles(ev)
    if ev.fates:
        _report(ev)
        begin = min(put["t"] for put in ev.puts.values()) + SETTLING_S
        if ev.mix["calm"] and not ev.mix["light"] and ev.events["settled"]:
            _shares(ev, begin)
            _each_trainers_mix(ev, begin)
            _heavy_tiles(ev, tiles, begin)


def _weighted_tiles(ev: Evidence) -> dict[Sample, int]:
    """With weights an index does not say which tile it is. It must still name one, and no other that one."""
    tiles: dict[Sample, int] = {}
    indices: dict[Sample, int] = {}
    for *name, index, position in (sample for e in ev.events["tiles"] for sample in e["samples"]):
        tile = ghosted_tile(name[2], position)
        known = tiles.setdefault((*name, index), tile), indices.setdefault((*name, tile), index)
        ev.check("I1", known == (tile, index), "sample {} of {} is tile {}, unlike before", index, name, tile)
    return tiles


def _heavy_tiles(ev: Evidence, tiles: dict[Sample, int], begin: float) -> None:
    """Within a put, the weights must reach the tiles that they were given for."""
    heavy, due, variance = 0, 0.0, 0.0
    for key in tiles.keys() & ev.used.keys():
        if ev.put_of[key]["t"] > begin:
            given = weights(key[2], *ghosted(key[2])[1:]).ravel()
            odds = given[given > 1].sum() / given.sum()
            heavy, due, variance = heavy + (given[tiles[key]] > 1), due + odds, variance + odds * (1 - odds)
    if variance:
        ev.figures["heavy_tiles"] = {"used": int(heavy), "due": round(due)}
        fair = abs(heavy - due) < SIGMAS * variance**0.5
        ev.check("D9", fair, f"{heavy} tiles of weight 2 were used, where {due:.0f} were due")


def _halves(ev: Evidence, what: str, places: list[tuple[int, int]]) -> None:
    """A sample's place in its put stands for space, and must never matter."""
    halves = Counter(2 * i + 1 < n for i, n in places if 2 * i + 1 != n)
    if halves.total() > 500:
        even = abs(halves[True] - halves[False]) < SIGMAS * halves.total() ** 0.5
        ev.check(
            "D9",
            even,
            f"{halves[True]} were {what} of the puts' first halves, and {halves[False]} of the second",
        )


def _report(ev: Evidence) -> None:
    """A put in an open range that was never staged may have no share on record, and be left out whole."""
    staged = {(ev.rank_of[e["by"]], *put) for e in ev.events["staged"] for put in e["puts"]}
    by_put = Counter((*key[:4], ev.put_of.get(key, {"first": -1})["first"]) for key in ev.used)
    used: Counter[Sample] = Counter()
    excusable: dict[Sample, set[int]] = defaultdict(lambda: {0})
    for key, count in by_put.items():
        source = key[0], key[3]
        used[source] += count
        if key not in staged and any((r, i) == key[:2] and key[2] >= s for r, i, s in ev.final["open"]):
            excusable[source] |= {left_out + count for left_out in excusable[source]}
    told = {(rank, kind): count for rank, kind, count in ev.final["bias"]}
    for source in used.keys() | told.keys():
        true = used[source] - told.get(source, 0) in excusable[source]
        ev.check(
            "L10",
            true,
            f"{used[source]} samples of {source} were used, but the report of bias says {told.get(source)}",
        )


def _shares(ev: Evidence, begin: float) -> None:
    by_rank = ev.mix["settings"].get("drops", {}).get("rank_weights", {})
    chances = {tuple(s[:5]): s[8] for g in ev.applied for s in g["samples"] if s[5]}
    offered: dict[str, float] = defaultdict(float)
    used, count, estimate = Counter[str](), 0, 0.0
    for key, put in ev.put_of.items():
        if put["t"] > begin and _is_for_training(ev, put):
            count += 1
            estimate += 1 / chances[key] if key in ev.used else 0
            for group in ("all", str(key[0]), key[3]):
                offered[group] += by_rank.get(str(key[0]), 1) * put.get("weight", 1)
                used[group] += key in ev.used
    shares = {
        group: round(used[group] / offered[group] / (used["all"] / offered["all"]), 3) for group in used
    }
    ev.figures["bias"] = shares | {"chance": round(estimate / count, 3)}
    fair = all(abs(share - 1) < 0.12 for share in shares.values())
    ev.check("D9" if by_rank else "Q5", fair, f"used, relative to the policy, by rank and kind: {shares}")
    ev.check(
        "Q6",
        abs(estimate / count - 1) < 0.1,
        f"the sum of 1 / chance is {estimate:.0f}, of {count} that were put",
    )


def _is_for_training(ev: Evidence, put: Event) -> bool:
    paired = put["kind"] in PAIRED
    steps = [put["step"], *target_steps(put["step"], ev.mix["targets"]) * paired]
    return not any((put["rank"], step) in ev.held_out_steps for step in steps) and (
        not paired or all(ev.targets_of(put))
    )


def _each_trainers_mix(ev: Evidence, begin: float) -> None:
    whole = Counter(key[0] for key in ev.used)
    for life in ev.trainers:
        ranks = [
            s[0]
            for g in ev.gradients.values()
            if g["by"] == life and g["t"] > begin
            for s in g["samples"]
            if s[5]
        ]
        for window in (Counter(ranks[at : at + 1000]) for at in range(0, len(ranks) - 999, 1000)):
            distance = sum(abs(window[rank] / 1000 - whole[rank] / len(ev.used)) for rank in whole) / 2
            ev.check(
                "Q5",
                distance < 0.15,
                f"1,000 fresh samples of {life} have the ranks {dict(window)}, and all have {dict(whole)}",
            )
