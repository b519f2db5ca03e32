"""Writers whose streams change in mid-run, and the samples that each must give by every way in.

Run as a program, it writes one of them through the engine that it is given. openPMD-api's wheel cannot load
the plugin, so a series is laid out here as that would do it.
"""

import json
import sys
from typing import NamedTuple

import numpy as np


class Case(NamedTuple):
    """A step is its number and what it writes by path. A path that begins with `@` is an attribute's.

    A sample is its step and what it must have: a field's one value, or a field's shape after `#`, or an
    attribute after `@`. All that it has must be the same by all ways, whether it is named here or not.
    """

    kind: dict
    steps: list
    samples: list
    says: str = ""
    is_series: bool = False
    ending: str = "finished"
    counts_steps: bool = False
    is_not_for: str = ""  # the one way in that has no such kind, or no such limit


def mesh(value, *shape):
    return np.full(shape or (4, 4), float(value))


def constant(path, value, *shape):
    return {f"@{path}/value": float(value), f"@{path}/shape": np.array(shape or (4, 4), "u8")}


def yee(step):
    y = {"meshes/E/y": mesh(step, 5, 4, 3)} if step % 2 else constant("meshes/E/y", step, 5, 4, 3)
    return {"meshes/E/x": mesh(step, 4, 5, 3), "meshes/E/z": mesh(step, 5, 5, 2)} | y


def window(step, spacing, offset=0.0):
    grid = {"gridSpacing": np.array([spacing, 1.0]), "gridGlobalOffset": np.array([offset, -8.0])}
    return {"meshes/rho": mesh(step)} | {f"@meshes/rho/{name}": value for name, value in grid.items()}


