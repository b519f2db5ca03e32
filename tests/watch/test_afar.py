"""Keepers that are frozen, changing or gone, seen from their machine and from one with only the secret."""

import os
import shutil
import signal
import time

import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.ledger import reading
from headrace.watch.overview import Watcher
from tests.system.rig import PATIENCE_S
from tests.watch.rig import finish, launch, see


def machine_with(directory, run, *names):
    directory.mkdir()
    for name in names:
        shutil.copy(run.directory / name, directory)
    return directory


def test_frozen_keepers_lose_nothing_and_a_finished_run_stays_finished(tmp_path):
    with launch(tmp_path, compute_s=0.01) as run:
        before = see(run, lambda seen: seen["samples"]["used"] > 2000)
        see(run, lambda seen: seen["version"] > before["version"] + 20)
        afar = machine_with(tmp_path / "afar", run, "run.toml", "secret")
        watcher = Watcher(Run.open(afar))
        assert watcher.look()["live"]

        stranger = machine_with(tmp_path / "stranger", run, "run.toml", "secret")
        (stranger / "secret").write_text("another run's secret")
        verdict = headrace.overview(stranger)["verdict"]
        assert verdict["level"] == "critical" and "different secret" in verdict["sentence"]

        os.kill(run.pid("keeper-0"), signal.SIGSTOP)
        seen, unseen = headrace.overview(run.directory), headrace.overview(afar)
        os.kill(run.pid("keeper-0"), signal.SIGCONT)
        assert seen["stale"] and seen["samples"]["used"] > 2000
        assert not {"rolled_back", "lost"} & seen["samples"]["dropped"].keys()
        for verdict in (seen["verdict"], unseen["verdict"]):
            assert verdict["code"] == "no_keeper" and "frozen" in verdict["sentence"]

        (tmp_path / "finish").touch()
        give_up_at = time.monotonic() + PATIENCE_S
        while watcher.look()["phase"] != "closed":
            assert time.monotonic() < give_up_at
            time.sleep(0.05)
        finish(run)
    seen = watcher.look()
    assert seen["verdict"]["headline"].startswith("Finished") and not seen["live"] and not seen["stale"]
    assert seen["samples"]["used"] == headrace.Ledger.open(run.directory).totals()["used"]


def test_a_large_ledger_is_told_from_its_end_as_the_last_keeper_had_it(tmp_path, monkeypatch):
    settings = {"staging": {"unseen_mb": 0.25}, "training": {"held_out_share": 0.2, "evaluate_every": 5}}
    with launch(tmp_path, settings, trainers=2, ranks=2, keepers=3, compute_s=0.03) as run:
        before = see(run, lambda seen: seen["version"] > 40)
        os.kill(run.pid(f"keeper-{before['keeper']}"), signal.SIGKILL)
        see(run, lambda seen: seen["version"] > before["version"] + 40)
        finish(run)
    monkeypatch.setattr(reading, "SMALL_BYTES", 0)
    exact = headrace.overview(run.directory, exact=True)
    for first in run.directory.glob("keeper-*/segment/0000000002-*"):
        first.unlink()
    quick = headrace.overview(run.directory)
    assert (exact["exact"], quick["exact"], quick["map"]["shows"]) == (True, False, "kept")
    for key in ("phase", "version", "committed", "loss", "samples", "blocks", "curves", "grid", "verdict"):
        assert quick[key] == exact[key]
    assert quick["max_block_ms"] == pytest.approx(exact["max_block_ms"])
    assert quick.items() >= headrace.status(run.directory).items()
    with pytest.raises(headrace.HeadraceError, match="no good copy of segment 2"):
        headrace.status(run.directory, exact=True)
