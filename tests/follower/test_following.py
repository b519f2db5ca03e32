"""Followers of real runs. Each version's bits are held against those that a training loop saw itself."""

import io
import os
import shlex
import signal
import subprocess
import sys
from collections import defaultdict
from contextlib import ExitStack, contextmanager

import numpy as np
import psutil
import pytest
import safetensors
import safetensors.torch
import torch
from rich.console import Console

import headrace
from headrace.watch.terminal import render
from tests.follower.training import build, loss_of
from tests.system.model import digest
from tests.system.notes import Notes
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, samples, until

pytestmark = pytest.mark.long
SIMULATION = [
    sys.executable,
    "-m",
    "tests.stored.simulate",
    "0",
    "1000000",
    "0.25",
]  # so that the drain is short


def training(folder, width):
    return [sys.executable, "-m", "tests.follower.training", str(folder / "notes"), str(width)]


class Crowd:
    """Followers in this process, and all that they were given."""

    def __init__(self, folder, run, exits):
        self.run, self.notes, self._exits = run, Notes(folder / "notes"), exits
        self.kinds, self.got = {}, defaultdict(list)

    def add(self, **options):
        follower = self._exits.enter_context(headrace.follow(self.run.directory, **options))
        self.kinds[follower] = "ema" if options.get("ema") else "model"
        return follower

    def poll(self):
        for follower in self.kinds:
            if news := follower.poll():
                self.got[follower].append((news[0], digest(news[1]), follower.committed))
                for value in news[1].values():  # which must reach no other follower
                    value.zero_()

    def moves_on(self, followers=None, beyond=None):
        beyond = max(each.version for each in self.notes.read("version")) if beyond is None else beyond
        until(lambda: self.poll() or all(each.version > beyond for each in followers or self.kinds))

    def see_all_trainers(self):
        latest = max(each.version for each in self.notes.read("version")) + 2
        until(lambda: len({each.name for each in self.notes.read("version") if each.version > latest}) == 3)

    def finish(self):
        headrace.stop(self.run.directory)
        until(lambda: self.poll() or all(each.ended for each in self.kinds))
        ledger, seen = headrace.Ledger.open(self.run.directory), self.notes.read("version")
        assert ledger.audit() == []
        for follower, kind in self.kinds.items():
            versions = [version for version, _, _ in self.got[follower]]
            assert versions == sorted(set(versions)) and follower.committed
            assert self.got[follower][-1][1] == digest(ledger.state_dict(kind))
            for version, bits, _ in self.got[follower]:
                assert {getattr(each, kind) for each in seen if each.version == version} == {bits}
        return ledger


@contextmanager
def following(folder, width, trainers, **settings):
    settings = {"run": {"lost_after_s": 3.0}, "training": {"held_out_share": 0.2} | settings}
    programs = {"simulation": SIMULATION, "training": training(folder, width), "env": ENV}
    counts = {"trainers": trainers, "stagers": trainers, "keepers": 1}
    with (
        headrace.LocalRun(folder / "run", **programs, **counts, settings=settings) as run,
        ExitStack() as exits,
    ):
        yield Crowd(folder, run, exits)


def test_each_gets_exactly_its_versions_weights_whoever_is_paused_or_killed(tmp_path):
    with following(tmp_path, 1500, trainers=3, checkpoint_every_s=3600) as crowd:
        run, first = crowd.run, crowd.add()
        crowd.moves_on(beyond=1)  # so it is the parent of the rest
        others = [crowd.add() for _ in range(5)] + [crowd.add(ema=True)]
        crowd.moves_on()
        os.kill(paused := first._process.pid, signal.SIGSTOP)
        crowd.moves_on(others)
        os.kill(paused, signal.SIGCONT)
        for follower in others[:2]:
            follower._process.kill()
        crowd.moves_on()
        for name in "trainer-0", "trainer-1", "stager-0", "stager-1":
            crowd.see_all_trainers()  # or the run would wait for the one that is paused
            os.kill(paused := run.pid(name), signal.SIGSTOP)
            crowd.moves_on()
            os.kill(paused, signal.SIGCONT)
        crowd.see_all_trainers()
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        crowd.moves_on()
        latest = first.version
        for name in "trainer-0", "trainer-1", "trainer-2", "stager-0", "stager-1":  # and so all updates
            os.kill(run.pid(name), signal.SIGKILL)
        restores = until(
            lambda: [v for v in headrace.Ledger.open(run.directory).versions()[latest:] if v.loss is None]
        )
        crowd.moves_on(beyond=restores[0].version)
        ledger = crowd.finish()
    given = [each for got in crowd.got.values() for each in got]
    undone = {each.version for each in ledger.versions() if not each.survives}
    assert not undone & {version for version, _, is_committed in given if is_committed}


