"""One table for every client: shared arrays, weights, `wants` and particles. NumPy says what must arrive."""

from dataclasses import dataclass
from functools import cache
from itertools import pairwise, product

import numpy as np

from tests.spanning.cases import KIND as KIND

MESH, PARTICLES, STALE = (22, 20), 300, -1
SHARED, INSIDE = {"shared": ("p",)}, {"particles": {"e": "cell"}}
TILES, PAIR, WINDOW = {"tile": (4, 6)}, {"target_after": 1}, {"target_after": 2, "targets": 3}
ACROSS, WHOLE = {"domain": MESH, "tile": (4, 6)}, {"domain": MESH, "tile": MESH}
BY_ID = INSIDE | {"match": "id"}
HALO = {"halo": (1, 1), "periodic": (True, True)}


@dataclass(frozen=True)
class Case:
    declared: dict
    keep_rate: float = 1.0
    steps: int = 8
    weight: str = ""  # "one" for the put, or "each" sample
    asks: bool = False

    def __getitem__(self, rule):
        return self.declared.get(rule)

    @property
    def ranks(self):
        return 3 if self["domain"] else 1

    @property
    def particle_fields(self):
        return ("e/cell", "e/v", "e/id") if self["match"] else ("e/cell", "e/v")

    def later(self, step):
        count = self["targets"] or bool(self["target_after"])
        return [step + k * self["target_after"] for k in range(1, count + 1)]

    @property
    def corners(self):
        if not self["tile"]:
            return [[*range(0, MESH[0], self["bunch"] or 1)]]
        return [[min(at, n - t) for at in range(0, n, t)] for n, t in zip(MESH, self["tile"], strict=True)]


def heavy(rules, weight="each", **more):
    return Case(rules | {"max_weight": 64}, 1 / 32, 60, weight, **more)


def asking(rules, keep_rate=1 / 32):
    return Case(rules, keep_rate, 100, asks=True)


CASES = {
    "shared": Case(TILES | SHARED),
    "shared in a window": Case(TILES | WINDOW | SHARED),
    "shared with bunches": Case({"bunch": 5} | SHARED),
    "shared in pairs across ranks": Case(ACROSS | PAIR | HALO | SHARED),
    "shared in windows of whole fields": Case(WHOLE | WINDOW | SHARED),
    "heavy tiles": heavy(TILES | PAIR),
    "heavy puts": heavy(TILES | SHARED, "one"),
    "heavy rows": heavy({}),
    "heavy bunches": heavy({"bunch": 5}),
    "heavy windows across ranks": heavy(ACROSS | WINDOW),
    "heavy whole fields": heavy(WHOLE | PAIR, "one"),
    "asking about rows": asking({}),
    "asking about windows": asking(TILES | WINDOW),
    "asking about whole fields": asking(WHOLE | PAIR, 1 / 16),
    "particles": Case(TILES | INSIDE),
    "particles in a window": Case(TILES | WINDOW | INSIDE),
    "particles in pairs across ranks": Case(ACROSS | PAIR | HALO | INSIDE),
    "particles in windows of whole fields": Case(WHOLE | WINDOW | INSIDE),
    "particles found again across ranks": Case(ACROSS | PAIR | HALO | BY_ID | {"halo": (3, 5)}),
    "particles found again in windows of whole fields": Case(WHOLE | WINDOW | BY_ID),
    "all at once": heavy(ACROSS | PAIR | SHARED | INSIDE, asks=True),
}


@cache
def state(step):
    """The whole simulation's. Most particles crowd in one corner, so that many tiles have none."""
    random = np.random.default_rng(step)
    cell = (random.random((PARTICLES * (step != 3), 2)) ** 4 * MESH).astype("i4")
    v = np.stack([np.arange(len(cell)), random.random(len(cell)), random.random(len(cell))], 1)
    mesh = {"u": random.random(MESH, "f4"), "p": random.random((2, 3))}
    return mesh | {"e/cell": cell, "e/v": v, "e/id": random.permutation(len(cell) + 9)[9:]}


