"""Tiles that carry their particles: the cases of tests/puts, from plain ADIOS2 and in openPMD's layout."""

import os
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass, field, replace

import numpy as np
import pytest

from tests.plugin.rig import build, write_xml
from tests.puts import cases
from tests.puts.cases import CASES, KIND, MESH
from tests.puts.play import Feeders, judge
from tests.spanning.others import at_once, make_run, rings_of
from tests.system.rig import PATIENCE_S

WITH_PARTICLES = [name for name, case in CASES.items() if case["particles"] and not case.asks]
ACROSS = CASES["particles in pairs across ranks"]
CORNER, SPACING, GRID_UNIT, POSITION_UNIT = np.array([-1.1, 7.0]), np.array([0.1, 0.3]), 1e-6, 1e-3
LABELS, SEAM = ("z", "x"), 8  # each rank's box is two blocks, which meet at that column


@dataclass
class Program:
    """What a rank says to boxes.cpp. Its three blocks of particles have nothing to do with the mesh's."""

    case: cases.Case
    way: str  # "global", "local" or "fortran" for plain ADIOS2, or "openpmd"
    changed: dict = field(default_factory=dict)  # parameters
    within: float = 0.5  # where in its cell a particle is
    edit: object = lambda lines, rank, step: lines

    def parameters(self):
        rules = self.case.declared | {"take": "u", "particles": "e" if self.way == "openpmd" else "e/cell"}
        texts = {
            name: ", ".join(map(str, np.ravel(rule))).lower() for name, rule in (rules | self.changed).items()
        }
        return {"step": "cycle"} | {
            f"kinds.{KIND}.{name}": text for name, text in texts.items() if text != "none"
        }

    def block(self, name, array, shape=(), start=()):
        way = -1 if self.way == "fortran" else 1
        numbers = (n for each in (shape, start, array.shape) for n in (len(each), *each[::way]))
        return " ".join(map(str, ["put", name, array.dtype.str[1:], *numbers, ""])).encode() + array.tobytes()

    def lines(self, rank, step):
        put, is_openpmd = cases.put(self.case, rank, step), self.way == "openpmd"
        meshes, species = (
            (f"/data/{step}/meshes/", f"/data/{step}/particles/e/") if is_openpmd else ("", "e/")
        )
        lines, first = [f"integer cycle {step}".encode()], put.get("origin", (0, 0))[0]
        ghosts = self.changed.get("ghosts", 0)
        fields = {"v": put["e/v"], "cell": put["e/cell"][:, :: -1 if self.way == "fortran" else 1]}
        fields |= {"id": put["e/id"]} if self.case["match"] else {}
        if is_openpmd:
            lines = [line.encode() for line in self.attributes(meshes, species, ghosts)]
            at = (CORNER + (fields.pop("cell") + self.within) * SPACING) * GRID_UNIT
            fields |= {f"position/{x}": (at[:, axis] - 2e-6) / POSITION_UNIT for axis, x in enumerate(LABELS)}
        for lo, hi in [(SEAM, MESH[1]), (0, SEAM)] if self.case["domain"] else [(0, MESH[1])]:
            u = np.pad(put["u"][:, lo:hi], ghosts * bool(len(put["u"])), constant_values=-1)
            lines.append(self.block(f"{meshes}u", u, np.add(MESH, 2 * ghosts), (first, lo)))
        if "p" in put:
            lines.append(self.block(f"{meshes}p", put["p"], put["p"].shape, (0, 0)))
        for number, (name, array) in enumerate(fields.items()):
            parts = np.array_split(np.arange(len(array)), 3)
            for rows in parts[:: 1 if self.way == "local" or number % 2 else -1]:
                row = array.shape[1:]
                place = (
                    (3 * cases.PARTICLES, *row),
                    (rank * cases.PARTICLES + sum(rows[:1]), *(0 for _ in row)),
                )
                lines.append(self.block(species + name, array[rows], *(() if self.way == "local" else place)))
        return self.edit(lines, rank, step)

    def attributes(self, meshes, species, ghosts):
        yield f"series texts {meshes}u/geometry 1 cartesian texts {meshes}u/axisLabels 2 {' '.join(LABELS)}"
        grid = {
            "gridGlobalOffset": CORNER - ghosts * SPACING,
            "gridSpacing": SPACING,
            "gridUnitSI": [GRID_UNIT],
        }
        for name, values in grid.items():
            yield f"reals {meshes}u/{name} {len(values)} {' '.join(map(str, values))}"
        for x in LABELS:
            yield f"time {species}position/{x}/unitSI {POSITION_UNIT}"
            yield f"time {species}positionOffset/{x}/value 2e-6"
        yield f"time {species}mass/value 0.25"


