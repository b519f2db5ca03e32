"""The shape of a run, as its seed draws it: nodes, load, settings, and the habits of its scripts."""

import random
from typing import Any

from check.records import Mix

STYLES = ["plain", "plain", "slow", "accumulate", "edit", "ahead", "ahead", "fetch", "loader"]
REPLAYS = {0: "lossless", 10: "paced"}  # by what a seed leaves when it is divided by 11
FIRST_RATE = 0.01  # of learning. With `retune`, trainers bring a lower one after each outage.
PLACES = "abcdefg"  # of attached runs
FRAMEWORKS = ("lightning", "accelerate")
# All ranks put so many rows together, about three times what is trained on until the next step.
BURSTS = {"burst": 2000, "step_s": 8, "compute_s": 0.1, "light": False, "members": 0, "held_out": False}
# Changes that leave no habit, oddity or rare setting to the seed.
PLAIN: Mix = dict.fromkeys((
    "calm", "light", "uneven", "odd", "boxes", "held_out", "ema", "compaction", "shrink", "bf16", "int8",
    "tls", "apart", "short_log", "resume", "closing_fault", "stop", "busy_end", "retune", "interrupts",
    "ghosts", "progress",
), False) | {
    "members": 0, "train_on": 0, "pad_kb": 0, "burst": 0, "keepers": 3, "feeders": 2, "commit_s": 2,
    "followers": 0, "replay_share": 0.5, "c_ranks": [], "framework": "", "fused": True, "settings": {},
    "team": 0, "attached": 0, "fields": [], "rich": False, "by_id": False,
    "long_fault": "", "overflows": False, "replay": "", "debug": False,
}  # fmt: skip
RARE_SETTINGS = [
    ("simulation.ring_mb", 0.1),
    ("run.lost_after_s", 2),
    ("drops.max_age_s", 1),
    ("staging.stock", "memory"),
    ("staging.feeder_links", 1),
    ("training.max_replays", 0),
    ("training.replay_share", 0),
    ("training.grace_ms", 300),
    ("staging.held_out_mb", 0.1),
    ("staging.unseen_mb", 0.3),
]
# Each seed with faults has one of these among them, in turn. They take too long to be left to the odds.
LONG_FAULTS = [
    "all_run_out_of_memory", "rolling_restart", "weights_overflow", "notice", "deadly_put", "keeper_replaced",
    "all_run_out_of_memory", "ended_with_the_leader", "nodes_gone_for_good", "rank_blows_up", "all_hang",
    "forget", "forget_and_retrain",
]  # fmt: skip


