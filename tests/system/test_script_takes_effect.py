"""A script's habits take effect or raise, with a real stager. The trainer is in the test's own process."""

import signal
import threading
from contextlib import closing
from types import SimpleNamespace

import lightning as L
import numpy as np
import pytest
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.utilities import rank_zero_only
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

import headrace
from headrace import HeadraceError
from headrace.core.settings.attachments import FIRST_LINK
from headrace.core.settings.run import Run
from headrace.launch.members import check_ensemble
from headrace.launch.rundir import create_run
from headrace.trainer.loop.supply import BatchSupply
from headrace.trainer.optimizer.progress import refuse_unknown_length
from tests.system.rig import until
from tests.system.test_lightning_options import QUIET, Module
from tests.system.test_outstanding import ahead, backward

pytestmark = pytest.mark.filterwarnings("ignore")
BATCHES = 12


@pytest.fixture
def site(tmp_path, monkeypatch):
    """A run whose whole stream is staged: `BATCHES` batches of 4."""
    monkeypatch.setattr(rank_zero_only, "rank", 0)
    directory, settings = tmp_path / "run", {"simulation": {"ranks": 1}, "training": {"replay_share": 0.0}}
    # These tests count steps. A stall of this process must not cost the trainer its batches (I13, I18).
    settings["run"] = {"lost_after_s": 120.0}
    with headrace.LocalRun(directory, settings=settings) as run:
        with headrace.Producer(directory, rank=0, node="feeder-0") as out:
            receipt = out.put(0, x=np.ones((4 * BATCHES, 2), np.float32))
            until(lambda: receipt.staged, "for the samples to be staged")
        options, trainers = {"run": directory, "node": "stager-0"}, []

        def trainer(model, rate=0.01, **more):
            trainers.append(headrace.Trainer(model, optim.SGD(model.parameters(), rate), **options, **more))
            return trainers[-1]

        def fitter(**more):
            strategy = headrace.LightningStrategy(**options)
            return L.Trainer(strategy=strategy, **QUIET | {"max_epochs": -1} | more)

        def ledger():
            run.wait(60)
            return headrace.Ledger.open(directory)

        yield SimpleNamespace(options=options, trainer=trainer, fitter=fitter, ledger=ledger)
        for each in trainers:
            each.close()


@pytest.mark.parametrize(("depth", "keeps_one"), [(0, False), (2, False), (1, True)])
def test_bad_batches_do_not_cost_good_ones_their_scale(site, depth, keeps_one):
    model, scaler = nn.Linear(2, 1), torch.amp.GradScaler("cpu", init_scale=2.0**10)
    trainer = site.trainer(model, 0.0, scaler=scaler)
    batches, slopes, scales = trainer.batches(4), {}, []
    kept = next(batches) if keeps_one else None
    for batch in ahead(batches, depth):
        which = batch.kinds["default"].ids[0]
        slope = slopes.setdefault(which, {2: 2.0**20, 3: np.nan}.get(len(slopes), 1.0))
        scale = scaler.get_scale()
        scaler.scale(model.bias.half().float().sum() * slope).backward()
        if trainer.step(1.0, batch).applied:
            scales.append((slope, scale))
        if kept and len(scales) == 6:
            kept = trainer.skip(kept)
    assert (2.0**20, 2.0**-5) in scales
    good = [scale for slope, scale in scales if slope == 1]
    assert len(good) == BATCHES - 2 - keeps_one and set(good) <= {2.0**10, 2.0**9}
    assert scaler.get_scale() == 2.0**9  # as after plain PyTorch has skipped the outlier


def test_the_scale_comes_down_though_no_batch_is_tried_again(site):
    model, scaler = nn.Linear(2, 1), torch.amp.GradScaler("cpu", init_scale=2.0**20)
    trainer = site.trainer(model, 0.0, scaler=scaler)
    for size in [2, 4] * 8:  # a batch that overflowed goes back to the buffer if another size is asked for
        next(trainer.batches(size))
        scaler.scale(model.bias.half().float().sum()).backward()
        trainer.step(1.0)
    assert trainer.version > 0 and scaler.get_scale() == 2.0**15


class Annealed(nn.Linear):
    """The script sets its temperature, and its forward pass counts the samples."""

    def __init__(self):
        super().__init__(2, 1)
        self.register_buffer("temperature", torch.tensor(1.0))
        self.register_buffer("seen", torch.tensor(0.0))

    def forward(self, x):
        self.seen += len(x)
        return super().forward(x)


