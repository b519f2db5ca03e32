"""What a script sets outlasts a wait, a lost batch or a resume. The trainer is in the test's own process."""

import pytest
import torch
from lightning.pytorch.callbacks import LambdaCallback
from torch import nn

import headrace
from headrace import HeadraceError, RunningNorm
from tests.system.test_frameworks_as_alone import prepared
from tests.system.test_lightning_options import Module
from tests.system.test_outstanding import backward
from tests.system.test_script_takes_effect import BATCHES, site  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def run(site):  # noqa: F811
    return site


@pytest.mark.parametrize("limit", [None, 1])
@pytest.mark.parametrize(
    ("averaged", "words"), [({}, "buffer level"), ({"level": "mean"}, "statistic level")]
)
def test_a_buffer_that_a_lightning_hook_sets_between_batches_is_refused(run, limit, averaged, words):
    (module := Module()).register_buffer("level", torch.zeros(()))
    hook = LambdaCallback(on_train_epoch_start=lambda *_: module.level.add_(1))
    run.options["averaged_buffers"] = averaged
    with pytest.raises(HeadraceError, match=words):
        run.fitter(callbacks=[hook], limit_train_batches=limit).fit(module, headrace.Loader(4))


def test_weights_that_are_loaded_as_lightning_starts_to_train_are_refused(run):
    hook = LambdaCallback(on_train_start=lambda _, module: module.load_state_dict(Module().state_dict()))
    with pytest.raises(HeadraceError, match="in `setup`"):
        run.fitter(callbacks=[hook]).fit(Module(), headrace.Loader(4))


def test_lightnings_first_hooks_and_its_step_hooks_see_the_runs_version_after_a_restart(run):
    def note(fitter, _):
        seen.append((fitter.global_step, fitter.current_epoch))

    run.options["after_step"] = lambda _: module.level.add_(100 * module.current_epoch + module.global_step)
    for first, last in ((0, 5), (5, 8)):
        (module := Module()).register_buffer("level", torch.zeros(()))
        hooks, seen = LambdaCallback(on_train_start=note, on_train_epoch_start=note), []
        run.fitter(callbacks=[hooks], limit_train_batches=2, max_steps=last).fit(module, headrace.Loader(4))
        assert seen[:2] == [(first, first // 2)] * 2
        assert module.level == sum(100 * (step // 2) + step for step in range(last))


@pytest.mark.parametrize(
    "share",
    [
        lambda module, x: module.log("x", x, sync_dist=True, batch_size=4),
        lambda module, x: module.log("x", x, sync_dist=True, batch_size=4, on_step=False, on_epoch=True),
        lambda module, x: module.all_gather(x),
        lambda module, x: module.trainer.strategy.reduce(x),
    ],
)
def test_lightning_refuses_a_collective_in_training_but_not_in_a_validation(run, share):
    class Sharing(Module):
        def training_step(self, batch):
            share(self, torch.ones(()))
            return super().training_step(batch)

        def validation_step(self, batch):
            validated.append(share(self, torch.ones(())))

    fitter, validated = run.fitter(limit_train_batches=2, num_sanity_val_steps=1), []
    with pytest.raises(HeadraceError, match="only this trainer's batches"):
        fitter.fit(Sharing(), headrace.Loader(4), torch.utils.data.DataLoader(torch.ones(1)))
    assert validated and fitter.global_step == 0


def test_a_rate_that_is_set_after_making_the_trainer_is_refused(run):
    late = run.trainer(nn.Linear(2, 1), 0.001)
    late._replica._optimizer.param_groups[0]["lr"] = 0.5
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


def test_a_reset_of_running_statistics_in_a_step_hook_takes_effect(run):
    def reset(_):
        if trainer.version == 1:
            norm.load_state_dict(RunningNorm(2).state_dict())
            batch_norm.reset_running_stats()

    model = nn.ModuleList([norm := RunningNorm(2), batch_norm := nn.BatchNorm1d(2), net := nn.Linear(2, 1)])
    trainer = run.trainer(model, after_step=reset)
    for factor, batch in zip([1000, 1000, -1], trainer.batches(4), strict=False):
        x = batch["x"] * torch.arange(1.0, 5)[:, None] * factor
        (loss := net(norm(x) + batch_norm(x)).mean()).backward()
        assert trainer.step(loss).applied
    names = "0.minimum", "0.maximum", "0.mean", "0.count", "1.num_batches_tracked"
    assert [model.state_dict()[name].max().item() for name in names] == [-4, -1, -2.5, 4, 1]
    for batch in trainer.batches(4):
        trainer.step(backward(net, batch))
    trainer.close()
    ledger = run.ledger()
    assert ledger.audit() == [] and [*ledger.versions()][-1].version == BATCHES
