"""No loop trains on, or scores, the zeros of a particle that was not found again, without its mask."""

import lightning as L
import numpy as np
import pytest
import torch
from lightning.pytorch.utilities import rank_zero_only
from torch import nn, optim

import headrace
from headrace import HeadraceError
from tests.system.test_lightning_options import QUIET

pytestmark = pytest.mark.filterwarnings("ignore")


def unmasked(batch):
    return batch["x"], batch["target/x"]


def masked(batch):
    return tuple(each[batch["@matched"]] for each in unmasked(batch))


class Module(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.net = nn.Linear(2, 2)

    def training_step(self, pair):
        return (self.net(pair[0]) - pair[1]).sum()

    def configure_optimizers(self):
        return optim.SGD(self.parameters(), 1e-3)


def plain(options, transform, steps=2):
    model = Module()
    trainer = headrace.Trainer(model, model.configure_optimizers(), **options)
    try:
        for _, pair in zip(range(steps), headrace.Loader(32, transform, trainer=trainer), strict=False):
            (loss := model.training_step(pair)).backward()
            trainer.step(loss)
    finally:
        trainer.close()


def lightning(options, transform):
    fitter = L.Trainer(
        strategy=headrace.LightningStrategy(**options), **QUIET | {"max_epochs": 1}, limit_train_batches=2
    )
    fitter.fit(Module(), headrace.Loader(32, transform))


def accelerate(options, transform):
    accelerator, model = headrace.Accelerator(trainer_options=options), Module()
    model, optimizer, loader = accelerator.prepare(
        model, model.configure_optimizers(), headrace.Loader(32, transform)
    )
    try:
        accelerator.backward(model.training_step(next(iter(loader))))
        optimizer.step()
    finally:
        accelerator.trainer.close()


def test_targets_need_their_mask_in_every_kind_of_loop(tmp_path, monkeypatch):
    monkeypatch.setattr(rank_zero_only, "rank", 0)
    settings = {"simulation": {"ranks": 1}, "run": {"lost_after_s": 120.0, "seed": 1}}
    settings["training"] = {"held_out_share": 0.25, "held_out_steps": 4, "evaluate_every": 1}
    options = {"run": tmp_path / "run", "node": "stager-0"}
    with headrace.LocalRun(options["run"], settings=settings):
        with headrace.Producer(options["run"], rank=0, node="feeder-0") as out:
            out.declare("default", target_after=1, match="id")
            for step in range(40):  # nine particles in ten leave at each step
                out.put(step, id=np.arange(100) + 90 * step, x=np.ones((100, 2), np.float32))
        for loop in (plain, lightning, accelerate):
            loop(options, masked)
            with pytest.raises(HeadraceError, match="@matched"):
                loop(options, unmasked)
        plain(options, lambda batch: (batch["x"], batch["x"]))  # it reads no target
        with pytest.raises(HeadraceError, match="@matched"):
            plain(options | {"evaluate": lambda batch: unmasked(batch)[1].mean()}, masked, steps=1000)


def test_particles_that_change_rank_are_found_in_a_tile_and_reported_in_a_bunch(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_START", "1")
    run, settings = tmp_path / "run", {"simulation": {"ranks": 2}, "run": {"lost_after_s": 120.0}}
    ids, rules = np.arange(64), {"target_after": 1, "match": "id"}
    with headrace.LocalRun(run, settings=settings) as running:
        outs = [headrace.Producer(run, rank=rank, node="feeder-0") for rank in range(2)]
        for rank, out in enumerate(outs):
            out.declare("bunches", bunch=16, **rules)
            out.declare(
                "tiles", domain=(8,), tile=(2,), halo=3, periodic=True, particles={"e": "cell"}, **rules
            )
            for step in range(3):
                cell = (ids + 3 * step * (ids % 2)) % 8  # the odd ones are fast
                own = ids[(cell // 4 == rank) & ((ids > 0) | (step == 0))]  # and the first is absorbed
                out.put(step, "bunches", id=own)
                out.put(
                    step, "tiles", origin=(4 * rank,), u=np.zeros(4), e={"id": own, "cell": cell[own, None]}
                )
        for out in outs:
            out.close()
        model, moves = nn.Linear(1, 1), []
        trainer = headrace.Trainer(model, optim.SGD(model.parameters(), 1e-3), run=run, node="stager-0")
        for batch in trainer.batches(4):
            if tiles := batch.kinds.get("tiles"):
                moved = (tiles["target/e/cell"].values - tiles["e/cell"].values)[:, 0] % 8
                own = tiles["e/id"].values
                if 0 in own:
                    with pytest.raises(HeadraceError, match='"e/@matched"'):
                        batch._require_mask()
                is_found = tiles["e/@matched"].values
                assert is_found.tolist() == (own > 0).tolist()
                moves += zip(own[is_found].tolist(), moved[is_found].tolist(), strict=True)
            (loss := model(torch.ones(1)).sum()).backward()
            trainer.step(loss)
        assert set(moves) == {(each, 3 * (each % 2)) for each in range(1, 64)}
        running.wait()
    said = headrace.status(run)["box_errors"]
    assert sorted("as `particles` of a `domain`" in each for each in said) == [False, True]
    assert "particles without targets" in headrace.overview(run)["verdict"]["sentence"]
