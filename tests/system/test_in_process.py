"""A Trainer in the test's own process, used in ways that the examples do not."""

import contextlib
import copy
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch

import headrace
from tests.system.rig import until


def test_training_starts_from_the_model_as_it_is_when_the_loop_begins(tmp_path):
    one, (kind, field) = np.int64(1), np.array(["cells", "x"])
    model = torch.nn.Sequential(torch.nn.BatchNorm1d(2), torch.nn.Linear(2, 1)).eval()
    settings = {"training": {"replay_share": np.float32(0)}}
    with headrace.LocalRun(tmp_path, feeders=one, stagers=one, settings=settings, env={"SEED": one}) as run:
        optimizer, first = torch.optim.SGD(model.parameters(), 0.1), {}

        def keep_first(*_):
            first.setdefault("state", copy.deepcopy(model.state_dict()))

        trainer = headrace.Trainer(model, optimizer, on_version=keep_first, run=tmp_path, node="stager-0")
        model[0].running_mean.fill_(3)
        plain = copy.deepcopy(model)
        model(torch.ones(5, 2)).sum().backward()  # a warm-up
        with headrace.Producer(tmp_path, rank=one - 1, node="feeder-0") as out:
            out.put(one, kind, **{field: np.random.default_rng(0).random((4, 2), np.float32)})
        for batch in trainer.batches(4 * one):
            for each in (model, plain):
                (loss := each(batch["x"]).mean()).backward()
            assert trainer.step(loss).applied
            break
        trainer.close()
        assert run.status()["committed"] == 1
    torch.testing.assert_close(first["state"], plain.state_dict())
    torch.optim.SGD(plain.parameters(), 0.1).step()
    torch.testing.assert_close(headrace.Ledger.open(tmp_path).state_dict(), dict(plain.state_dict()))


def test_a_rank_that_closes_as_soon_as_a_run_has_begun_loses_nothing(tmp_path):
    with headrace.LocalRun(tmp_path, settings={"simulation": {"deadline_ms": 100}}) as run:
        assert f"{run.opened.local_address('feeder', 'feeder-0')}\n" in Path("/proc/net/unix").read_text()
        with headrace.Producer(tmp_path, rank=0, node="feeder-0") as out:
            receipt = out.put(0, x=np.ones((4, 2), np.float32))
        until(lambda: receipt.staged, "for the samples of a rank that has closed")


def test_a_second_thread_is_refused_but_may_close_the_trainer(tmp_path):
    model = torch.nn.Linear(2, 1)
    with headrace.LocalRun(tmp_path), ThreadPoolExecutor(1) as pool:
        inside = threading.Event()
        optimizer = torch.optim.SGD(model.parameters())
        trainer = headrace.Trainer(
            model, optimizer, on_version=lambda *_: inside.set(), run=tmp_path, node="stager-0"
        )
        waiting = pool.submit(list, trainer.batches(4))
        try:
            assert inside.wait(60)
            with pytest.raises(headrace.HeadraceError, match="Another thread"):
                next(trainer.batches(4))
        finally:
            trainer.close()
        assert waiting.result(60) == []


@pytest.mark.parametrize("same_model", [True, False])
def test_a_new_trainer_goes_on_from_those_that_its_thread_left_open(tmp_path, same_model):
    """As when a notebook's cell is run again. They can make no call while it waits for them."""
    settings, model, reached = {"run": {"lost_after_s": 2.0}, "training": {"wait_for_trainer_s": 60}}, None, 0
    with (
        headrace.LocalRun(tmp_path, settings=settings) as run,
        headrace.Producer(tmp_path, rank=0, node="feeder-0") as out,
        contextlib.ExitStack() as at_the_end,
    ):
        receipt = out.put(0, x=np.ones((256, 2), np.float32))
        until(lambda: receipt.staged, "for the feeder, which may not be listening yet")
        for steps in 3, 0, 0, 3:
            if model is None or not same_model:
                model = torch.nn.Linear(2, 1)
                optimizer = torch.optim.SGD(model.parameters(), 0.01)
            trainer = headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")
            at_the_end.callback(trainer.close)
            for batch in trainer.batches(4):
                assert trainer.version >= reached and run.status()["committed"] >= reached
                (loss := model(batch["x"]).square().mean()).backward()
                if not steps or (trainer.step(loss).applied and trainer.version == reached + steps):
                    break
            reached = trainer.version
    versions = list(headrace.Ledger.open(tmp_path).versions())
    assert reached == 6 and all(version.survives for version in versions)
