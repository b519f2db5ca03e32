"""What a script sets outlasts a wait, a lost batch or a resume. The trainer is in the test's own process."""

import pytest
import torch
from torch import nn

import headrace
from headrace import HeadraceError, RunningNorm
from tests.system.test_frameworks_as_alone import prepared
from tests.system.test_lightning_options import Module
from tests.system.test_outstanding import ahead, backward
from tests.system.test_script_takes_effect import BATCHES, after_each_batch, site  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def run(site):  # noqa: F811
    return site


@pytest.fixture
def every_fetch_waits(monkeypatch):
    """No batch is ready when the loop asks, and the wait puts the buffers back, as a peer's version does."""
    next_batch, await_batch = headrace.Trainer._next_batch, headrace.Trainer._await_batch

    def not_ready(trainer, *arguments):
        trainer._driver.begin = lambda: None
        return next_batch(trainer, *arguments)

    def overtaken(trainer, *arguments):
        del trainer._driver.begin
        trainer._replica.discard()
        return await_batch(trainer, *arguments)

    monkeypatch.setattr(headrace.Trainer, "_next_batch", not_ready)
    monkeypatch.setattr(headrace.Trainer, "_await_batch", overtaken)


def test_a_buffer_that_is_set_before_a_fetch_ahead_outlasts_the_wait(run, every_fetch_waits):
    model = nn.Linear(2, 1)
    model.register_buffer("unlocked", torch.zeros(6))
    trainer = run.trainer(model)
    for number, batch in zip(range(6), ahead(trainer.batches(4), 1), strict=False):
        assert trainer.step(backward(model, batch), batch).applied
        model.unlocked[number] = number % 2 == 0
    assert trainer._replica._state()["model"]["unlocked"].tolist() == [1, 0] * 3


@pytest.mark.parametrize("skips", [False, True])
def test_what_a_lightning_hook_sets_between_batches_all_counts(run, every_fetch_waits, skips):
    class Counting(Module):
        def training_step(self, batch, index):
            self.moves.append(self.batches.item())
            loss = super().training_step(batch)
            return None if skips and index == 2 else loss

    (module := Counting()).register_buffer("batches", torch.zeros(()))
    counting = after_each_batch(lambda *_: module.batches.add_(1))
    run.fitter(callbacks=[counting], max_steps=6).fit(module, headrace.Loader(4))
    assert module.moves == [*range(6 + skips)]


def test_a_rate_that_is_set_after_making_the_trainer_is_refused(run):
    late = run.trainer(nn.Linear(2, 1), 0.001)
    late._optimizer.param_groups[0]["lr"] = 0.5
    with pytest.raises(HeadraceError, match="after making the Trainer"):
        next(late.batches(4))


@pytest.mark.parametrize("holds_them", [False, True])
@pytest.mark.parametrize("earlier_steps", [0, 2])
def test_accelerate_goes_on_from_its_own_state_with_a_registered_scheduler(
    run, tmp_path, earlier_steps, holds_them
):
    class Holder:
        def __init__(self, *parts):
            self.parts = parts

        def state_dict(self):
            return [part.state_dict() for part in self.parts]

        def load_state_dict(self, states):
            for part, state in zip(self.parts, states, strict=True):
                part.load_state_dict(state)

    def registered():
        accelerator, _, optimizer, _, scheduler = made = prepared(run)
        real = optimizer.optimizer, scheduler.scheduler
        accelerator.register_for_checkpointing(Holder(*real) if holds_them else real[1])
        return made

    state, specs = tmp_path / "state", set()
    if earlier_steps:  # of another run
        accelerator, model, optimizer, _, scheduler = registered()
        for _ in range(earlier_steps):
            model(torch.ones(2)).backward()
            optimizer.optimizer.step()
            scheduler.scheduler.step()
        accelerator.save_state(state)
    for last in (3, 6):
        accelerator, model, optimizer, loader, scheduler = registered()
        if state.exists():
            accelerator.load_state(state)
        assert scheduler.scheduler.last_epoch == earlier_steps
        for batch in loader:
            accelerator.backward(model(batch["x"]).mean())
            optimizer.step()
            if accelerator.trainer.version == last:
                break
        accelerator.save_state(state)
        accelerator.trainer.close()
        specs.add(accelerator.trainer._replica.spec)
        assert optimizer.param_groups[0]["lr"] == 0.5 ** (earlier_steps + last)
    assert len(specs) == 1


def test_accelerate_refuses_accumulation_that_is_switched_on_later():
    accelerator = headrace.Accelerator()
    accelerator.gradient_accumulation_steps = 4
    try:
        with pytest.raises(HeadraceError, match="gradient_accumulation_steps cannot work"):
            accelerator.backward(nn.Linear(2, 1)(torch.ones(2)).sum())
    finally:
        accelerator.gradient_accumulation_steps = 1  # Accelerate keeps it for the whole process


def test_accelerate_leaves_a_discarded_gradients_loss_out(run):
    accelerator, model, optimizer, loader, _ = prepared(run)
    batches = iter(loader)
    next(batches)
    try:
        for loss in (100, None, 1, 2):
            accelerator.backward(model.bias.sum() * 0 + loss) if loss else optimizer.zero_grad()
        optimizer.step()
        assert accelerator.trainer.metrics["loss"] == 3
    finally:
        accelerator.trainer.close()


@pytest.mark.parametrize("then", ["step", "skip", "step without the norm"])
def test_a_reset_of_running_statistics_takes_effect(run, then):
    model = nn.ModuleList([norm := RunningNorm(2), batch_norm := nn.BatchNorm1d(2), net := nn.Linear(2, 1)])
    trainer = run.trainer(model)
    batches = trainer.batches(4)

    def loss(factor, uses_norm=True):
        x = next(batches)["x"] * torch.arange(1.0, 5)[:, None] * factor
        (mean := net(norm(x) + batch_norm(x) if uses_norm else x).mean()).backward()
        return mean

    for _ in range(2):
        assert trainer.step(loss(1000)).applied
    norm.load_state_dict(RunningNorm(2).state_dict())
    batch_norm.reset_running_stats()
    if then == "skip":
        loss(7)
        trainer.skip()
    elif then != "step":
        assert trainer.step(loss(1, uses_norm=False)).applied
        assert trainer._replica._state()["model"]["0.maximum"].tolist() == [-torch.inf] * 2
    assert trainer.step(loss(-1)).applied
    version = trainer._replica._state()["model"]
    names = "0.minimum", "0.maximum", "0.mean", "0.count", "1.num_batches_tracked"
    assert [version[name].max().item() for name in names] == [-4, -1, -2.5, 4, 1]
    for batch in batches:
        trainer.step(backward(net, batch))
    trainer.close()
    ledger = run.ledger()
    assert ledger.audit() == [] and [*ledger.versions()][-1].version == BATCHES - (then == "skip")