class FromPositions(Feeders):
    """Checks what openPMD adds to a sample, and leaves what the table expects."""

    def receive(self, outgoing):
        had = len(self.samples)
        super().receive(outgoing)
        for *_, sample in self.samples[had:]:
            for e in (e for e in ("e/", "target/e/") if f"{e}v" in sample):
                at = np.stack([sample.pop(f"{e}position/{x}") for x in LABELS], -1)
                rows = sample.get("e/@matched", ...) if e == "target/e/" else ...
                cells = (at[rows] / GRID_UNIT - CORNER) / SPACING
                assert np.allclose(cells, sample[f"{e}cell"][rows] + self.within, rtol=0, atol=1e-9)
                assert np.array_equal(sample.pop(f"{e}mass")[rows], np.full(cells.shape[:-1], 0.25))
                sample[f"{e}cell"] = sample[f"{e}cell"].astype("i4")


@pytest.fixture
def write(tmp_path, tmp_path_factory):
    def write(program, feeders=None, settings="ring_mb = 32"):
        """Returns the feeders, and what the writers said."""
        built, case = build(tmp_path_factory), program.case
        xml = write_xml(tmp_path / "adios2.xml", output=program.parameters())
        kind = feeders or (FromPositions if program.way == "openpmd" else Feeders)
        feeders = kind(min(2, case.ranks), make_run(tmp_path, settings))
        feeders.within = program.within
        with ExitStack() as stack:
            writers, pipes = [], dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            for rank in range(case.ranks):
                where = {"HEADRACE_RUN": tmp_path, "HEADRACE_RANK": rank, "HEADRACE_START": 1}
                env = os.environ | {
                    k: str(v) for k, v in (where | {"ADIOS2_PLUGIN_PATH": built / "lib"}).items()
                }
                command = [built / "boxes", xml, "F" if program.way == "fortran" else "C"]
                writers.append(stack.enter_context(subprocess.Popen(command, env=env, **pipes)))
                assert writers[-1].stdout.readline() == b"open\n"
                for ring in rings_of(writers[-1].pid).values():  # none if it has given up
                    feeders.feeders[rank % 2].attach(np.memmap(ring))
            feeders.run(1)
            for step in range(case.steps):
                for rank, writer in enumerate(writers):
                    writer.stdin.write(b"\n".join([*program.lines(rank, step), b"end\n"]))
                    writer.stdin.flush()
                    assert writer.stdout.readline() == b"ended\n"
                feeders.run(0.05)
            said = at_once(lambda each=each: each.communicate(timeout=PATIENCE_S)[1] for each in writers)
        return feeders, b"".join(said).decode()

    return write


@pytest.mark.parametrize("way", ["global", "local", "fortran", "openpmd"])
@pytest.mark.parametrize("name", WITH_PARTICLES)
def test_each_sample_has_just_its_particles(name, way, write):
    feeders, said = write(Program(CASES[name], way))
    assert said == ""
    judge(CASES[name], feeders, is_reversed=way == "fortran")


@pytest.mark.parametrize("way", ["global", "openpmd"])
def test_with_ghosts_and_a_shared_array(way, write):
    case = replace(ACROSS, declared=ACROSS.declared | cases.SHARED)
    feeders, said = write(Program(case, way, {"ghosts": 2}))
    assert said == ""
    judge(case, feeders)


@pytest.mark.parametrize("way", ["global", "openpmd"])
def test_with_no_time_every_sample_is_counted(way, write):
    case = replace(ACROSS, declared=cases.ACROSS | cases.INSIDE)
    feeders, said = write(Program(case, way), settings="ring_mb = 32\ndeadline_ms = 1e-6")
    feeders.run(4 * feeders.patience_s)
    assert (said, feeders.totals()) == ("", {"deadline": len(cases.all_samples(case))})


def test_a_particle_on_a_seam_stays_with_the_rank_that_wrote_it(write):
    """Each is on its cell's edge, so rounding puts some in the cell before, which may be another rank's."""
    case = replace(CASES["particles in windows of whole fields"], declared=cases.WHOLE | cases.INSIDE)
    feeders, said = write(Program(case, "openpmd", within=0), Feeders)
    feeders.run(4 * feeders.patience_s)
    assert (said, feeders.sentences, len(feeders.samples)) == ("", [], case.steps)
    moved_back = 0
    for step, *_, sample in feeders.samples:
        due, order = cases.state(step), np.argsort(sample["e/v"][:, 0])
        assert np.array_equal(sample["e/v"][order], due["e/v"])
        assert set((due["e/cell"] - sample["e/cell"][order]).flat) <= {0, 1}
        z = sample["e/position/z"][order]
        is_before = (
            np.floor((z - CORNER[0] * GRID_UNIT) / (SPACING[0] * GRID_UNIT)) < sample["e/cell"][order, 0]
        )
        moved_back += is_before.sum()
    assert moved_back


