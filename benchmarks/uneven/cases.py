"""The workload of each case of `uneven`: a file, and what the case changes in it. All of it is frozen."""

from typing import Any

from benchmarks.harness.workload import WORKLOADS, Workload, changed, load_workload

_RAGGED, _LARGE, _JITTER = "uneven.toml", "uneven-large.toml", "uneven-jitter.toml"
_SINGLE = {"training": {"batch": 1, "compute_ms": 500}}
_FOUR = {"trainers": 4, "stagers": 4, "noise": 0, "checkpoint_every_s": 3600}
_ROOMY = {"staging": {"unseen_mb": 512}}
_MID = "uneven-mid.toml"
_HEAVY = {
    # 32 KB on average. One sample in 900 is more than a full batch, and the largest is two and a half.
    "kinds": [
        {
            "name": "particles",
            "share": 1.0,
            "mean_rows": 1024,
            "rows_sigma": 1.5,
            "fields": [
                {"name": "xv", "dtype": "float32", "shape": [6]},
                {"name": "tag", "dtype": "int64", "shape": []},
            ],
        }
    ],
    "training": {"by_bytes": True, "at_step": True},
}
_HOOKED = {"training": {"noise": 0.3, "hooked": True}}
_KILLS = [
    {"action": "kill", "role": role, "first_s": first_s, "every_s": 45, "for_s": 1}
    for role, first_s in (("trainer", 4), ("node", 19), ("active_keeper", 34))
]
CASES: dict[str, tuple[str, dict[str, Any]]] = {
    "calm": (_RAGGED, {}),
    "peer": (_RAGGED, {}),
    "churn": (
        _RAGGED,
        {"faults": [{"action": "kill", "role": "node", "first_s": 4, "every_s": 15, "for_s": 1}]},
    ),
    "restart": (_RAGGED, {"faults": [{"action": "kill", "role": "stager", "first_s": 5, "every_s": 7}]}),
    "starved": (_RAGGED, {"simulation": {"overload": 0.2}}),
    "rejoin": (_RAGGED, {}),
    "large": (_LARGE, {}),
    "large_peer": (_LARGE, {}),
    "single": (_LARGE, _SINGLE),
    "single_peer": (_LARGE, _SINGLE),
    "jitter": (_JITTER, {}),
    "accumulate": (_JITTER, {"training": {"accumulate": 8}}),
    "jitter_peer": (_JITTER, {}),
    "burst": (
        _JITTER,
        {"simulation": {"burst_steps": [5, 6, 7], "burst_factor": 5}, "training": _FOUR, "settings": _ROOMY},
    ),
    # The whole run's samples would fill about half of the stagers' room.
    "late_start": (
        _JITTER,
        {
            "seconds": 100,
            "simulation": {"overload": 1.4},
            "training": _FOUR | {"first_batch_s": 60},
            "settings": _ROOMY,
        },
    ),
    # The load is light, so that every step keeps as much as the first. No rank reserves memory.
    "first_step": (
        _JITTER,
        {
            "seconds": 24,
            "simulation": {"ranks": 4, "step_s": 4, "overload": 0.4, "reserve_steps": 0},
            "training": _FOUR | {"batch": 512, "compute_ms": 200},
            "settings": _ROOMY,
        },
    ),
    "heavy": (_MID, _HEAVY),
    "heavy_peer": (_MID, _HEAVY),
    "hooked": (_MID, _HOOKED),
    "hooked_peer": (_MID, _HOOKED),
    "churning": (_MID, {"faults": _KILLS}),
    "churning_peer": (_MID, {"faults": _KILLS[:2]}),  # DDP has no leader
}
MID_CASES = [case for case, (file, _) in CASES.items() if file == _MID]
QUICK_CASES = [case for case, (file, _) in CASES.items() if file == _RAGGED]


def workload_of(case: str) -> Workload:
    file, changes = CASES[case]
    return changed(load_workload(WORKLOADS / file), changes)
