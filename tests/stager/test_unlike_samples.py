"""What a stager says of samples that a save or an evaluation cannot hold."""

from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import MB
from headrace.core.settings.run import Run
from headrace.core.stored.eras import Era, Past, Use
from headrace.launch.rundir import create_run
from headrace.stager.past.files import DiskTask, SampleFiles
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from headrace.storage.sample_files import Folder


@pytest.fixture
def run(tmp_path):
    create_run(tmp_path, {"staging": {"carry_over_mb": 1}})
    return Run.open(tmp_path)


def view_of(run):
    host = SimpleNamespace(random=Random(0), now=lambda: 0.0)
    return SimpleNamespace(config=run.config, host=host, me=1, budget=SimpleNamespace(held_out_bytes=MB))


def keep(reservoir, step, kind, nbytes, era=0):
    schema = encode_schema([("x", np.dtype("u1"), (nbytes,), False)])
    span, columns = Span(PutId(0, 1, step, kind, 1), 0, 1), Columns(schema, 1, np.zeros(nbytes, np.uint8))
    reservoir.note_seen(StoredBlock(span, columns, 0, 0.0, 0.0, Random(step).random(), []), 0, 1, era)


@pytest.mark.parametrize("use", Use)
@pytest.mark.parametrize("nbytes", [MB // 2, MB])
def test_a_save_names_the_kind_that_is_too_large_for_it(run, use, nbytes):
    reservoirs, said = tuple(Reservoir(each, 10 * MB, Random(0)) for each in Use), []
    keep(reservoirs[use], 0, "probes", 100)
    keep(reservoirs[use], 1, "mesh", nbytes)
    files = SampleFiles(
        view_of(run), reservoirs, UndoneSamples(reservoirs[0], 1, Random(0)), Folder(run), said.append
    )
    DiskTask(files.save(Past(), 30.0), lambda call, done: done(call()), lambda: 0.0)
    assert files.has_file and files.is_whole
    assert ["Samples of 'mesh' are too large" in each for each in said] == [True] * (nbytes == MB)


def test_evaluations_have_the_steps_of_each_shape_in_turn(run):
    buffer = EvalBuffer(view_of(run))
    buffer.reservoir.follow([Era(n, samples=(0, 10), steps=(10 * n, 10 * n + 9)) for n in (0, 1)], 1)
    for step in range(20):
        keep(buffer.reservoir, step, "mesh", 16 if step >= 10 else 8, era=step // 10)
    drawn = {frozenset(draw.span.put.step for draw in buffer.draw(20)[0]) for _ in range(20)}
    assert drawn == {frozenset(range(10)), frozenset(range(10, 20))}


@pytest.mark.parametrize("place", ["~/saves", "$HOME/saves"])
def test_the_place_of_a_save_is_read_as_a_shell_would(tmp_path, monkeypatch, place):
    monkeypatch.setenv("HOME", str(tmp_path))
    create_run(tmp_path, {"staging": {"carry_over_dir": place}})
    assert Folder(Run.open(tmp_path)).path.parent == tmp_path / "saves"