def test_a_grid_in_single_precision_makes_no_strays(write):
    """A spacing of 0.1 is then larger, so that particles just after a seam seem to lie before it."""
    case = replace(CASES["particles in windows of whole fields"], declared=cases.WHOLE | cases.INSIDE)
    single = changing(b"gridSpacing 2 0.1 ", f"gridSpacing 2 {float(np.float32(0.1))!r} ".encode())
    feeders, said = write(Program(case, "openpmd", within=1e-9, edit=single), Feeders)
    feeders.run(4 * feeders.patience_s)
    assert (said, feeders.sentences, len(feeders.samples)) == ("", [], case.steps)


def test_a_cell_s_particles_go_with_the_block_in_which_it_begins(write):
    """Nodal blocks that meet in a T: two of 2 x 2 cells, beside one of 4 x 2."""
    cells = np.ascontiguousarray(np.indices((4, 4), "i4").reshape(2, -1).T)
    program = Program(replace(CASES["particles"], steps=1), "global", {"tile": (3, 3)})
    blocks = {(0, 0): (3, 3), (2, 0): (3, 3), (0, 2): (5, 3)}
    lines = [program.block("u", np.zeros(sizes), (5, 5), start) for start, sizes in blocks.items()]
    program.edit = lambda *_: [b"integer cycle 0", *lines, program.block("e/cell", cells)]
    feeders, said = write(program)
    feeders.run(1)
    begun = {}
    for _, corner, *_, sample in feeders.samples:
        within = sample["e/cell"] - corner
        begun[corner] = ((within >= 0) & (within < 2)).all(1).sum()
    assert (said, begun) == ("", dict.fromkeys([(0, 0), (2, 0), (0, 2), (2, 2)], 4))


def only_defined_if_empty(lines, rank, step):
    return [line.replace(b"put e/", b"define e/") if step == 3 else line for line in lines]


def test_a_rank_with_no_particles_may_leave_them_out_if_that_is_said(write):
    feeders, said = write(Program(ACROSS, "global", {"skips_empty": True}, edit=only_defined_if_empty))
    assert said == ""
    judge(ACROSS, feeders)


def test_a_particle_in_no_block_of_its_rank_is_reported(write):
    def with_a_stray(lines, rank, step):
        strays = [program.block("e/cell", np.array([[21, 3]], "i4")), program.block("e/v", np.zeros((1, 3)))]
        return lines + strays * (rank == 0 and step == 7)

    program = Program(ACROSS, "local", edit=with_a_stray)
    feeders, said = write(program)
    feeders.run(4 * feeders.patience_s)
    assert said == "" and feeders.totals()["corrupt"] and "has the cell (21, 3)" in feeders.sentences[0]


def without(start):
    return lambda lines, rank, step: [line for line in lines if not line.startswith(start)]


def changing(old, new):
    return lambda lines, rank, step: [line.replace(old, new, 1) for line in lines]


@pytest.mark.parametrize(
    ("way", "changed", "edit", "words"),
    [
        ("global", {"particles": "e"}, None, "as 'e/cell'"),
        ("global", {"particles": "e/v"}, None, "with 2 integers for each particle"),
        ("global", {"particles": ("e/cell", "e/v")}, None, "Name each species once"),
        ("global", {"particles": "ions/cell"}, None, "The species 'ions' has no 'ions/cell'"),
        ("global", {"take": "e/v"}, None, "Name a mesh"),
        ("global", {"take": ("u", "e/w")}, None, "has no 'e/w', only 'e/cell'"),
        ("global", {"tile": None}, None, "only with a `tile` or a `domain`"),
        ("global", {"rename": "e/v = v"}, None, "Keep a species' name"),
        ("global", {}, only_defined_if_empty, "Or set `skips_empty`"),
        ("global", {"optional": True}, without(b"put u"), "no block for them to lie in"),
        ("local", {}, lambda lines, rank, step: lines[:-1], "in the same blocks"),
        ("openpmd", {"particles": "e/cell"}, None, "only the species' name"),
        ("openpmd", {}, changing(b"1 cartesian", b"1 thetaMode"), "only to cartesian meshes"),
        ("openpmd", {}, changing(b"axisLabels 2 z x", b"axisLabels 2 z y"), "Write 'e/position/y'"),
    ],
)
def test_a_mistake_is_told(way, changed, edit, words, write):
    program = Program(replace(CASES["particles"], steps=4), way, changed, edit=edit or Program.edit)
    assert words in write(program)[1]
