"""A script that prepares its model after making the Trainer, and takes its arguments from NumPy."""

import copy

import numpy as np
import torch

import headrace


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
