"""A real run whose teams are forked from a server that has imported PyTorch, so that each starts at once."""

import faulthandler
import json
import multiprocessing
import os
import sys
import time
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import torch

import headrace
from headrace.cli import main as cli
from headrace.trainer.team.mesh import OLDEST_PYTORCH
from headrace.transport.machine import MEETING_VARIABLE
from tests.gpu.stand_in import take_the_gpus_ways
from tests.needs import needs_pytorch
from tests.team import loop
from tests.team.mixes import POINTS, WIDTH, samples_of, train_plainly

PATIENCE_S = 120
ROOT = Path(__file__).parents[2]

_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload([__name__, "headrace.trainer.team.teammate", "headrace.trainer.loop.trainer"])


def _teammate(folder, mix, layout, main, env):
    os.environ.update(env)
    os.dup2(os.open(folder / f"{env['HEADRACE_NAME']}.{env['RANK']}.log", os.O_WRONLY | os.O_CREAT), 2)
    torch.set_num_threads(1)
    faulthandler.dump_traceback_later(PATIENCE_S - 10)  # so that the log of one that hangs says where
    if os.environ.get("HEADRACE_TEAM_STAND_IN"):
        take_the_gpus_ways()
    main(loop.Script(folder, mix, layout))


def _command(*arguments):
    sys.argv[1:] = map(str, arguments)
    cli.main()


class Team:
    def __init__(self, rig, layout, main):
        self.name, self._rig, size = f"team-{len(rig.teams)}", rig, int(layout[-1])
        env = {
            "HEADRACE_RUN": str(rig.directory),
            "HEADRACE_NODE": f"stager-{len(rig.teams) % rig.stagers}",
            "HEADRACE_NAME": self.name,
            "HEADRACE_JOB": "one",
            "LOCAL_WORLD_SIZE": str(size),
            "WORLD_SIZE": str(size),
            MEETING_VARIABLE: str(rig.folder / f"{self.name}.meeting"),
        }
        envs = [env | {"RANK": str(number), "LOCAL_RANK": str(number)} for number in range(size)]
        self.processes = [
            _forks.Process(target=_teammate, args=(rig.folder, rig.mix, layout, main, each)) for each in envs
        ]
        for process in self.processes:
            process.start()

    def trains(self, versions):
        def has_failed():
            assert not any(each.exitcode for each in self.processes), "\n".join(self.logs())

        self._rig.trains(self.name, versions, has_failed)

    def suffers(self, fault, number):
        (path := self._rig.folder / f"{fault}.{self.name}.{number}").touch()
        self._rig.until(lambda: not path.exists())

    def ends(self):
        self._rig.until(lambda: not any(each.is_alive() for each in self.processes))
        return [each.exitcode for each in self.processes]

    def logs(self):
        return [path.read_text() for path in sorted(self._rig.folder.glob(f"{self.name}.*.log"))]


class Rig:
    def __init__(self, folder, mix, stagers=1, **training):
        needs_pytorch(OLDEST_PYTORCH, "A team")
        self.folder, self.directory, self.mix, self.stagers = folder, folder / "run", mix, stagers
        self.teams, self._first_step = [], 0
        self._training = {"replay_share": 0.0, "held_out_share": 0.1, "evaluate_every": 3} | training

    @contextmanager
    def running(self, **options):
        """One launch of the run."""
        self._first_step += 10_000
        program = [ROOT / "tests/team/simulation.py", self.folder, self._first_step, POINTS, WIDTH]
        try:
            with headrace.LocalRun(
                self.directory,
                simulation=[sys.executable, *program],
                stagers=self.stagers,
                settings={"training": self._training},
                env={"PYTHONPATH": str(ROOT)},
                **options,
            ) as self.run:
                yield self.run
        finally:
            for process in (process for team in self.teams for process in team.processes):
                process.kill()

    def start(self, layout, main=loop.train):
        self.teams.append(Team(self, layout, main))
        return self.teams[-1]

    def finish(self, *teams):
        for team in teams:
            team.trains(1)
        self.stop()
        self.await_end(*teams)

    def stop(self):
        """A plain stop, with a short drain. A `patience_s` would also undo what a slow team holds."""
        (self.folder / f"finish-{self._first_step}").touch()
        with mock.patch("headrace.client.client.DRAIN_S", 0.5):
            headrace.stop(self.directory, wait=False)

    def await_end(self, *teams):
        for team in teams:
            assert not any(team.ends()), "\n".join(team.logs())
        self.run.wait(PATIENCE_S)
        assert not self.run.failures()

    def until(self, is_done):
        deadline = time.monotonic() + PATIENCE_S
        while not is_done():
            assert time.monotonic() < deadline, "\n".join(log for team in self.teams for log in team.logs())
            time.sleep(0.05)

    def trains(self, name, versions, check=lambda: None):
        wanted = len(self.applied(name)) + versions
        self.until(lambda: check() or len(self.applied(name)) >= wanted)

    def notes(self):
        lines = (line for path in self.folder.glob("*.jsonl") for line in path.read_text().splitlines(True))
        return [json.loads(line) for line in lines if line.endswith("\n")]

    def applied(self, name):
        return {row["applied"] for row in self.notes() if row["name"] == name and row.get("applied")}

    def export(self, *options):
        path = self.folder / f"model{len(options)}.pt"
        (
            command := _forks.Process(target=_command, args=("export", self.directory, "-o", path, *options))
        ).start()
        command.join()
        assert command.exitcode == 0
        return torch.load(path, weights_only=True)

    def check_against_plain_pytorch(self, tolerance=1e-8):
        """Returns the largest difference in any weight."""
        keys, means = {}, {}
        for row in self.notes():  # a later batch on the same version has taken an earlier one's place
            if "keys" in row:
                keys.setdefault((row["id"], row["base"] + 1), {})[row["number"]] = row["keys"]
            elif "mean" in row.get("metrics", {}):
                means[row["version"]] = row["metrics"]["mean"]
        batches = []
        for version in headrace.Ledger.open(self.directory).versions():
            batch = []
            for each in version.contributions if version.survives else ():
                rows = {tuple(key) for some in keys[each.trainer, version.version].values() for key in some}
                assert len(rows) == each.samples
                batch += rows
            if batch and version.version in means:
                assert abs(means[version.version] - samples_of(batch).mean()) < 1e-6
            batches += [batch] * bool(batch)
        weights, average = train_plainly(self.mix, batches)
        exported = {name.removeprefix("net."): value for name, value in self.export().items()}
        torch.testing.assert_close(exported, weights, rtol=0, atol=tolerance)
        if self.mix.ema_decay:
            torch.testing.assert_close(self.export("--ema"), average, rtol=0, atol=tolerance)
        return max(float((exported[name] - value).abs().max()) for name, value in weights.items())
