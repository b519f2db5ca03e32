"""Each drawn program runs with BP5 and with the plugin. The trainer must get what BP5 stored.

HEADRACE_TEST_PROGRAMS=0:500 pytest tests/plugin/test_against_bp5.py
"""

import os
import shutil
import sys
from collections import defaultdict

import numpy as np
import pytest
from adios2 import bindings

import headrace
from tests.clients.build import run
from tests.plugin.digests import digest
from tests.plugin.programs import Program
from tests.plugin.rig import drops
from tests.system.rig import ENV, until

AT_ONCE = 20
SEEDS = [*range(17), 32, 61, 110]  # the last ones once failed
if "HEADRACE_TEST_PROGRAMS" in os.environ:
    SEEDS = range(*map(int, os.environ["HEADRACE_TEST_PROGRAMS"].split(":")))


def command(rig, program, xml):
    return [rig.built / "drawn", xml, rig.root / "files" / "part", program.dtype, program.order]


def tiles(engine, variable, program):
    """The digest of each tile of the step, by its position."""
    found, rows = {}, 0
    for number, block in enumerate(engine.BlocksInfo(variable.Name(), engine.CurrentStep())):
        start, sizes = ([int(each) for each in block[key].split(",") if each] for key in ("Start", "Count"))
        if not sizes[0] * sizes[1]:
            continue
        if program.shape == "global":
            variable.SetSelection((start, sizes))
        else:
            variable.SetBlockSelection(number)
            start, rows = (rows, 0), rows + sizes[0]
        values = np.empty(sizes, program.dtype)
        engine.Get(variable, values, bindings.Mode.Sync)
        for row in range(sizes[0]):
            for column in range(0, sizes[1], program.width):
                tile = values[row : row + 1, column : column + program.width]
                found[start[0] + row, start[1] + column] = digest(tile)
    return found


def stored_by_bp5(rig, program):
    """The fields of each (step, *position)."""
    (files := rig.root / "files").mkdir()
    (xml := files / "bp5.xml").write_text(
        '<adios-config><io name="output"><engine type="BP5"/></io></adios-config>'
    )
    calls = "\n".join(program.calls)
    run(*command(rig, program, xml), input=calls)
    stored, step, time, adios = defaultdict(dict), 0, np.zeros(1), bindings.ADIOS()
    for path in sorted(files.glob("*.bp")):
        io = adios.DeclareIO(path.name)
        io.SetParameter("Threads", "1")  # with more, blocks that overlap are read in any order
        engine = io.Open(str(path), bindings.Mode.Read)
        while engine.BeginStep() == bindings.StepStatus.OK:
            if scalar := io.InquireVariable("time"):
                engine.Get(scalar, time, bindings.Mode.Sync)
            for name in program.names:
                variable = io.InquireVariable(name)
                for position, tile in tiles(engine, variable, program).items() if variable else ():
                    stored[step, *position] |= {name: tile, "time": digest(time[0])}
            engine.EndStep()
            step += 1
        engine.Close()
    shutil.rmtree(files)
    return stored


def differences(program, stored, had, late):
    expected, arrived = stored[program.kind], had[program.kind]
    for place in expected.keys() - arrived.keys():
        if (program.kind, place[0]) not in late:
            yield f"{place} is missing"
    for place, copies in arrived.items():
        if len(copies) > 1 and program.shape != "global":
            yield f"{place} came twice"
        for fields in copies:
            if wrong := dict(fields.items() ^ expected.get(place, {}).items()):
                yield f"{place} differs in {sorted(wrong)}"


@pytest.mark.parametrize("first", range(0, len(SEEDS), AT_ONCE))
def test_the_trainer_gets_what_bp5_stored(rig, first):
    """Each program is a rank of one run. They take turns, so that only a busy machine makes one late."""
    programs = [Program(seed) for seed in SEEDS[first : first + AT_ONCE]]
    training = [sys.executable, "-m", "tests.plugin.digests", str(rig.notes.directory)]
    settings = {  # with room for all that is written, however slow the trainer is
        "simulation": {"ranks": len(programs), "ring_mb": 1024},
        "staging": {"stock": "memory", "unseen_mb": 2048},
    }
    running = rig.enter_context(
        headrace.LocalRun(rig.directory, training=training, env=ENV, settings=settings)
    )
    stored = {program.kind: stored_by_bp5(rig, program) for program in programs}
    until(lambda: all(running.status().get(role) for role in ("feeders", "trainers")))
    writers = []  # they all stay, since a feeder bounds the rings that ranks leave behind
    for rank, program in enumerate(programs):
        writers.append(rig.rank(rank, *command(rig, program, rig.xml(rank, output=program.parameters))))
        writers[-1].write(line=" ".join([*program.calls, "close"]))
    for writer, program in zip(writers, programs, strict=True):
        assert writer.close() == "", program.kind
    late = drops(rig.finish(running))
    assert set().union(*late.values()) <= {"deadline"} and len(late) < len(programs) / 2, late

    had = defaultdict(lambda: defaultdict(list))  # a tile that two blocks share arrives with each
    for sample in rig.notes.read("sample"):
        had[sample.kind][tuple(sample.place)].append(sample.fields)
    faults = [f"{each.kind}: {fault}" for each in programs for fault in differences(each, stored, had, late)]
    assert not faults, "\n".join(faults)
