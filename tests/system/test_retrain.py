"""`headrace retrain` with real processes, held against plain PyTorch on the batches that were trained on."""

import json
import os
import re
import shlex
import signal
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import pytest
import torch

import headrace
from headrace.protocol.replica.first_weights import REPLACED
from tests.system.retrained import backward, build
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

SIMULATION = [sys.executable, "-m", "tests.stored.simulate", "0", "1000000", "0.05"]
SETTINGS = {
    "run": {"lost_after_s": 2.0},
    "training": {"checkpoint_every_s": 1.0, "held_out_share": 0.2, "evaluate_every": 2, "max_replays": 1},
}


class User:
    def __init__(self, place, run, exits):
        self.place, self.run, self._exits = place, run, exits

    def start(self, argv, **env):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        process = self._exits.enter_context(subprocess.Popen(argv, env=os.environ | ENV | env, **pipes))
        self._exits.callback(process.kill)
        return process

    def verb(self, name, *options):
        return self.start([*HEADRACE, name, self.run.directory, *map(str, options)])

    def trainer(self, rate, width=4, **env):
        place = {"HEADRACE_RUN": str(self.run.directory), "HEADRACE_NODE": "stager-0"}
        return self.start(training(self.place, rate, width), **place, **env)

    def retrain_by_hand(self, *options):
        command = self.verb("retrain", *options)
        said = command.stdout.readline() + command.stdout.readline()
        return command, dict(re.findall(r"(HEADRACE_\w+)=(\S+)", said))

    def export(self, *options):
        ended(self.verb("export", "-o", self.place / "model.pt", *options), 0)
        return torch.load(self.place / "model.pt")

    def see_commits(self, count):
        for _ in range(count):
            latest = max(0, self.run.status()["committed"])
            until(lambda latest=latest: self.run.status()["committed"] > latest)

    def finish(self, width=4):
        headrace.stop(self.run.directory)
        ledger = headrace.Ledger.open(self.run.directory)
        assert ledger.audit() == [] and len({lot.incarnation for lot in ledger.lots()}) == 1
        torch.testing.assert_close(
            self.export(), self.plainly([v for v in ledger.versions() if v.survives], width)
        )
        return ledger

    def plainly(self, versions, width=4):
        model, optimizer = build(0.0, width)
        for (part,) in (version.contributions for version in versions if version.contributions):
            optimizer.param_groups[0]["lr"], x, y = torch.load(
                self.place / f"{part.trainer}-{part.number}.pt"
            )
            optimizer.zero_grad()
            backward(model, x, y)
            optimizer.step()
        return model.state_dict()


def training(place, rate, width=4):
    return [sys.executable, "-m", "tests.system.retrained", str(place), str(rate), str(width)]


def ended(process, code):
    said, _ = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == code, said
    return said


@contextmanager
def live_run(place, **options):
    local = headrace.LocalRun(place / "run", simulation=SIMULATION, settings=SETTINGS, env=ENV, **options)
    with local as run, ExitStack() as exits:
        yield User(place, run, exits)


def test_trainers_that_are_started_by_hand_go_back_with_another_rate_though_the_keeper_is_killed(tmp_path):
    with live_run(tmp_path) as user:
        old = user.trainer(0.03)
        user.see_commits(3)
        assert "keeps no checkpoint of version 999999" in ended(user.verb("retrain", "--from", 999999), 2)
        assert "There is no file" in ended(user.verb("retrain", "--from", "bset"), 2)

        env = {}
        while not env:  # on a busy machine, a checkpoint can be thinned out while the command starts
            chosen = json.loads(ended(user.verb("checkpoints", "--json"), 0))[-2]["version"]
            command, env = user.retrain_by_hand("--from", chosen)
            assert env or chosen not in [each["version"] for each in user.run.status()["checkpoints"]]
        assert "does not fit this script's model" in ended(user.trainer(0.001, width=5, **env), 1)
        user.see_commits(2)
        assert old.poll() is None and command.poll() is None

        user.trainer(0.001, **env)
        until(lambda: "retrain" in (user.run.status().get("waiting_for") or "") or command.poll() == 0)
        os.kill(user.run.pid("keeper-0"), signal.SIGKILL)
        version = int(re.search(r"at version (\d+)", ended(command, 0))[1])
        assert user.run.status()["committed"] >= version and REPLACED in ended(old, 1)
        user.see_commits(1)
        until(lambda: "rolled_back" not in user.run.status()["samples"]["dropped"], "for their second use")

        ledger = user.finish()
        versions, kept = ledger.versions(), headrace.status(user.run.directory)["checkpoints"]
        assert [each.version for each in versions if not each.survives] == [*range(chosen + 1, version)]
        assert "rolled_back" not in ledger.totals()["dropped"]
        torch.testing.assert_close(user.export("--version", version - 1), user.plainly(versions[:version]))
        scores = {each.version: each.loss for each in ledger.held_out_losses()}
        rivals = [
            each for each in kept if each["held_out_loss"] and not (each["undone"] or each["untrained"])
        ]
        assert all(
            each["held_out_loss"] == pytest.approx(scores[each["held_out_version"]]) for each in rivals
        )
        (best,) = (each["version"] for each in rivals if each["best"])
        assert user.export("--best", "--optimizer")["version"] == best
        assert re.search(rf" {version - 1} .* undone", ended(user.verb("checkpoints"), 0))
        assert "The run has closed" in ended(user.verb("retrain"), 2)


def test_a_launcher_keeps_its_trainers_if_the_new_script_fails_and_else_replaces_them(tmp_path):
    with live_run(tmp_path, training=training(tmp_path, 0.03)) as user:
        user.see_commits(1)
        before, wider = user.run.pids(), shlex.join(training(tmp_path, 0.001, width=5))
        assert "does not fit this script's model" in ended(user.verb("retrain", "--training", wider), 2)
        user.see_commits(1)
        assert user.run.pids() == before

        # A command is killed while its script starts. The next one calls that off.
        never = [sys.executable, "-c", "import signal; signal.pause()"]
        killed = user.verb("retrain", "--training", shlex.join(never), "--from", "scratch")
        until(lambda: "new-trainer-0" in user.run.pids())
        killed.kill()
        killed.wait()
        assert "Calling off" in ended(user.verb("retrain", "--training", wider, "--from", "scratch"), 0)
        user.see_commits(2)
        assert {name for name, _ in user.run.pids().items() ^ before.items()} == {"trainer-0"}
        user.finish(width=5)
        user.run.wait(PATIENCE_S)
        assert user.run.exit_codes()["trainer-0"] == 0
    assert headrace.overview(user.run.directory)["succeeded"]


def test_a_launch_whose_script_never_started_keeps_its_simulation_and_is_retrained(tmp_path, caplog):
    broken = ["sh", "-c", f"until [ -e {tmp_path}/simulating ]; do sleep 0.05; done; exit 1"]
    with live_run(tmp_path, training=broken) as user:
        (tmp_path / "simulating").touch()
        until(lambda: "left to finish" in caplog.text)
        simulation = user.run.pid("rank-0")
        ended(user.verb("retrain", "--training", shlex.join(training(tmp_path, 0.03))), 0)
        user.see_commits(2)
        assert user.run.pid("rank-0") == simulation
        user.finish()
        user.run.wait(PATIENCE_S)
    assert headrace.overview(user.run.directory)["succeeded"]
