"""An attached run succeeds only if the simulation did, and a launch of it is for new samples."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import headrace
from headrace.core.settings.attachments import wanting_samples
from headrace.launch.lifecycle_events import CloseEarly
from tests.system.rig import PATIENCE_S, until


@pytest.mark.parametrize(
    ("event", "failure"),
    [
        ("stop", ""),
        ("stop and exit", "rank-0 exited with 3"),
        ("give up", "before the simulation had finished"),
    ],
)
def test_it_has_the_first_launchers_last_word_on_the_simulation(tmp_path, event, failure, monkeypatch):
    if event == "stop and exit":  # so that the rank is not ended first
        monkeypatch.setattr("headrace.launch.reaper.GRACE_S", PATIENCE_S)
    rank = ["sh", "-c", f"until [ -e {tmp_path}/exit ]; do sleep 0.05; done; exit 3"]
    with (
        ThreadPoolExecutor(1) as pool,
        headrace.LocalRun(tmp_path / "first", simulation=rank, stagers=0) as first,
        headrace.LocalRun(tmp_path / "second", attach=first.directory, stagers=0) as second,
    ):
        waiting = pool.submit(second.wait, PATIENCE_S)
        if event == "give up":
            first._launcher._asked = CloseEarly()  # as at a mistake in a trainer
        else:
            headrace.stop(first.directory, 0)
        until(lambda: second.status().get("phase") not in (None, "running"))
        headrace.stop(second.directory, 0)  # it has no trainer to drain it
        if event == "stop and exit":
            (tmp_path / "exit").touch()
            until(first.failures)
        waiting.result(PATIENCE_S)  # though nobody waits for the first
    assert second.exits.simulation.endswith(failure) and bool(second.exits.simulation) == bool(failure)


def test_a_launch_after_an_interrupted_drain_attaches(tmp_path):
    with headrace.LocalRun(tmp_path / "first", stagers=0) as first:
        with headrace.LocalRun(tmp_path / "second", attach=first.directory, stagers=0) as second:
            until(lambda: second.status().get("live"))
            headrace.stop(second.directory, wait=False, train_on_versions=1)
        with headrace.LocalRun(second.directory, attach=first.directory, stagers=0) as second:
            assert until(lambda: (seen := second.status()).get("live") and seen)["phase"] == "running"
            until(lambda: any("-" in name for name in wanting_samples(first.directory)))
