"""With small batches, `evaluate` is called several times for one version, and may close at the first."""

import torch

import headrace
from tests.system.test_outstanding import Site, backward


def test_an_evaluation_ends_with_the_call_that_closes_the_trainer(tmp_path):
    settings = {"simulation": {"ranks": 1}, "training": {"held_out_share": 0.5, "evaluate_every": 2}}
    model, calls = torch.nn.Linear(2, 1), []

    def evaluate(_):
        if trainer.version >= 4:
            calls.append(trainer.version)
            trainer.close()
        return 1.0

    with headrace.LocalRun(tmp_path, settings=settings) as run:
        site = Site(tmp_path, run)
        for _ in range(12):
            site.put(16)
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        trainer = headrace.Trainer(model, optimizer, evaluate=evaluate, run=tmp_path, node="stager-0")
        for batch in trainer.batches(2):
            trainer.step(backward(model, batch))
        site.producer.close()
    assert len(calls) == 1 and trainer.committed == trainer.version >= calls[0]