def weights(case, step):
    """For each sample of the step. A few are beyond the largest, and some are no power of two."""
    shape = [len(each) for each in case.corners] if case.weight == "each" else ()
    odds = (0.1, 0.2, 0.7) if case.weight else (0, 0, 1)
    return np.asarray(np.random.default_rng((1, step)).choice([100.0, 3.0, 1.0], shape, p=odds))


def weight_of(case, step, corner):
    place = tuple(each.index(at) for each, at in zip(case.corners, corner, strict=True))
    return {100: 64, 3: 4, 1: 1}[weights(case, step)[place if case.weight == "each" else ()].item()]


def put(case, rank, step, is_stale=False):
    """Its arguments. The seams move, and now and then the last rank has no box."""
    seams = [0, 5 + step % 3, MESH[0] if step % 4 == 1 else 15, MESH[0]] if case["domain"] else [0, MESH[0]]
    (lo, hi), whole = list(pairwise(seams))[rank], state(step)
    values = {"u": whole["u"][lo:hi].copy()}
    if case["shared"]:
        values["p"] = np.asfortranarray(whole["p"]) if step % 2 else whole["p"].copy()
    if case["particles"]:
        is_own = (lo <= whole["e/cell"][:, 0]) & (whole["e/cell"][:, 0] < hi)
        values |= {name: whole[name][is_own] for name in case.particle_fields}
    if case.weight:
        values["weight"] = weights(case, step)
    if is_stale:
        values = {name: np.full_like(array, STALE) for name, array in values.items()}
    return values | ({"origin": (lo, 0)} if case["domain"] else {})


def sample(case, step, corner):
    """Particles are in the order of their numbers, which are the first column of `e/v`."""

    def at(step):
        whole = state(step)
        if case["tile"]:
            halo = case["halo"] or (0, 0)
            sides = zip(corner, case["tile"], halo, MESH, strict=True)
            fields = {"u": whole["u"][np.ix_(*(np.arange(c - h, c + t + h) % n for c, t, h, n in sides))]}
        else:
            fields = {"u": whole["u"][corner[0] :][: case["bunch"]] if case["bunch"] else whole["u"][corner]}
        if case["particles"]:
            is_in = ((whole["e/cell"] >= corner) & (whole["e/cell"] - corner < case["tile"])).all(1)
            fields |= {name: whole[name][is_in] for name in case.particle_fields}
        return fields | ({"p": whole["p"]} if case["shared"] else {})

    due, targets = at(step), [at(later) for later in case.later(step)]
    for name in list(due) if targets else ():
        join = np.stack if case["targets"] and not name.startswith("e/") else np.concatenate
        due[f"target/{name}"] = join([target[name] for target in targets])
    if case["match"]:
        by_target = [found_again(case, due["e/id"], later, corner) for later in case.later(step)]
        for name in by_target[0]:
            due[name] = (
                np.stack([each[name] for each in by_target], 1) if case["targets"] else by_target[0][name]
            )
    elif case["targets"] and case["particles"]:
        due["target/e/@counts"] = np.array([len(target["e/v"]) for target in targets])
    return due


def found_again(case, ids, step, corner):
    """Those that are in the tile or its halo at that step."""
    whole, halo = state(step), np.array(case["halo"] or (0, 0))
    is_near = ((whole["e/cell"] - corner + halo) % MESH < case["tile"] + 2 * halo).all(1)
    near = {each: row for row, each in enumerate(whole["e/id"].tolist()) if is_near[row]}
    rows = np.array([near.get(each, -1) for each in ids.tolist()], int)
    or_zeros = {name: np.insert(whole[name], len(is_near), 0, 0) for name in case.particle_fields}
    return {f"target/{name}": values[rows] for name, values in or_zeros.items()} | {"e/@matched": rows >= 0}


def all_samples(case):
    """The step and corner of each that has its targets."""
    steps = [step for step in range(case.steps) if max(case.later(step), default=0) < case.steps]
    return set(product(steps, product(*case.corners)))