def test_statistics_that_were_fitted_to_a_look_at_the_data_are_not_lost_in_silence(site):
    trainer = site.trainer(model := Annealed(), averaged_buffers={"seen": "mean"})
    for go_on in (lambda: next(trainer.batches(4)), trainer.skip):
        model.seen.copy_(next(trainer.batches(4))["x"].sum())
        with pytest.raises(HeadraceError, match="statistic seen was changed"):
            go_on()

    batch = next(trainer.batches(4))  # a step carries the change
    model.seen.copy_(batch["x"].sum())
    # Twice it has hung up with samples in hand, so this batch may be a short one, to try them.
    assert trainer.step(backward(model, batch)).applied and model.seen == 2 * len(batch) + len(batch)


@pytest.mark.parametrize("when", ["between batches", "with a batch fetched", "between loops", "on_version"])
def test_a_statistic_that_is_changed_with_no_step_to_share_it_is_refused(site, when):
    def on_version(version, _):
        if when == "on_version" and version:
            model.seen.zero_()

    trainer = site.trainer(model := Annealed(), averaged_buffers={"seen": "mean"}, on_version=on_version)
    batches = ahead(trainer.batches(4), int(when == "with a batch fetched"))
    with pytest.raises(HeadraceError, match="statistic seen was changed"):
        trainer.step(backward(model, batch := next(batches)), batch)
        if when != "on_version":
            model.seen.zero_()
            next(trainer.batches(4) if when == "between loops" else batches)
    assert (trainer.version, model.seen) == (1, 4)


@pytest.mark.parametrize(("averaged", "named"), [({}, "seen"), ({"seen": "mean"}, "temperature")])
def test_a_buffer_that_is_not_averaged_may_not_change_outside_the_step(site, averaged, named):
    trainer = site.trainer(model := Annealed(), averaged_buffers=averaged)
    batch = next(trainer.batches(4))
    if named == "temperature":
        model.temperature += 1
    with pytest.raises(HeadraceError, match=f"buffer {named} .*averaged_buffers.*after_step"):
        trainer.step(backward(model, batch))
    assert trainer.version == 0


@pytest.mark.parametrize("prefetch", [0, 1])
def test_statistics_and_hooks_count_only_the_batches_that_are_applied(site, prefetch):
    def anneal(_):
        model.temperature += trainer.version

    model, scaler = Annealed(), torch.amp.GradScaler("cpu")
    trainer = site.trainer(model, scaler=scaler, averaged_buffers={"seen": "mean"}, after_step=anneal)
    loader = headrace.Loader(4, lambda batch: batch["x"], prefetch=prefetch, trainer=trainer)
    batches = iter(loader)
    for applied, fate in enumerate(["missed", "skipped", "refused", "left"], start=1):
        loss = model(next(batches)).mean()
        if fate == "skipped":
            trainer.skip()
        elif fate == "left":
            batches.close()
            batches = iter(loader)
        else:
            scaler.scale(loss * (1e38 if fate == "missed" else np.nan)).backward()
            assert trainer.step(1.0 if fate == "missed" else np.nan).status == fate
        scaler.scale(model(next(batches)).mean()).backward()
        assert trainer.step(1.0).applied
        assert (model.temperature, model.seen) == (1 + sum(range(applied)), 4 * applied), fate


def test_extra_state_that_a_forward_pass_changes_is_refused(site):
    class Counting(nn.Linear):
        passes = 0

        def get_extra_state(self):
            return self.passes

        def set_extra_state(self, state):
            self.passes = state

        def forward(self, x):
            self.passes += 1
            return super().forward(x)

    trainer = site.trainer(model := Counting(2, 1))
    loss = backward(model, next(trainer.batches(4)))
    with pytest.raises(HeadraceError, match="extra state of a Counting"):
        trainer.step(loss)
    assert trainer.version == 0


def test_a_loader_has_two_batches_ahead_if_its_transform_takes_longer_than_they_do(site):
    def slow_transform(batch):
        until(lambda: is_full.is_set() or len(trainer._outstanding.prefetched) == 3, "for two more batches")
        is_full.set()
        return batch

    trainer, is_full, counts = site.trainer(model := nn.Linear(2, 1)), threading.Event(), []
    for batch in headrace.Loader(4, slow_transform, prefetch=2, trainer=trainer):
        counts.append(len(trainer._outstanding.prefetched))
        trainer.step(backward(model, batch))
    assert counts[0] == max(counts) == 2


