"""What the ranks of these tests declare and put, and what their trainers should therefore get."""

from functools import lru_cache

import numpy as np

from tests.meshes import reference

TARGET_AFTER = 3
UNITS = {"phi": {"unitSI": 2.5, "unitDimension": [2, 1, -3]}}


def declarations(rank):
    return {
        "fields": {
            "tile": (4, 8, 4),
            "halo": 2,
            "periodic": (False, True, True),
            "whole": True,
            "origin": (10 * rank, 0, -5),
        }
        | {"origin": (10 * rank, 0, -5), "ghosts": (2, 0, 0), "attributes": UNITS},
        "state": {
            "tile": (8, 8),
            "halo": 1,
            "edge": "repeat",
            "origin": (0, 30 * rank),
            "target_after": TARGET_AFTER,
        },
        "rows": {"target_after": TARGET_AFTER, "match": "@row"},
        "electrons": {"bunch": 100},
        "ions": {"bunch": 64, "target_after": TARGET_AFTER, "match": "id"},
        "probes": {"attributes": {"where": "wall"}},
    }


def swarm(rank, step, most):
    """Particles that are shuffled at every step. Some have gone, others have come, and a few share an id."""
    random = np.random.default_rng([rank, step, most])
    ids = random.permutation(most)[: most - step % 3 * (most // 10)]
    ids[: most // 50] = random.integers(0, most, most // 50)
    return {"id": (ids << 33) - 5, "xv": random.random((3, len(ids)), np.float32).T}


def arrays(rank, step):
    random = np.random.default_rng([rank, step]).random
    electrons = (step + rank) % 4 * 330
    return {
        "fields": {
            "phi": np.asfortranarray(random((14, 20, 9), np.float32)),
            "u": np.moveaxis(random((3, 14, 20, 9)), 0, -1),
        },
        "state": {"n": random((48, 60))[::2, ::-2]},
        "rows": {"line": random((4, 5))},
        "electrons": {"xv": random((6, electrons)).T, "id": np.arange(electrons) + step},
        "probes": {"signal": random((3, 7))},
        "ions": swarm(rank, step, 500),
    }


@lru_cache(maxsize=1024)
def samples(rank, step, kind):
    how = declarations(rank)[kind]
    now = reference.cut(arrays(rank, step)[kind], **how)
    if "target_after" not in how:
        return now
    if how.get("match") == "id":
        return reference.matched(*(arrays(rank, s)[kind] for s in (step, step + TARGET_AFTER)), **how)
    return reference.paired(now, reference.cut(arrays(rank, step + TARGET_AFTER)[kind], **how))
