"""A change that a script makes now and then, outside its steps, raises, and costs none of the training."""

import copy
from contextlib import closing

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
    words = "give the scheduler to the Trainer and do not step it"
    with closing(trainer), pytest.raises(HeadraceError, match=words):
        for batch in trainer.batches(4):
            (loss := model(batch["x"]).square().mean()).backward()
            if trainer.step(loss).version == 3:
                scheduler.step()
    assert trainer.version == trainer.committed == 3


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
    finally:
        accelerator.trainer.close()
    assert accelerator.trainer.version == accelerator.trainer.committed == 3


CHANGES = {
    "clamp": lambda model, _: model.bias.detach().clamp_(5, 6),
    "load": lambda model, _: model.load_state_dict(nn.Linear(2, 1).state_dict()),
    "through data": lambda model, _: model.weight.data.mul_(0.5),
    "one element": lambda model, _: model.weight.data[0, 0].add_(1),  # as a flipped bit would
    "other memory": lambda model, _: setattr(model.bias, "data", model.bias.data + 1),
    "moment": lambda model, optimizer: optimizer.state[model.bias]["exp_avg"].zero_(),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_scripts_first_change_to_the_weights_or_the_moments_is_refused(site, change):  # noqa: F811
    model = nn.Linear(2, 1)
    trainer = headrace.Trainer(model, optimizer := optim.Adam(model.parameters()), **site.options)
    with closing(trainer), pytest.raises(HeadraceError, match="after_step"):
        for batch in trainer.batches(4):
            (loss := model(batch["x"]).square().mean()).backward()
            if trainer.step(loss).version == 3:
                trained = copy.deepcopy(model.state_dict())
                CHANGES[change](model, optimizer)
    assert trainer.version == trainer.committed == 3
    saved = headrace.Ledger.open(site.options["run"]).state_dict()
    assert all(torch.equal(saved[name], value) for name, value in trained.items())