@pytest.mark.parametrize("prefetch", [1, 2])
def test_a_loader_goes_on_after_a_look_at_one_batch(site, monkeypatch, prefetch):
    # A transform that is never done in time, so that the loader always fetches ahead.
    take = BatchSupply.take

    def patient_take(supply, limits, until=None):
        return take(supply, limits, until and (lambda: trainer.version > 5 and until()))

    monkeypatch.setattr(BatchSupply, "take", patient_take)
    trainer = site.trainer(model := nn.Linear(2, 1))
    loader = headrace.Loader(4, lambda batch: batch, prefetch=prefetch, trainer=trainer)
    for batch in loader:
        if trainer.step(backward(model, batch)).version == 2:
            next(iter(loader))
            trainer.skip()
    assert trainer.version == BATCHES - 1
    assert site.ledger().totals()["dropped"] == {"skipped": 4}


def test_accelerate_refuses_a_number_for_its_scheduler_and_a_second_optimizer(site):
    model, accelerator = nn.Linear(2, 1), headrace.Accelerator(trainer_options=site.options)
    optimizer = optim.SGD(model.parameters(), 0.01)
    model, optimizer, loader, scheduler = accelerator.prepare(
        model, optimizer, headrace.Loader(4), schedules.ReduceLROnPlateau(optimizer)
    )
    accelerator.backward(loss := model(next(iter(loader))["x"]).square().mean())
    optimizer.step()
    accelerator.trainer.close()
    scheduler.step(loss)
    with pytest.raises(HeadraceError, match="this trainer's own number"):
        scheduler.step(loss + 1)
    with pytest.raises(HeadraceError, match="Another optimizer"):
        accelerator.prepare(optim.SGD(model.parameters(), 0.001))


def test_accelerate_refuses_a_plateau_that_is_meant_for_epochs_before_it_cuts_the_rate(site):
    model, accelerator = nn.Linear(2, 1), headrace.Accelerator(trainer_options=site.options)
    optimizer = optim.SGD(model.parameters(), 1e-9)
    model, optimizer, loader, scheduler = accelerator.prepare(
        model, optimizer, headrace.Loader(4), schedules.ReduceLROnPlateau(optimizer, patience=0, eps=0)
    )
    batches = iter(loader)

    def step():
        accelerator.backward(loss := model(next(batches)["x"]).square().mean())
        optimizer.step()
        return loss

    try:
        step()
        with pytest.raises(HeadraceError, match="cannot wait for an epoch"):
            step()
        assert (accelerator.trainer.version, optimizer.param_groups[0]["lr"]) == (1, 1e-9)
        accelerator.trainer.skip()
        scheduler.step()
        for _ in range(2):
            scheduler.step(step())
        assert optimizer.param_groups[0]["lr"] == 1e-9 * 0.1 * 0.1
    finally:
        accelerator.trainer.close()


@pytest.mark.parametrize(
    ("method", "instead"),
    [
        ("clip_grad_norm_", "clip_norm"),
        ("clip_grad_value_", "before_step"),
        *((name, "metrics=") for name in ("gather", "gather_for_metrics", "pad_across_processes", "reduce")),
        *((name, "headrace.stop") for name in ("set_trigger", "check_trigger")),
    ],
)
def test_accelerate_refuses_what_would_act_on_one_trainer_alone(method, instead):
    with pytest.raises(HeadraceError, match=f"{method} would.*{instead}"):
        getattr(headrace.Accelerator(), method)(torch.ones(1))


def test_accelerate_does_the_main_trainers_set_up_before_the_loop():
    assert headrace.Accelerator().is_main_process


def after_each_batch(action):
    return callbacks.LambdaCallback(on_train_batch_end=lambda fitter, module, *_: action(fitter, module))


@pytest.mark.parametrize(
    ("callback", "words"),
    [
        (callbacks.GradientAccumulationScheduler({1: 4}), "accumulate_grad_batches cannot work"),
        (callbacks.LearningRateFinder(), "trial steps would be versions"),
    ],
)
def test_lightning_refuses_a_callback_that_cannot_work_before_it_joins(callback, words):
    fitter = L.Trainer(strategy=headrace.LightningStrategy(), callbacks=[callback], **QUIET)
    with pytest.raises(HeadraceError, match=words):
        fitter.fit(Module(), headrace.Loader(4))