def draw_mix(seed: int, changes: Mix) -> Mix:
    """A seed that ends in 0 has no faults: under a light load if 20 divides it, and otherwise overloaded.

    One that ends in 5 puts its samples in bursts.
    """
    r, calm = random.Random(seed), seed % 10 == 0
    more = random.Random(f"more {seed}")
    stagers = changes.get("stagers") or r.choice([1, 2, 3, 4, 4, 5, 6, 8])
    nodes = r.sample(range(stagers), min(stagers, r.choice([2, 3, 4, 4]))) + [
        r.randrange(stagers) for _ in range(r.choice([0, 1]) + (stagers < 3))
    ]
    mix: Mix = {
        "calm": calm,
        "light": r.random() < 0.3 if not calm else seed % 20 == 0,
        "uneven": seed % 20 == 0 or r.random() < 0.4,
        "odd": not calm,
        "feeders": r.choice([2, 3]),
        "ranks": 4,
        "stagers": stagers,
        "trainers": [[node, r.choice(STYLES), r.choice([16, 16, 24])] for node in nodes],
        "group_size": r.choice([0, 2, 3]),
        "rows": r.choice([1, 1, 6]),
        "compute_s": r.choice([0.02, 0.05]),
        "boxes": r.random() < 0.6,
        "targets": r.choice([None, 1, 3]),
        "held_out": r.random() < 0.5,
        "members": r.choice([0, 0, 0, 200]),
        "member_steps": r.choice([12, 40]),
        "ema": r.random() < 0.3,
        "compaction": r.random() < 0.6,
        "shrink": r.random() < 0.15,
        "bf16": r.random() < 0.15,
        "int8": random.Random(f"int8 {seed}").random() < 0.2,  # unless it is bf16
        "tls": r.random() < 0.2,
        "apart": r.random() < 0.4,
        "short_log": r.random() < 0.4,
        "bad_disk": r.randrange(3),
        "commit_s": r.choice([2, 4]),
        "replay_share": r.choice([0.5, 0.5, 0.25]),
        "resume": not calm and r.random() < 0.35,
        "early_death": r.random() < 0.5,
        "closing_fault": not calm and r.random() < 0.7,
        "stop": not calm and r.random() < 0.4,
        "train_on": r.choice([0, 0, 10]),
        "keepers": more.choice([3] * 8 + [1, 5]),
        "busy_end": not calm and more.random() < 0.3,
        "sleeper": 0.3,
        "spoilt_saves": 0.4,  # the odds that a resume finds damaged files, and loses stagers as they load
        "patiences_s": [1, 20],  # of a stop
        "retune": r.random() < 0.4,
        "settings": {name: value for name, value in RARE_SETTINGS if not calm and r.random() < 0.12},
        "pad_kb": r.choice([0, 0, 16, 64]) * (not calm),
        "interrupts": not calm and r.random() < 0.3,
    }
    if seed % 20 == 4:  # a model of 9 MB, whose slices are lent, and moved and summed on threads
        mix["rows"] = 24
    mix |= _ways_in(seed, mix) | changes
    mix.setdefault("step_s", 1.0 if mix["light"] else r.choice([0.04, 0.1]))
    if mix["calm"] and mix["light"]:  # about a fifth of what the trainers could take
        mix |= {
            "members": 6 * bool(mix["members"]),
            "member_steps": 12,
            "step_s": 1.5,
            "rows": 1,
            "trainers": [[*t[:2], 48] for t in mix["trainers"]],
        } | changes
    elif mix["calm"]:
        mix |= {
            "members": 0,
            "step_s": 0.03,
            "compute_s": 0.05,
            "settings": {"drops.policy": "weighted", "drops.rank_weights": {"1": 2.0}}
            if seed % 40 == 30
            else {},
        } | changes
    mix["train_on"] *= mix["settings"].get("training.replay_share") != 0
    mix["int8"] &= not mix["bf16"]
    mix["bad_disk"] %= mix["keepers"]
    if mix["team"]:  # which has a loop of its own
        plain = [
            [node, "slow" if style == "slow" else "plain", size] for node, style, size in mix["trainers"]
        ]
        mix |= {"trainers": plain[:3], "framework": "", "interrupts": False, "debug": False}
    mix["interrupts"] &= not mix["framework"]  # which would end its loop
    if mix["attached"]:  # they share a file system, and a ring that a paused run soon fills
        mix |= {"apart": False, "pad_kb": 16, "settings": mix["settings"] | {"simulation.ring_mb": 8}}
    if mix["members"]:
        mix["c_ranks"] = []
    if mix["replay"]:
        mix |= _for_replays(mix)
    if mix["debug"]:  # which must outweigh this setting
        mix["env"] = mix["env"] | {"HEADRACE_DEBUG": "1"}
        mix["settings"] = mix["settings"] | {"training.wait_for_trainer_s": 2}
    return mix | {"settings": _settings(seed, mix, r), "seed": seed}


def attached_nodes(mix: Mix) -> list[str]:
    return [f"{kind}{place}{i}" for place in PLACES[: mix["attached"]] for kind in "kt" for i in range(3)]


def attached_mix(first: Mix, number: int, place: str) -> Mix:
    """A smaller run with the first one's settings, which takes samples at another pace."""
    r = random.Random(f"attached {number} {first['seed']}")
    stagers, size = r.choice([1, 2]), r.choice([8, 16, 48])
    return first | {
        "place": place,
        "settings": first["settings"] | {"run": first["settings"]["run"] | {"id": 1 + number}},
        "keepers": min(first["keepers"], r.choice([1, 1, 3])),
        "stagers": stagers,
        "trainers": [[n % stagers, "plain", size] for n in range(2)],
        "followers": 0,
        "bad_disk": 0,
        "busy_end": False,
    }


