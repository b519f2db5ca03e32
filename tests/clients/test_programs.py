"""Programs in C++ and Fortran, built against an installed copy as a user would build them."""

import os
import re
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import numpy as np
import pytest

import headrace
from headrace.core.columns import POSITION, parse_attributes, parse_schema
from headrace.core.stored.records import Offered, RankClosed
from headrace.ring.endings import endings_of_node
from tests.clients.build import ROOT, SANITIZE, cmake, installed, need, run
from tests.meshes import reference
from tests.producer.test_declared import as_delivered
from tests.system.rig import ENV, PATIENCE_S, until

HERE = Path(__file__).parent


def finish(world, *command, ending="finished", **variables):
    """Runs a rank beside a feeder. Returns what it printed."""
    feeder = world.feeder()
    world.until(lambda: feeder.id in world.keeper.reports)
    rank = subprocess.Popen(
        command, env=os.environ | variables, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    world.processes.append(rank)
    world.until(lambda: rank.poll() is not None)
    printed = rank.communicate()[0].decode()
    assert rank.returncode == 0, printed
    world.until(lambda: ending in [row.how for row in world.keeper.of(RankClosed)])
    return printed


def counting(dtype, *shape):
    return np.arange(np.prod(shape)).astype(dtype).reshape(shape)


def test_the_library_needs_no_mpi_and_no_python_and_shows_only_its_header(clients):
    needed = re.findall(r"NEEDED.*\[(.*?)\.so", run("readelf", "-d", clients.library))
    assert {name for name in needed if not name.startswith("ld-")} <= {"libc", "libpthread", "libcrypto"}
    header = (clients.prefix / "include" / "headrace.h").read_text()
    shown = set(re.findall(r" T (\w+)", run("nm", "-D", clients.library)))
    assert shown == set(re.findall(r"^(?:\w+ )+\*?(headrace_\w+)\(", header, re.MULTILINE))
    assert (
        run("pkg-config", "--modversion", clients.prefix / "lib/pkgconfig/headrace.pc").strip()
        == tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    )


def test_no_misuse_from_cpp_brings_a_signal_a_leak_or_half_a_put(world, tmp_path_factory):
    need("c++", "pkg-config")
    program, flags = world.directory / "misuse", installed(tmp_path_factory, sanitized=True).flags("headrace")
    checks = f"-std=c++11 -Wall -Wextra -Wpedantic -Werror {SANITIZE}".split()
    run("c++", *checks, HERE / "misuse.cpp", "-o", program, *flags)
    finish(world, program, world.directory)
    assert [(row.put.rank, row.put.kind) for row in world.keeper.of(Offered)] == [
        (4, "paired"),
        (4, "default"),
    ]


@pytest.mark.parametrize(("language", "source"), [("C", "guide.c"), ("CXX", "guide.cpp")])
def test_the_guides_program_runs_as_c_and_as_cpp_however_it_is_linked(world, clients, language, source):
    need("c++", "pkg-config")
    guide, here = (ROOT / "docs/guides/c-and-fortran.md").read_text(), world.directory
    (here / source).write_text(re.search(r"```c\n(.*?)```", guide, re.DOTALL)[1])
    (here / "CMakeLists.txt").write_text(
        f"cmake_minimum_required(VERSION 3.18)\nproject(guide {language})\n"
        f"find_package(Headrace 0.1 REQUIRED)\nadd_executable(guide {source})\n"
        "target_link_libraries(guide Headrace::headrace)\n"
    )
    cmake(here, here / "build", f"-DCMAKE_PREFIX_PATH={clients.prefix}")
    compiler = "cc" if language == "C" else "c++"
    run(compiler, "-Wall", "-Werror", here / source, "-o", here / "guide", *clients.flags("headrace"))
    variables = {"HEADRACE_RUN": str(here), "HEADRACE_NODE": "node"}
    assert finish(world, here / "guide", **variables) == ""
    assert run(here / "build" / "guide", env=os.environ | variables) == ""
    world.until(lambda: world.keeper.counts["staged"] == 2 * 10 * 8)


def test_fortran_arrays_arrive_exact_with_their_axes_reversed(world, clients):
    need("gfortran", "pkg-config")
    program, checks = (
        world.directory / "shapes",
        ["-std=f2018", "-fcheck=all", "-ffpe-trap=invalid,zero,overflow"],
    )
    run("gfortran", *checks, HERE / "shapes.f90", "-o", program, *clients.flags("headrace-fortran"))
    printed = finish(world, program, HEADRACE_RUN=str(world.directory), HEADRACE_NODE="node")
    assert "Keep the fields, dtypes and shapes of the kind 'default'" in printed
    assert "Give `tile` 1 to 8 axes" in printed
    lines = (HERE / "shapes.f90").read_text().splitlines()
    copied = [lines[int(number) - 1] for number in re.findall(r"At line (\d+) .*\n.*temporary", printed)]
    assert len(copied) == printed.count("temporary")
    components = [line for line in lines for _ in re.findall(r'"[^"]*", [\w(:)-]+%|=ends\(::3', line)]
    assert len(copied) <= len(components), printed  # only components, and offsets with gaps
    assert all(re.search(r"(dust|cells)(\(.*\))?%|=ends\(::3", line) for line in copied)

    tiles, five, pairs = counting("f4", 5, 3, 4), np.arange(5), counting("i4", 7, 2)
    plain = {
        "default": {"x": tiles, "section": tiles[:, 1:, ::-2]},
        "types": {name: five.astype(dtype) for name, dtype in {"i1": "i1", "i2": "i2", "x": "f8"}.items()}
        | {"id": 10 * five.astype("i4"), "c4": (five - 1j).astype("c8"), "c8": five - 1j},
    }
    mesh = {
        "phi": counting("f4", 6, 10),
        "u": np.moveaxis(counting("f4", 3, 6, 10), 0, -1),
        "v": counting("f8", 6, 10, 2),
    }
    how = {"tile": (2, 4), "halo": 1, "ghosts": (0, 1), "periodic": (True, False), "origin": (7, 100)}
    particles, ids = {"xv": counting("f8", 6, 7).T, "id": pairs}, plain["types"]["id"]
    one_list = {"x": pairs.tobytes(), "x.rows": 7, "t": np.float32(0.5).tobytes()}
    expected = {
        kind: {i: {name: array[i].tobytes() for name, array in fields.items()} for i in range(5)}
        for kind, fields in plain.items()
    } | {
        "ragged": {
            i: {"x": pairs[lo:hi].tobytes(), "x.rows": hi - lo, "end": np.int64(hi).tobytes()}
            for i, (lo, hi) in enumerate([(0, 3), (3, 3), (3, 7)])
        },
        "cells": {i: {"psi": row.tobytes()} for i, row in enumerate(np.arange(12, dtype="c8").reshape(3, 4))},
        "empty": {},
        "sets": {0: one_list | {"y": bytes([1, 2, 3]), "y.rows": 3}},
        "gaps": {0: one_list},
        "mesh": as_delivered(reference.cut(mesh, **how)),
        "particles": as_delivered(reference.cut(particles, bunch=3, origin=1 << 40), ragged=True),
        "ions": as_delivered(reference.matched({"id": ids}, {"id": ids[::-2]}, "id", bunch=3), ragged=True),
    }
    world.until(lambda: world.keeper.counts["staged"] == sum(map(len, expected.values())))
    puts = [row.put for row in world.keeper.of(Offered)]
    assert [put.kind for put in puts if put.step] in ([], ["ions"])  # the target's row may be on its way
    assert {put.kind: world.delivered(put) for put in puts if not put.step} == expected
    schemas = {block.span.put.kind: block.schema for stager in world.stagers for block, _ in stager.blocks}
    for kind, fields in plain.items():
        assert {f.name: (f.dtype, f.shape) for f in parse_schema(schemas[kind])} == {
            name: (array.dtype, array.shape[1:]) for name, array in fields.items()
        }
    shapes = {field.name: field.shape for field in parse_schema(schemas["mesh"])}
    assert shapes == {"phi": (4, 6), "u": (4, 6, 3), "v": (4, 6, 2), POSITION: (2,)}
    assert parse_attributes(schemas["mesh"]) == {"phi": {"unitSI": 1.5}}


def pause_then_kill(running):
    os.kill(running.pid("feeder-0"), signal.SIGSTOP)
    time.sleep(1)
    for name in ("feeder-0", "stager-0"):
        os.kill(running.pid(name), signal.SIGKILL)


@pytest.mark.parametrize("accident", [None, pause_then_kill])
def test_eight_mpi_ranks_in_fortran_feed_a_training_run(clients, tmp_path, accident):
    need("gfortran", "mpifort", "mpirun")
    example, gate = ROOT / "examples" / "fortran_mpi", tmp_path / "gate"
    cmake(example, tmp_path / "build", f"-DCMAKE_PREFIX_PATH={clients.prefix}")
    # The simulation is short, and on a slow machine could be over before the rest had started.
    # It also outlasts the run, as one that writes its own output would.
    held_back = ["sh", "-c", 'until [ -e "$0" ]; do sleep 0.1; done; "$@" && sleep 5', gate]
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "8"]
    with headrace.LocalRun(
        tmp_path / "run",
        simulation=[*held_back, *mpirun, tmp_path / "build" / "stir"], ranks=8, mpi=True,
        training=[sys.executable, example / "train.py"], env=ENV,
        settings={"staging": {"stock": "memory"}},  # the ranks may outpace the trainer for over 30 s
    ) as running:  # fmt: skip
        until(lambda: all(running.status().get(role) for role in ("feeders", "trainers")))
        gate.touch()
        if accident:
            until(lambda: running.status().get("version", 0) > 0)
            accident(running)
        running.wait(PATIENCE_S)
        assert running.exit_codes()["rank-0"] == 0
    ledger = headrace.Ledger.open(tmp_path / "run")
    assert ledger.closed and ledger.audit() == []
    # If the feeder stopped before it had named a rank, that rank may have had an earlier start.
    assert set(ledger.open_ranges()) <= {(rank, 0, 0) for rank in range(8) if accident}
    assert sorted((put.rank, put.step, put.count) for put in ledger.lots()) == [
        (rank, step, 8) for rank in range(8) for step in range(0, 801, 4)
    ]
    dropped = ledger.totals()["dropped"]
    assert set(dropped) <= {"no_target"} | ({"lost", "link_lost"} if accident else set())
    used = {put.rank for put in ledger.lots() for fate, _ in ledger.fates(put) if fate.state == "used"}
    assert used == set(range(8))
    assert np.median([version.loss for version in ledger.versions()][-10:]) < 0.5


