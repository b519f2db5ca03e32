"""Kinds with a `domain`: the table of cases, through real writers and the simulator's feeders."""

import os
import subprocess
from contextlib import ExitStack
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from headrace.ring import anchors
from tests.plugin.rig import build, write_xml
from tests.spanning import cases
from tests.spanning.cases import CASES, KIND, PAIR, Case, whole
from tests.spanning.others import SEED, Stage, at_once, make_run, rings_of
from tests.system.rig import PATIENCE_S


def parameters_of(case, **changed):
    declared = {"scalars": ("attempt", "time"), **case.declared, **changed}
    texts = {name: ", ".join(map(str, np.atleast_1d(value))).lower() for name, value in declared.items()}
    return {"step": "cycle"} | {
        f"kinds.{KIND}.{name}": text for name, text in texts.items() if text != "none"
    }


class Writers(ExitStack):
    """boxes.cpp for each rank of a case. Every second one with no box puts no array at all."""

    def __init__(self, directory, built):
        super().__init__()
        self.directory, self.built, self.ranks = directory, built, []

    def start(self, case, parameters, keep_rate=1.0):
        self.case, self.stage = case, Stage(case, make_run(self.directory))
        xml = write_xml(self.directory / "adios2.xml", output=parameters)
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        for rank in range(case.ranks):
            where = {"HEADRACE_RUN": self.directory, "HEADRACE_RANK": rank, "HEADRACE_START": 1}
            where["ADIOS2_PLUGIN_PATH"] = self.built / "lib"
            env = os.environ | {name: str(value) for name, value in where.items()}
            command = self.built / "boxes", xml, "F" if self._is_reversed(rank) else "C"
            self.ranks.append(self.enter_context(subprocess.Popen(command, env=env, **pipes)))
        for rank, process in enumerate(self.ranks):
            assert process.stdout.readline() == b"open\n"
            for ring in rings_of(process.pid).values():  # none if it has given up
                self.stage.attach(rank, np.memmap(ring))
        self.stage.nodes.keep_rate = keep_rate
        self.stage.nodes.run(1)
        return self.stage

    def _is_reversed(self, rank):
        return self.case.order == "F" or (self.case.order == "mixed" and rank % 2)

    def put(self, rank, calls, is_local=False, encoding=None, extra=None):
        """With an `encoding`, it writes as openPMD-api does. `extra` has the fields' further nodes."""
        case, process, (step, _, values, _) = self.case, self.ranks[rank], calls[0]
        single = f"integer cycle {step} integer attempt {values['attempt']} real time {values['time']}"
        path = f"/data/{step}" if encoding == "group" else "/data"
        if encoding:
            single = f"series attribute {path}/snapshot {step} attribute {path}/attempt {values['attempt']}"
            single += f" time {path}/time {values['time']}"
        lines = [single.encode()]
        for name, (dtype, _) in case.fields.items():
            for call in calls if rank % 2 or values[name].size else ():
                array, variable = call.values[name], f"{path}/meshes/{name}" if encoding else name
                shape, start = self._place(array, call.origin)
                lists = [(), ()] if is_local else [shape + (extra[name] if extra else 0), start]
                lists.append(array.shape)
                way = -1 if self._is_reversed(rank) else 1
                words = [
                    "put",
                    variable,
                    dtype,
                    *(n for each in lists for n in (len(each), *each[::way])),
                    "",
                ]
                lines.append(" ".join(map(str, words)).encode() + array.tobytes())
        process.stdin.write(b"\n".join([*lines, b"end\n"]))
        process.stdin.flush()
        assert process.stdout.readline() == b"ended\n"

    def _place(self, array, origin):
        """The global shape, and the start. That array has ghosts at its ends, as each block does."""
        declared, shape, start = self.case.declared, np.array(array.shape), np.zeros(array.ndim, int)
        axes = [*declared.get("axes", range(len(origin)))]
        shape[axes], start[axes] = np.add(declared["domain"], 2 * np.array(declared.get("ghosts", 0))), origin
        return shape, start

    def said(self):
        """Ends them all."""
        answers = at_once(lambda each=each: each.communicate(timeout=PATIENCE_S) for each in self.ranks)
        assert {each.returncode for each in self.ranks} == {0}
        return b"".join(error for _, error in answers).decode()

    def play(self, case, parameters, keep_rate=1.0):
        self.start(case, parameters, keep_rate).play(self.put)
        assert self.said() == ""
        return self.stage


@pytest.fixture
def writers(tmp_path, tmp_path_factory):
    with Writers(tmp_path, build(tmp_path_factory)) as writers:
        yield writers


@pytest.mark.parametrize("name", CASES)
def test_every_sample_is_as_numpy_cuts_it(name, writers):
    case = CASES[name]
    writers.play(case, parameters_of(case, domain="global", optional=True)).check_that_all_arrived()