def test_lightning_refuses_what_a_hook_changes_during_the_fit(site):
    changes = {
        "accumulate_grad_batches": lambda fitter, _: setattr(fitter, "accumulate_grad_batches", 2),
        "Another optimizer": lambda fitter, m: setattr(fitter, "optimizers", [optim.SGD(m.parameters())]),
        "Another loop": lambda fitter, _: next(iter(fitter.train_dataloader)),
    }
    for version, (words, change) in enumerate(changes.items(), start=1):
        fitter = site.fitter(callbacks=[after_each_batch(change)])
        with pytest.raises(HeadraceError, match=words):
            fitter.fit(Module(), headrace.Loader(4))
        assert fitter.global_step == version


def test_lightning_stops_at_max_steps_and_at_the_end_whatever_min_steps_says(site):
    for _ in range(2):  # the second learns only with its first batch that the goal has been reached
        site.fitter(max_steps=3, limit_train_batches=2).fit(Module(), headrace.Loader(4))
        trainer = site.trainer(Module(), 1.0)
        next(trainer.batches(4))
        trainer.close()
        assert trainer.version == 3

    def check_not_spinning(fitter, _):
        assert fitter.current_epoch == 0

    callback = callbacks.LambdaCallback(on_train_epoch_start=check_not_spinning)
    site.fitter(min_steps=1000, callbacks=[callback]).fit(Module(), headrace.Loader(4))
    assert site.ledger().totals()["used"] == 4 * BATCHES


def test_lightning_goes_on_from_its_own_checkpoint_after_sigterm_and_exports_its_scheduler(site, tmp_path):
    def module():
        return Module(lambda _, o: [{"scheduler": schedules.ExponentialLR(o, 0.5), "interval": "step"}])

    def interrupt(fitter, _):
        if fitter.global_step == 2:
            fitter.save_checkpoint(tmp_path / "last.ckpt")
        if fitter.global_step == 4:
            fitter._signal_connector.received_sigterm = True

    with pytest.raises(SystemExit) as ended:
        site.fitter(callbacks=[after_each_batch(interrupt)]).fit(module(), headrace.Loader(4))
    (fitter := site.fitter()).fit(module(), headrace.Loader(4), ckpt_path=tmp_path / "last.ckpt")
    assert fitter.optimizers[0].param_groups[0]["lr"] == 0.5**BATCHES
    assert site.ledger().state_dict("scheduler") == fitter.lr_scheduler_configs[0].scheduler.state_dict()
    assert ended.value.code == 128 + signal.SIGTERM


def test_a_schedule_by_steps_is_refused_in_an_ensemble_of_unknown_size(tmp_path):
    with headrace.LocalRun(tmp_path, settings={"simulation": {"ranks": 0, "ranks_per_member": 1}}) as run:
        with headrace.Producer(tmp_path, rank=0, member=0, node="feeder-0") as out:
            out.put(0, x=np.ones((8, 2), np.float32))
        optimizer = optim.SGD((model := nn.Linear(2, 1)).parameters(), 0.01)
        nested = schedules.ChainedScheduler([headrace.ProgressLR(optimizer, lambda done: 1 - done, steps=9)])
        with closing(headrace.Trainer(model, optimizer, nested, run=tmp_path, node="stager-0")) as trainer:
            loss = backward(model, next(trainer.batches(4)))
            with pytest.raises(HeadraceError, match="would end with the first member"):
                trainer.step(loss)
            check_ensemble(Run.open(run.directory), 3, 1)  # as a launcher with --members does
            assert trainer.step(loss).applied


def test_an_attached_run_knows_the_size_of_the_ensemble_that_the_first_has_launched(tmp_path):
    for name in "first", "other":
        (tmp_path / name).mkdir()
        create_run(tmp_path / name, {"simulation": {"ranks": 0, "ranks_per_member": 1}})
    check_ensemble(Run.open(tmp_path / "first"), 3, 1)
    schedule = headrace.ProgressLR(optim.SGD(nn.Linear(2, 1).parameters()), lambda done: 1 - done, steps=9)
    with pytest.raises(HeadraceError, match="size is not known"):
        refuse_unknown_length([schedule], Run.open(tmp_path / "other"))
    (tmp_path / "other" / FIRST_LINK).symlink_to(tmp_path / "first")
    refuse_unknown_length([schedule], Run.open(tmp_path / "other"))