TRAPPING = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <fenv.h>
#include <headrace.h>
#include <sys/resource.h>
static float phi[2048][2048];
int main(int count, char **arguments) {
    feenableexcept(FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW);
    headrace *out;
    if (headrace_open(&out, arguments[1], 0, "node")) return 3;
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64});
    while (open("/dev/null", O_RDONLY) >= 0) {} /* so that the count of waits cannot be read */
    headrace_field field = {.name = "phi", .dtype = HEADRACE_FLOAT32, .data = phi, .ndim = 2};
    field.shape[0] = field.shape[1] = 2048;
    for (int step = 0; step < 3; step++)
        if (headrace_put(out, step, "fields", &field, 1, 0)) return 3;
    return headrace_close(out, HEADRACE_FINISHED);
}
"""


def test_a_simulation_that_traps_invalid_operations_survives_a_kernel_with_no_count(world, clients, tmp_path):
    (tmp_path / "trapping.c").write_text(TRAPPING)
    flags = *clients.flags("headrace"), "-lm", f"-Wl,-rpath,{clients.library.parent}"
    run("cc", tmp_path / "trapping.c", "-o", tmp_path / "trapping", *flags)
    finish(world, tmp_path / "trapping", world.directory)


@pytest.mark.parametrize("options", ["-O0", "-O3"])
def test_fortran_components_arrive_and_their_arrays_are_unharmed(world, clients, options):
    need("gfortran", "pkg-config")
    program = world.directory / "components"
    run("gfortran", options, HERE / "components.f90", "-o", program, *clients.flags("headrace-fortran"))
    finish(world, program, HEADRACE_RUN=str(world.directory), HEADRACE_NODE="node")
    world.until(lambda: world.keeper.counts["staged"] == 14)
    names = ("owned", "pointed", "re", "im", "section")
    rows = {i: dict.fromkeys(names, np.float32(i).tobytes()) for i in range(3)}
    cell = {"u": np.zeros((1, 1), "f4")}
    assert {(row.put.kind, row.put.step): world.delivered(row.put) for row in world.keeper.of(Offered)} == {
        ("rows", 0): rows,
        ("rows", 1): rows,
        ("tail", 2): {i: {"tail": np.float32(i).tobytes()} for i in range(3)},
        ("transposed", 2): {i: {"x": np.float32(i).tobytes()} for i in range(3)},
        ("declared", 2): as_delivered([((200, 100), cell)]),
        ("placed", 2): as_delivered([((400, 300), cell)]),
    }


@pytest.mark.parametrize("options", ["-std=f2018 -fcheck=all", "-Ofast"])
def test_fortran_components_of_records_arrive_and_the_compiler_copies_none(world, clients, options):
    """Bugs N81 and N73. The first options report a copy, and with the second it overflows the stack."""
    need("gfortran", "pkg-config")
    program, flags = world.directory / "records", clients.flags("headrace-fortran")
    run("gfortran", *options.split(), HERE / "records.f90", "-o", program, *flags)
    command = "sh", "-c", f"ulimit -s 4096 && exec {program}"
    assert finish(world, *command, HEADRACE_RUN=str(world.directory), HEADRACE_NODE="node") == ""
    puts = {row.put.kind: row.put for row in world.keeper.of(Offered)}
    assert {kind: put.count for kind, put in puts.items() if put.count} == {
        "section": 3, "complex": 3, "mesh": 1, "boxes": 1, "crowd": 1
    }  # fmt: skip
    ids, three = np.arange(1, 7, dtype="i4"), np.arange(3, dtype="i4")
    v = 100.0 * ids[:, None] + [1, 2, 3]
    section = {"id": ids, "x": 10.0 * ids, "v": v[:, ::-2], "sign": -ids.astype("i1")}
    parts = {"re": np.float32(three + 1), "im": np.float32(three + 4), "plain": three + 7, "id": ids[[4] * 3]}
    expected = {
        "section": {i: {name: each[2 * i + 1].tobytes() for name, each in section.items()} for i in range(3)},
        "complex": {i: {name: each[i].tobytes() for name, each in parts.items()} for i in range(3)},
        "mesh": as_delivered([((0, 0), {"v": v.reshape(2, 3, 3)})]),
    }
    world.until(lambda: all(len(world.delivered(puts[kind])) == len(expected[kind]) for kind in expected))
    assert {kind: world.delivered(puts[kind]) for kind in expected} == expected


@pytest.mark.parametrize("options", ["-O0", "-O2", "-Ofast", "-O2 -fsanitize=address"])
def test_fortran_expressions_and_results_arrive(world, clients, options):
    need("gfortran", "pkg-config")
    program, flags = world.directory / "results", clients.flags("headrace-fortran")
    run("gfortran", *options.split(), HERE / "results.f90", "-o", program, *flags)
    variables = {"HEADRACE_RUN": str(world.directory), "HEADRACE_NODE": "node"}
    assert finish(world, program, ASAN_OPTIONS="detect_leaks=0", **variables) == ""
    world.until(lambda: world.keeper.counts["staged"] == 4)
    names = ("result", "product", "other", "number", "sum", "list")
    samples = [dict.fromkeys(names, np.float32(n).tobytes()) | {"is_late": bytes([n])} for n in (0, 1)]
    assert {row.put.step: world.delivered(row.put) for row in world.keeper.of(Offered) if row.put.count} == {
        step: {0: sample, 1: sample} for step, sample in enumerate(samples)
    }


def test_a_fortran_mistake_names_its_fix_and_without_stat_aborts_the_rank(world, clients):
    need("gfortran", "pkg-config")
    program = world.directory / "mistakes"
    run("gfortran", "-O2", HERE / "mistakes.f90", "-o", program, *clients.flags("headrace-fortran"))
    variables = {"HEADRACE_RUN": str(world.directory), "HEADRACE_NODE": "node"}
    (line,) = finish(world, program, ending="aborted", **variables).splitlines()
    assert line.startswith("headrace: Keep the fields") and line.endswith("hands over nothing more.")
    assert {row.how for row in world.keeper.of(RankClosed)} == {"aborted"}
    assert [(row.put.kind, row.put.count) for row in world.keeper.of(Offered)] == [
        ("bounded", 6),
        ("default", 6),
    ]


@pytest.mark.parametrize("options", ["-O0", "-Ofast"])
def test_a_fortran_array_that_may_be_unbounded_is_empty_only_if_the_put_says_so(world, clients, options):
    need("gfortran", "pkg-config")
    program = world.directory / "empties"
    run("gfortran", options, HERE / "empties.f90", "-o", program, *clients.flags("headrace-fortran"))
    variables = {"HEADRACE_RUN": str(world.directory), "HEADRACE_NODE": "node"}
    (line,) = finish(world, program, ending="aborted", **variables).splitlines()
    assert line.startswith("headrace: Tell `put` when") and line.endswith("will end as aborted.")
    offered = [(row.put.kind, row.put.step, row.put.count) for row in world.keeper.of(Offered)]
    assert [put for put in offered if put[2]] == [("ragged", 0, 1), ("told", 1, 2)]


@pytest.mark.parametrize("bounds", ["0:*", "0:3, 0:*", "4, *", "-2:*"])
@pytest.mark.parametrize("arguments", ['"a", a', '"n", 1, "a", a, kind="k", stat=stat', '"n", 1, origin=a'])
def test_a_put_of_an_assumed_size_array_does_not_compile(tmp_path, clients, bounds, arguments):
    need("gfortran", "pkg-config")
    (source := tmp_path / "output.f90").write_text(f"""
        subroutine output(out, a)
            use headrace
            type(headrace_producer) :: out
            integer :: a({bounds}), stat
            call out%put(0, {arguments})
        end subroutine
    """)
    command = ["gfortran", "-fsyntax-only", source, *clients.flags("headrace-fortran")]
    done = subprocess.run(command, capture_output=True, text=True, env=os.environ | {"LC_ALL": "C"})
    assert done.returncode and "upper bound in the last dimension must appear" in done.stderr


@pytest.mark.parametrize("arguments", [[], ["free"]])
def test_a_fortran_ranks_failure_does_not_pass_to_the_next_in_its_variable(world, clients, arguments):
    need("gfortran", "pkg-config")
    program = world.directory / "driver"
    run("gfortran", HERE / "driver.f90", "-o", program, *clients.flags("headrace-fortran"))
    printed = finish(world, program, *arguments, HEADRACE_RUN=str(world.directory), HEADRACE_NODE="node")
    assert len(printed.splitlines()) == 3
    world.until(lambda: len({row.rank for row in world.keeper.of(RankClosed)}) == 6)
    assert {row.rank for row in world.keeper.of(RankClosed) if row.how == "finished"} == {0, 2, 4, 6}
    world.until(lambda: world.keeper.counts["staged"] == 4 * 4)


@pytest.mark.parametrize("has_feeder", [True, False])
@pytest.mark.parametrize("under", ["put", "calloc", "calloc with SA_NODEFER"])
def test_a_handler_closes_under_a_c_put_without_taking_memory_and_that_put_fails(
    world, clients, has_feeder, under
):
    program = world.directory / "interrupted"
    run("cc", HERE / "interrupted.c", "-o", program, *clients.flags("headrace"))
    if has_feeder:
        finish(world, program, world.directory, under)
        assert [row.put.step for row in world.keeper.of(Offered)] == [0]
    else:
        run(program, world.directory, under)
        assert [words.rank for words, _ in endings_of_node(world.run, "node")] == [0]


@pytest.mark.parametrize(
    ("compiler", "source", "library"),
    [("cc", "jumping.c", "headrace"), ("gfortran", "declares_first.f90", "headrace-fortran")],
)
def test_a_mishap_counts_for_the_rank_that_it_was_meant_for(world, clients, compiler, source, library):
    need(compiler, "pkg-config")
    program = world.directory / "program"
    run(compiler, HERE / source, "-o", program, *clients.flags(library))
    assert not run(program, world.directory)