def _ways_in(seed: int, mix: Mix) -> Mix:
    r = random.Random(f"ways {seed}")
    ways = {
        "c_ranks": r.choice([[], [0, 3], [1, 2]]),  # these call the C library
        "ghosts": r.random() < 0.5,  # ranks also put a mesh that has ghost cells
        "fused": r.random() < 0.5,
        "progress": r.random() < 0.3,  # the schedule follows the simulation
        "framework": r.choice([""] * 10 + list(FRAMEWORKS)),  # which then drives every trainer's loop
        "trainers": [
            [node, r.choice(["plain", "hooked", "rewrite"]) if style == "plain" else style, batch]
            for node, style, batch in mix["trainers"]
        ],
        "followers": 4 * (seed % 10 in (1, 2, 6, 7, 8)),
        "attached": 2 * (seed % 20 in (13, 17)),  # the most runs that are attached at a time
        "place": "",  # an attached run's letter, in its nodes' names
        "team": {9: 2, 14: 3, 18: 2}.get(seed % 20, 0),  # the processes of every trainer
        "sharded": seed % 3 != 2,  # under FSDP2; or else each teammate has the whole model
        "fields": _fields(seed),
        "rich": seed % 3 == 1,  # ranks ask `wants`, and put shared arrays, particles and weights
        "by_id": seed % 2 == 0,  # if `rich`, the particles in tiles that span ranks are matched by id
        "replay": "" if seed % 10 == 5 else REPLAYS.get(seed % 11, ""),  # each rank is `headrace replay`
        "debug": seed % 22 in (0, 8) and not mix["calm"],  # the keepers are as under `headrace run --debug`
        "burst": 0,
        "shapes": False,  # each rank's rows have a shape of their own, so that some shapes are rare
        "long_fault": (long_fault := "" if mix["calm"] else LONG_FAULTS[seed % len(LONG_FAULTS)]),
        "overflows": long_fault == "weights_overflow",  # a step hook that this fault needs
        "columns": 1 << 15,  # of the model, which is the most gradients that the run can have
        "env": {},  # for every process
    }
    return ways | (BURSTS | {"pad_kb": 0, "settings": {"staging.unseen_mb": 64}} if seed % 10 == 5 else {})


def _for_replays(mix: Mix) -> Mix:
    """One that loses nothing needs these settings. Its buffers are small, so that it soon has to wait."""
    if mix["replay"] != "lossless":
        return {"c_ranks": []}
    settings = {"staging.unseen_mb": 2 + mix["pad_kb"] / 4} | mix["settings"] | {"staging.stock": "memory"}
    settings.pop("drops.max_age_s", None)
    return {"c_ranks": [], "settings": settings, "light": False, "stop": not mix["calm"]}


def _fields(seed: int) -> list[str]:
    """The kinds that span ranks. They go with neither bursts nor `rank_weights`."""
    if seed % 7 not in (0, 2) or seed % 10 == 5 or seed % 40 == 30:
        return []
    return ["field"] if seed % 20 == 10 else ["field", "whole"]  # one a step is too few to judge bias by


def _settings(seed: int, mix: Mix, r: random.Random) -> dict[str, dict[str, Any]]:
    members = mix["members"]
    settings: dict[str, dict[str, Any]] = {
        "run": {"seed": seed, "tls": "all" if mix["tls"] else "control"},
        "simulation": {
            "ranks": 2 * members or mix["ranks"],
            "ranks_per_member": 2 if members else 0,
            "memory_mb": 256,
        },
        "staging": {
            "group_size": mix["group_size"],
            "memory_mb": 700,
            "unseen_mb": 16 if mix["light"] else r.choice([2, 16]) + mix["pad_kb"] / 8,
            "reservoir_mb": r.choice([1, 8]),
            "carry_over_mb": (0.2, 256, 0)[seed % 3],
        },
        "training": {
            "checkpoint_every_s": mix["commit_s"],
            "wire_dtype": "bfloat16" if mix["bf16"] else "int8" if mix["int8"] else "float32",
            "replay_share": mix["replay_share"],
            "update_log_mb": 1 if mix["short_log"] else 0,
            "train_on_versions": mix["train_on"],
            "evaluate_every": 7,
            "held_out_steps": 14,
            "held_out_share": 0.15 if mix["held_out"] else 0,
            "held_out_members": [1, 4] if members and mix["held_out"] else [],
        },
        "ledger": {
            "compact_after_mb": 0.05 if mix["compaction"] else 32,
            "shrink_after_s": 15 if mix["shrink"] else 0,
        },
    }
    for name, value in mix["settings"].items():
        settings.setdefault(name.split(".")[0], {})[name.split(".")[1]] = value
    return settings
