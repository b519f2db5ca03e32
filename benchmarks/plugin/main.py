"""Plugin: the processor time of steps with millions of Puts, in 3,900 blocks of each variable.

The same writer runs with ADIOS2's null engine, with a plugin that does nothing, and with Headrace's.
`added_ms` is each step's time beyond the median with the idle plugin, which no plugin can avoid.
"""

import argparse
import subprocess
import sys
import tempfile
from importlib.util import find_spec
from pathlib import Path
from statistics import median
from typing import Any

import headrace

HERE = Path(__file__).parent


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(prog="python -m benchmarks plugin", description=__doc__)
    parser.add_argument("--variables", type=int, nargs="+", default=[50, 400, 1600])
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--build", type=Path, default=Path("build/plugin"), help="where to compile")
    options = parser.parse_args(argv)
    build(built := options.build.resolve())
    return {str(count): measure(built, count, options.steps) for count in options.variables}


def shell(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def build(into: Path) -> None:
    wheel = Path(find_spec("adios2").origin).parent
    options = "-DHEADRACE_FORTRAN=OFF", "-DHEADRACE_ADIOS2=ON", f"-DADIOS2_ROOT={wheel}"
    shell("cmake", "-S", HERE.parents[1] / "clients", "-B", into, *options)
    shell("cmake", "--build", into, "-j", 3)
    compiler = "c++", "-std=c++17", "-O2", f"-I{wheel / 'include'}"
    linking = f"-L{wheel}", f"-Wl,-rpath,{wheel}", "-Wl,--allow-shlib-undefined", "-ladios2_cxx"
    shell(*compiler, HERE / "writer.cpp", "-o", into / "writer", *linking)
    shell(*compiler, "-shared", "-fPIC", HERE / "idle.cpp", "-o", into / "libidle.so", *linking)


def measure(built: Path, variables: int, steps: int) -> dict[str, Any]:
    def times(printed: str) -> list[int]:
        return [int(line) for line in printed.splitlines() if line.isdecimal()]

    writer = [str(built / "writer"), str(variables), str(steps)]
    null_ms, idle_ms = times(shell(*writer)), times(shell(*writer, built / "libidle.so"))
    with tempfile.TemporaryDirectory() as directory:
        with headrace.LocalRun(
            Path(directory) / "run",
            simulation=[*writer, str(built / "adios2" / "libheadrace_adios2.so")],
            training=[sys.executable, "-m", "benchmarks.bridge"],
        ) as run:
            run.wait(600)
            own_ms = times(run.log_tail("rank-0"))
        ledger = headrace.Ledger.open(Path(directory) / "run")
        return {
            "null_engine_ms": null_ms,
            "idle_plugin_ms": idle_ms,
            "added_ms": [round(each - median(idle_ms)) for each in own_ms],
            "ledger_longest_step_ms": round(ledger.max_block_ms()),
            **{name: ledger.totals()[name] for name in ("offered", "used")},
        }