@pytest.mark.parametrize(
    ("name", "changed"),
    [
        ("ghosts", {}),
        ("coarse-whole", {"tile": None}),
        ("coarse-whole", {"tile": None, "domain": "global"}),
        ("whole-periodic-halo", {"tile": None, "domain": "global", "axes": (0, 1)}),
    ],
)
def test_the_domain_may_be_given_and_the_tile_left_out(name, changed, writers):
    writers.play(CASES[name], parameters_of(CASES[name], **changed)).check_that_all_arrived()


@pytest.mark.parametrize("encoding", ["group", "variable"])
def test_an_openpmd_rank_may_have_no_array_in_an_iteration(encoding, writers):
    case = CASES["ranks-with-no-box"]
    stage = writers.start(case, parameters_of(case, domain="global", tile=None, optional=True))
    stage.play(partial(writers.put, encoding=encoding))
    assert writers.said() == ""
    stage.check_that_all_arrived()


def test_a_staggered_mesh_loses_the_nodes_that_its_blocks_share(writers):
    """Each block of `u` has one more node along the first axis, and each of `v` along the second."""
    case = Case(whole(10, 8), (3, 2), fields={"u": ("f4", ()), "v": ("f4", ())}, ranks=3)
    stage, extra = (
        writers.start(case, parameters_of(case, domain="global", tile=None)),
        {"u": (1, 0), "v": (0, 1)},
    )

    def staggered(call):
        fields, values = cases.state(case, 0, call.step), dict(call.values)
        for name, nodes in extra.items():
            cells = map(slice, call.origin, np.add(call.origin, values[name].shape) + nodes)
            values[name] = np.pad(fields[name], (0, 1))[*cells]
        return call._replace(values=values)

    stage.play(lambda rank, calls: writers.put(rank, [*map(staggered, calls)], encoding="group", extra=extra))
    assert writers.said() == ""
    stage.check_that_all_arrived()


def test_a_rank_whose_first_box_comes_late_has_the_rewinds_and_the_targets_of_the_others(writers):
    steps = (0, 1, 0, 0, *range(1, 40))
    case = Case(whole(10, 8, **PAIR), (2, 1), ranks=12, moves_every=1, steps=steps)
    parameters = parameters_of(case, optional=True) | {"repeated_step": "attempt"}
    stage = writers.play(case, parameters, keep_rate=0.25)
    kept = {each for each in case.attempts if anchors.common_draw(SEED, 0, KIND, each[1]) < 0.25}
    assert stage.finish() == {(*each, (0, 0)) for each in kept if cases.has_targets(case, *each)}
    firsts = [next(step for step in steps if rank in dict(cases.boxes(case, step))) for rank in range(12)]
    assert any((2, first - 1) in kept for first in firsts), "no rank began at a target"


def test_steps_in_which_no_rank_has_a_block_are_no_gap_and_hold_nothing_up(writers):
    case = Case(whole(10, 8, target_after=3), (2, 2), steps=tuple(range(10)))

    def put(rank, calls):
        writers.put(rank, cases.calls(case, -1, 0, calls[0].step) if calls[0].step % 3 else calls)

    (stage := writers.start(case, parameters_of(case))).play(put)
    stage.nodes.run(stage.nodes.patience_s / 2)
    assert all(
        each.steps[0].step == 9 for feeder in stage.nodes.feeders for each in feeder.spanning.lendings()
    )
    assert writers.said() == ""
    assert stage.finish() == {(0, step, (0, 0)) for step in (0, 3, 6)}


@pytest.mark.parametrize(
    ("changed", "words"),
    [
        ({"domain": "all"}, "as global, or a size for each axis"),
        ({"domain": (10,)}, "a size for each axis of the `tile`"),
        ({"domain": (10, 4), "tile": (2, 2)}, "has the cell (0, 4)"),
        ({"domain": None, "coarsen": 2}, "coarsen only with a `domain`"),
        ({"domain": "global", "tile": None, "halo": 1}, "halo only with a `tile` or `axes`"),
        ({"moving": True}, "a mesh that stays where it is"),
        ({"local": None}, "as a global array"),
        ({"domain": "global", "tile": (2, 2)}, "Keep the shape of 'u'"),
    ],
)
def test_a_mistake_is_told(changed, words, writers):
    case = Case(whole(10, 8), (1, 1), ranks=1, nodes=1)
    writers.start(case, parameters_of(case, **changed))
    for step, writers.case in enumerate([case, replace(case, declared=whole(12, 8))]):
        writers.put(0, cases.calls(writers.case, 0, 0, step), is_local="local" in changed)
    assert words in writers.said()