def test_scores_are_shown_and_choose_the_best_checkpoint_and_a_retrain_is_followed(tmp_path):
    settings = {"checkpoint_every_s": 0.5, "evaluate_every": 2, "best_by": "-skill"}
    with following(tmp_path, 8, trainers=1, **settings) as crowd, ExitStack() as exits:
        run, path = crowd.run, tmp_path / "now.safetensors"
        command = [*HEADRACE, "export", run.directory, "--follow", "-o", path]
        export = exits.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        exits.callback(export.kill)
        crowd.add()
        skills, drawn = {}, []
        with headrace.follow(run.directory, checkpoints=True) as judge:
            for version, weights in judge:
                assert judge.committed
                torch.save(weights, io.BytesIO())
                if version and (batch := judge.held_out(8)):
                    (model := build(8).eval()).load_state_dict(weights)
                    assert 0 < len(batch) <= 8 and loss_of(model, batch).isfinite()
                    drawn += batch.kinds["default"].ids
                    skills[version] = [1.0, 3.0, 2.0][len(skills)]
                    assert judge.report({"skill": skills[version], "spoilt": float("nan")})
                if len(skills) == 3:
                    break
            with pytest.raises(ValueError, match="a version that this follower has given"):
                judge.report({"skill": 0.0}, version + 1)
        assert not psutil.pid_exists(judge._process.pid)

        def scored():
            listed = run.status()["checkpoints"]
            return {each["version"]: each["scores"].get("skill") for each in listed if each["best"]}

        until(lambda: scored() == {list(skills)[1]: 3.0})
        seen = until(lambda: "bias" in (seen := headrace.overview(run.directory))["scores"] and seen)
        assert seen["scores"]["skill"] == {"value": 2.0, "version": version}
        assert until(lambda: headrace.overview(run.directory)["curves"]["scores"].get("skill"))
        assert f"skill 2 at version {version}" in text_of(render(seen, 200))

        files = [until(lambda: path.exists() and path.read_bytes())]
        retrained = headrace.retrain(
            run.directory, training=shlex.join(training(tmp_path, 12)), source="scratch"
        )
        crowd.moves_on(beyond=retrained)
        ledger = crowd.finish()
        assert export.wait(PATIENCE_S) == 0

    assert set(drawn) <= set(samples(ledger, "held_out"))
    assert {each.version: each.value for each in ledger.scores() if each.name == "skill"} == skills
    batches = {}
    for each in crowd.notes.read("evaluation"):
        batches.setdefault(each.version, []).extend([each.bias] * each.size)
    biases = {version: np.mean(own) for version, own in batches.items()}
    filed = {each.version: each.value for each in ledger.scores() if each.name == "bias"}
    assert filed and all(np.isclose(biases[version], value) for version, value in filed.items())
    assert "skill" not in headrace.status(run.directory)["scores"]  # the retrain has undone those versions
    for data in *files, path.read_bytes():
        (copy := tmp_path / "copy.safetensors").write_bytes(data)
        version = int(safetensors.safe_open(copy, "pt").metadata()["version"])
        assert digest(safetensors.torch.load(data)) in {
            each.model for each in crowd.notes.read("version") if each.version == version
        }
    assert version == ledger.committed
    assert safetensors.safe_open(path, "pt").metadata()["committed"] == "true"

    ((version, weights),) = late = list(follower := headrace.follow(run.directory))
    assert (version, len(late), weights["0.bias"].shape) == (ledger.committed, 1, (12,))
    assert follower.held_out(8) is None and not follower.report({"skill": 0.0})


def text_of(renderable):
    (console := Console(width=200, file=io.StringIO())).print(renderable)
    return console.file.getvalue()