TILE, DTS = {"tile": [4, 4]}, [1.0, 1.0, 0.5, 1.0, 0.25]
PAIRS = TILE | {"target_after": 1}
IONS, AT_ONE = {"species": "e", "bunch": 4}, {"particles/e/position/x": mesh(1, 4)}
CASES = {
    "an attribute that changes": Case(
        PAIRS,
        [
            (step, {"meshes/T": mesh(step), "@dt": dt, "@meshes/T/timeOffset": dt / 2})
            for step, dt in enumerate(DTS)
        ],
        [(step, {"target/T": step + 1, "@/dt": 1.0, "@T/timeOffset": 0.5}) for step in (0, 1)]
        + [(step, {"target/T": step + 1, "@/dt": None, "@T/timeOffset": None}) for step in (2, 3)],
        "has None for 'T/timeOffset', 'dt', which changed",
        is_series=True,
    ),
    "an attribute among the scalars": Case(
        TILE | {"scalars": ["dt"]},
        [(step, {"meshes/T": mesh(step), "@dt": dt}) for step, dt in enumerate(DTS)],
        [(step, {"dt": dt}) for step, dt in enumerate(DTS)],
        is_series=True,
    ),
    "values among the scalars": Case(
        PAIRS | {"scalars": ["time", "nu", "cell"]},
        [
            (n, {"T": mesh(n), "time": n / 2, "cell": mesh(-n, 1)} | ({} if n else {"nu": 7}))
            for n in range(3)
        ],
        [(n, {"time": n / 2, "target/time": (n + 1) / 2, "nu": 7, "cell": -n}) for n in range(2)],
    ),
    "attributes that keep coming": Case(
        TILE,
        [(step, {"T": mesh(step), f"@note{step}": "late", "@T/fill": np.nan}) for step in range(1)]
        + [(step, {"T": mesh(step), f"@note{step}": "late"}) for step in range(1, 7)],
        [(step, {f"@/note{min(step, 4)}": "late", "@T/fill": None}) for step in range(7)],
        "lacks 'note5', since new attributes keep coming",
    ),
    "a group's unit that changes": Case(
        TILE | {"take": ["E"]},
        [
            (n, {"E/x": mesh(n), "@params/nu": 0.125, "@E/unit": unit})
            for n, unit in enumerate(["kV", "kV", "V"])
        ],
        [(step, {"@/E/unit": "kV", "@/params/nu": 0.125}) for step in range(2)],
        "at step 2. Keep steady",
        ending="aborted",
    ),
    **{
        f"a probe that moves, beside {what}": Case(
            TILE | kind,
            [(n, {"T": mesh(n), "@probe/position": at}) for n, at in enumerate([1.0, 2.0, 1.0])],
            [(n, {"@/probe/position": at}) for n, at in enumerate([1.0, None, None])],
            "has None for 'probe/position', which changed",
        )
        for what, kind in [("one array", {"take": ["T"]}), ("all arrays", {})]
    },
    "an offset that comes late": Case(
        IONS,
        [(0, AT_ONE), (1, AT_ONE | constant("particles/e/positionOffset/x", 20, 4))],
        [(0, {"position/x": 1}), (1, {"position/x": 21})],
        is_series=True,
    ),
    "another constant that comes late": Case(
        IONS,
        [(0, AT_ONE), (1, AT_ONE | constant("particles/e/charge", -1, 4))],
        [(0, {"position/x": 1})],
        "charge",
        is_series=True,
        ending="aborted",
    ),
    "a step that is done again": Case(
        PAIRS,
        [(value % 100, {"T": mesh(value)}) for value in (0, 1, 101, 102)],
        [(0, {"T": 0, "target/T": 1}), (1, {"T": 101, "target/T": 102})],
    ),
    "particles whose step is done again": Case(
        {"bunch": 4, "target_after": 1, "match": "id"},
        [(value % 100, {"x": mesh(value, 4), "id": np.arange(4)}) for value in (0, 1, 101, 102, 103)],
        [(value % 100, {"x": value, "target/x": value + 1}) for value in (0, 101, 102)],
    ),
    "columns of a staggered mesh that is constant in part": Case(
        PAIRS,
        [(step, yee(step)) for step in range(4)],
        [(n, {"target/E/y": n + 1} | {f"#E/{axis}": (4, 4, 2) for axis in "xyz"}) for n in range(3)],
        is_series=True,
    ),
    "a spacing that is rounded and then stretched": Case(
        TILE | {"moving": True, "halo": [0, 1], "periodic": [False, True]},
        [(step, window(step, spacing)) for step, spacing in enumerate([0.3, 0.1 + 0.2, 0.3003])],
        [(step, {"rho": step, "@rho/gridSpacing": [0.3, 1.0]}) for step in range(2)],
        "at step 2. Keep steady",
        is_series=True,
        ending="aborted",
    ),
    "steps that are only counted, where some are held out": Case(
        TILE,
        [(0, {"T": mesh(0)})],
        [],
        "the run holds steps out",
        ending="aborted",
        counts_steps=True,
        is_not_for="replay",
    ),
    "constants of one row, as FBPIC writes them": Case(
        IONS,
        [(0, AT_ONE | constant("particles/e/positionOffset/x", 20, 1) | constant("particles/e/mass", 3, 1))],
        [(0, {"position/x": 21, "mass": 3})],
        is_series=True,
    ),
    **{
        f"a constant in Fortran's order, with the shape {shape}": Case(
            {"tile": [4, 8]},
            [
                (
                    0,
                    {"meshes/E/x": mesh(1, 4, 8), "@meshes/E/dataOrder": "F"}
                    | constant("meshes/E/y", 2, *shape),
                )
            ],
            [(0, {"E/y": 2, "#E/y": (4, 8)})],
            is_series=True,
        )
        for shape in [(8, 4), (4, 8)]
    },
    "a window that moves, with its axes named": Case(
        PAIRS | {"moving": True, "axes": [-2, -1]},
        [(step, window(step, 0.5, offset)) for step, offset in enumerate([0.0, 1.0, 1.0, 2.0])],
        [(1, {"rho": 1, "target/rho": 2, "@rho/gridGlobalOffset": [0.0, 0.0]})],
        is_series=True,
        is_not_for="bridge",
    ),
    "a unit that changes, with the axes named": Case(
        TILE | {"axes": [-2, -1]},
        [(step, {"meshes/T": mesh(step, 3, 4, 4), "@meshes/T/unitSI": 10.0**step}) for step in range(2)],
        [(0, {"#T": (3, 4, 4), "@T/unitSI": 1.0})],
        "at step 1. Keep steady",
        is_series=True,
        ending="aborted",
        is_not_for="bridge",
    ),
}


def write(case, engine, parameters):
    sys.modules["torch"] = None  # adios2 would spend seconds on importing it
    import adios2

    library = adios2.Adios()
    io = library.declare_io("output")
    io.set_engine(engine)
    io.set_parameters(parameters)
    with adios2.Stream(io, "stream", "w") as stream:
        for step, written in case.steps:
            stream.begin_step()
            frame = {"@/openPMD": "1.1.0", "@/data/snapshot": np.array([step], "u8")}
            base, frame = (f"/data/{step}/", frame) if case.is_series else ("", {"cycle": step})
            for before, paths in ("", frame), (base, written):
                for path, value in paths.items():
                    if path.startswith("@"):
                        io.remove_attribute(before + path[1:])
                        stream.write_attribute(before + path[1:], value)
                    elif np.ndim(value):
                        stream.write(before + path, value, value.shape, [0] * value.ndim, value.shape)
                    else:
                        stream.write(before + path, np.array(value))
            stream.end_step()


if __name__ == "__main__":
    write(CASES[sys.argv[1]], sys.argv[2], json.loads(sys.argv[3]))
