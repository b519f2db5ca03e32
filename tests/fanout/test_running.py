"""Three whole runs on one simulation, held against what the ranks and each run's trainer noted."""

import os
import signal
import subprocess
from contextlib import contextmanager

import pytest

import headrace
from headrace.core.settings.attachments import wanting_samples
from headrace.watch.overview import overview
from headrace.watch.terminal import _runs
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, Rig, samples, until

SETTINGS = {"training": {"held_out_share": 0.2, "evaluate_every": 4}, "simulation": {"ring_mb": 4}}


def new_rig(tmp_path, name):
    (tmp_path / name).mkdir()
    return Rig(tmp_path / name)


def attach(rig, first):
    training = rig.command("training", "--evaluate")
    return headrace.LocalRun(rig.directory, training=training, attach=first.directory, env=ENV)


def see_new_samples_used(first, *rigs, steps_later=1):
    step = max((put.put[2] for put in first.notes.read("put")), default=0) + steps_later
    for rig in rigs:
        until(
            lambda rig=rig: any(s[2] >= step for each in rig.notes.read("step") for s in each.fresh),
            f"for {rig.directory} to train on step {step}",
        )


def see_it_lag(first, run):
    said, log = f"Run {run.opened.config.run.id} loses samples", first.directory / "logs/feeder-0.log"
    until(lambda: said in log.read_text(), f"for {run.directory} to lag")


@contextmanager
def paused(run):
    pids = [pid for name, pid in run.pids().items() if name.startswith(("keeper", "stager", "trainer"))]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def check(rig, first, ledger, is_cut):
    """Each sample that a rank put has one fate in this run, and the used ones are those trained on."""
    rig.check_whatever_happened(ledger)
    puts, lots = [tuple(put.put) for put in first.notes.read("put")], set(map(tuple, ledger.lots()))
    assert lots <= set(puts)
    for rank, incarnation, step, kind, _ in set(puts) - lots:
        its_steps = [lot[2] for lot in lots if lot[0] == rank]
        state = ledger.fate((rank, incarnation, step, kind, 0)).state
        assert (state, step < min(its_steps)) in {("not_offered", True), ("open", False)}
        assert state == "not_offered" or (is_cut and ledger.may_lack(rank, step))
    surviving = {version.version for version in ledger.versions() if version.survives}
    trained_on = [
        tuple(s) for step in rig.notes.read("step") if step.version in surviving for s in step.fresh
    ]
    assert sorted(trained_on) == sorted(samples(ledger, "used"))
    return ledger


def test_runs_come_pause_die_and_go_while_the_others_train(tmp_path):
    first, second, third = (new_rig(tmp_path, name) for name in ("first", "second", "third"))
    with first.launch(["--step-s=0.1"], ["--evaluate"], ranks=2, settings=SETTINGS) as one:
        see_new_samples_used(first, first)
        with attach(second, first) as two, attach(third, first) as three:
            see_new_samples_used(first, second, third)
            for run, others in (one, [second, third]), (two, [first, third]):
                with paused(run):  # for twice as many steps as the ring holds
                    see_new_samples_used(first, *others, steps_later=40)
                    see_it_lag(first, run)  # which takes longer if its keep rate had fallen
                see_new_samples_used(first, first, second, third)
            for run, name in (one, "feeder-0"), (one, "keeper-0"), (two, "keeper-0"):
                os.kill(run.pid(name), signal.SIGKILL)
            see_new_samples_used(first, first, second, third)

            until(lambda: all(row["held_out_loss"] for row in overview(second.directory)["runs"]))
            subprocess.run([*HEADRACE, "detach", third.directory], check=True)
            three.wait(PATIENCE_S)
            assert len(wanting_samples(first.directory)) == 1
            see_new_samples_used(first, first, second)
            first.notes.flag("finish")
            one.wait(PATIENCE_S)
            two.wait(PATIENCE_S)

    rigs = first, second, third
    ledgers = [check(rig, first, headrace.Ledger.open(rig.directory), rig is third) for rig in rigs]
    assert all(samples(ledger, "lagged") for ledger in ledgers[:2])
    assert min(lot.step for lot in ledgers[1].lots()) > 0
    held_out = {s[2] for ledger in ledgers for s in samples(ledger, "held_out")}
    assert held_out and held_out.isdisjoint(s[2] for ledger in ledgers for s in samples(ledger, "used"))
    seen = [overview(rig.directory) for rig in rigs]
    assert [each["succeeded"] for each in seen] == [True] * 3
    for each in seen:
        assert [row["held_out_loss"] for row in each["runs"]] == [own["held_out_loss"] for own in seen]
    assert all(
        f"{own['held_out_loss']:.4g}" in str(line)
        for own, line in zip(seen, _runs(seen[0]["runs"]), strict=True)
    )
    assert len({(rig.directory / "secret").read_text() for rig in rigs}) == 3

    with pytest.raises(headrace.HeadraceError, match="has ended"), attach(second, first):
        pass
