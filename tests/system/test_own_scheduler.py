"""A change that a script makes now and then, outside its steps, raises. It is not undone again and again."""

from contextlib import suppress

import pytest
import torch
from torch import nn, optim
from torch.optim.lr_scheduler import StepLR

import headrace
from headrace import HeadraceError
from tests.system.test_script_takes_effect import site  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("is_given", [False, True])
def test_a_scheduler_that_a_plain_loop_steps_is_refused_at_its_first_change(site, is_given):  # noqa: F811
    model = nn.Linear(2, 1)
    scheduler = StepLR(optimizer := optim.SGD(model.parameters(), 0.01), 1)
    trainer = headrace.Trainer(model, optimizer, scheduler if is_given else None, **site.options)
    try:
        with pytest.raises(HeadraceError, match="give the scheduler to the Trainer and do not step it"):
            for batch in trainer.batches(4):
                (loss := model(batch["x"]).square().mean()).backward()
                if trainer.step(loss).version == 3:
                    scheduler.step()
        assert trainer.version == 3
    finally:
        with suppress(HeadraceError):
            trainer.close()


def test_so_is_one_that_accelerate_has_not_prepared(site):  # noqa: F811
    accelerator, model = headrace.Accelerator(cpu=True, trainer_options=site.options), nn.Linear(2, 1)
    scheduler = StepLR(optimizer := optim.SGD(model.parameters(), 0.01), 3)
    model, optimizer, loader = accelerator.prepare(model, optimizer, headrace.Loader(4))
    try:
        with pytest.raises(HeadraceError, match="pass it to prepare"):
            for batch in loader:
                accelerator.backward(model(batch["x"]).square().mean())
                optimizer.step()
                scheduler.step()
        assert accelerator.trainer.version == 3
    finally:
        with suppress(HeadraceError):
            accelerator.trainer.close()


CHANGES = {
    "clamp": lambda model, _: model.bias.detach().clamp_(5, 6),
    "load": lambda model, _: model.load_state_dict(nn.Linear(2, 1).state_dict()),
    "through data": lambda model, _: model.weight.data.mul_(0.5),
    "other memory": lambda model, _: setattr(model.bias, "data", model.bias.data + 1),
    "moment": lambda model, optimizer: optimizer.state[model.bias]["exp_avg"].zero_(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_scripts_first_change_to_the_weights_or_the_moments_is_refused(site, change):  # noqa: F811
    model = nn.Linear(2, 1)
    trainer = headrace.Trainer(model, optimizer := optim.Adam(model.parameters()), **site.options)
    try:
        with pytest.raises(HeadraceError, match="make that change in an optimizer's step hook"):
            for batch in trainer.batches(4):
                (loss := model(batch["x"]).square().mean()).backward()
                if trainer.step(loss).version == 3:
                    CHANGES[change](model, optimizer)
        assert trainer.version == 3
    finally:
        with suppress(HeadraceError):
            trainer.close()


def test_weights_that_keep_changing_raise_although_training_gets_on_between(tmp_path):
    settings = {"simulation": {"ranks": 1}, "training": {"checkpoint_every_s": 0.05, "replay_share": 0.0}}
    with (
        headrace.LocalRun(tmp_path, settings=settings),
        headrace.Producer(tmp_path, rank=0, node="feeder-0") as out,
    ):
        out.put(0, x=torch.ones(50_000, 2).numpy())
        model, changes, changed_at = nn.Linear(2, 1), 0, 0
        trainer = headrace.Trainer(model, optim.SGD(model.parameters(), 0.01), run=tmp_path, node="stager-0")
        try:
            with pytest.raises(HeadraceError, match="keeps changing"):
                for batch in trainer.batches(1):
                    (loss := model(batch["x"]).square().mean()).backward()
                    if trainer.step(loss).applied and trainer.committed > changed_at + 3:
                        if changes == 5:
                            break
                        changes, changed_at = changes + 1, trainer.version
                        model.weight.data[0, 0] += 1  # which could be a flipped bit
        finally:
            with suppress(HeadraceError):
                trainer.close()
