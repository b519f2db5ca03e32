"""Real trainers that make no call for a while. tests/protocol/test_busy_trainer.py has the leader's side."""

import os
import signal

import headrace
from tests.cli.programs import simulation, training
from tests.system.rig import PATIENCE_S, until

ENDLESS = simulation(close="", then="time.sleep(300)")


def test_a_loop_that_stops_its_own_run_keeps_its_training(tmp_path):
    """Its thread waits in `stop`, so it could never be asked for the last checkpoint."""
    early = training(
        batch=4, step="trainer.step(loss)\n    if trainer.version >= 5: headrace.stop(patience_s=0)"
    )
    with headrace.LocalRun(tmp_path, simulation=ENDLESS, training=early) as run:
        until(lambda: run.closed)
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.committed >= 5 and all(version.survives for version in ledger.versions())


def test_the_end_waits_for_a_busy_trainer_that_its_new_stager_has_never_heard_from(tmp_path):
    busy, go = tmp_path / "busy", tmp_path / "go"
    step = (
        "trainer.step(loss); import os\n"
        f"    while trainer.version >= 5 and not os.path.exists('{go}'):\n"
        f"        open('{busy}', 'w').close(); time.sleep(0.05)"
    )
    with headrace.LocalRun(tmp_path / "run", simulation=ENDLESS, training=training(4, step)) as run:
        until(busy.exists)
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        headrace.stop(run.directory, wait=False)
        until(lambda: run.closed or "a trainer on" in (run.status().get("waiting_for") or ""))
        until(
            lambda: run.closed or headrace.overview(run.directory)["verdict"]["code"] == "awaiting_replicas"
        )
        go.touch()
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path / "run")
    assert ledger.committed >= 5 and all(version.survives for version in ledger.versions())


def test_a_stops_patience_does_not_cut_the_last_save_short(tmp_path):
    """The save is far slower than any that the leader has timed, and outlasts the deadline."""
    slow = tmp_path / "slow"
    step = (
        "trainer.step(loss)\n"
        f"    if trainer.version == 5: open('{slow}', 'w').close(); naps = [7]; "
        "model.register_state_dict_post_hook(lambda *_: time.sleep(naps.pop() if naps else 0))"
    )
    settings = {"run": {"lost_after_s": 2.0}}
    with headrace.LocalRun(
        tmp_path / "run", simulation=ENDLESS, training=training(4, step), settings=settings
    ) as run:
        until(slow.exists)
        headrace.stop(run.directory, patience_s=0.1)
    ledger = headrace.Ledger.open(tmp_path / "run")
    assert ledger.committed >= 5 and all(version.survives for version in ledger.versions())
