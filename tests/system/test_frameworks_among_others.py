"""No call of Lightning's or Accelerate's acts as if its trainer were alone. It is in the test's process."""

import random
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import lightning as L
import numpy as np
import pytest
import torch
from accelerate.logging import get_logger
from accelerate.utils import ProjectConfiguration, set_seed
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.utilities import rank_zero_only
from msgspec.structs import replace
from torch import nn, optim
from torchmetrics import SumMetric

import headrace
from headrace import HeadraceError
from headrace.core.settings import retraining
from headrace.core.settings.run import Run
from headrace.trainer.frameworks import origin, turns
from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists
from tests.system.test_frameworks_as_alone import VALIDATION, Validated, prepared
from tests.system.test_lightning_options import QUIET, Module
from tests.system.test_script_takes_effect import BATCHES, site  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")
NO_RUN = SimpleNamespace(options={})


@pytest.fixture
def run(site):  # noqa: F811
    return site


def test_accelerate_saves_every_prepared_module_and_refuses_what_it_cannot_share(run, tmp_path, monkeypatch):
    monkeypatch.setattr(headrace.Trainer, "is_main", True)
    naming = ProjectConfiguration(str(tmp_path), automatic_checkpoint_naming=True)
    accelerator = headrace.Accelerator(
        project_config=naming, trainer_options=run.options, step_scheduler_with_optimizer=False
    )
    net, norm, registered = nn.Linear(2, 1), headrace.RunningNorm(2), headrace.RunningNorm(2)
    frozen, optimizer = nn.Linear(2, 2).requires_grad_(False), optim.SGD(net.parameters())
    everything = norm, nn.MSELoss(), net, frozen, optimizer, optim.lr_scheduler.StepLR(optimizer, 5)
    *_, optimizer, scheduler, loader = accelerator.prepare(*everything, headrace.Loader(4))
    accelerator.register_for_checkpointing(registered)
    accelerator.register_save_state_pre_hook(lambda *_: accelerator.save_model(net, tmp_path / "hooked"))
    monkeypatch.setattr(turns, "_wait", lambda *_: pytest.fail("it waits for its own turn"))
    for number, batch in enumerate(loader):
        accelerator.backward(net(frozen(norm(batch["x"]) + registered(batch["x"]))).mean())
        if number == 1:
            with pytest.raises(HeadraceError, match="step_scheduler_with_optimizer=False"):
                optimizer.step()
            scheduler.step()
            accelerator.prepare(headrace.RunningNorm(1))
            with pytest.raises(HeadraceError, match="prepare it before the loop"):
                optimizer.step()
            break
        accelerator.save_state()  # in which Accelerate itself waits for everyone
        optimizer.step()
    accelerator.trainer.close()
    saved = headrace.Ledger.open(run.options["run"]).state_dict()
    torch.testing.assert_close(saved, nn.ModuleList([net, norm, frozen, registered]).state_dict())
    assert norm.count == registered.count == 4


def draws():
    return random.random(), np.random.random(), torch.rand(()).item()


def test_trainers_that_were_seeded_apart_draw_apart_after_load_state(tmp_path):
    set_seed(0)
    (saver := prepared(NO_RUN)[0]).save_state(tmp_path)
    drawn = [draws()]
    for seed in 0, 1:
        set_seed(seed)
        prepared(NO_RUN)[0].load_state(tmp_path)
        drawn.append(draws())
    assert len({value for each in drawn for value in each}) == 9
    saver.load_state(tmp_path)
    assert draws() == drawn[0]


def test_a_seed_that_is_specific_to_the_device_is_another_in_each_trainer(monkeypatch):
    headrace.Accelerator()
    drawn = set()
    for pid in 100, 101:
        monkeypatch.setattr("os.getpid", lambda pid=pid: pid)
        set_seed(42, device_specific=True)
        drawn.update(draws())
    assert len(drawn) == 6


def test_the_process_index_is_refused_to_the_script_but_not_to_accelerate(run, tmp_path, caplog):
    def check():
        for holder in accelerator, accelerator.state:
            with pytest.raises(HeadraceError, match="device_specific=True"):
                torch.manual_seed(holder.process_index)
        set_seed(0, device_specific=True)
        accelerator.print(accelerator.state)
        get_logger(__name__).warning("a line of the script's", main_process_only=False)
        accelerator.load_state(accelerator.save_state(tmp_path / "state"))

    accelerator, net = headrace.Accelerator(trainer_options=run.options), nn.Linear(2, 1)
    _, _, loader = accelerator.prepare(net, optim.SGD(net.parameters()), headrace.Loader(4))
    check()
    for _ in loader:
        check()
        break
    check()
    accelerator.trainer.close()
    assert caplog.text.count("a line of the script's") == 3


@pytest.mark.parametrize("is_main", [True, False])
def test_what_accelerate_does_in_its_main_process_is_done_by_the_main_trainer(tmp_path, is_main):
    accelerator, calls = headrace.Accelerator(), []
    guards = accelerator.on_main_process, accelerator.on_last_process, accelerator.on_process(process_index=0)
    guarded = [guard(calls.append) for guard in guards]
    accelerator.trainer, accelerator._loops = (
        SimpleNamespace(is_main=is_main, _decision=SimpleNamespace(main=1)),
        1,
    )
    for function in guarded:
        function(1)
    accelerator.save({}, tmp_path / "saved")
    accelerator.save_model(nn.Linear(1, 1), tmp_path)
    assert (len(calls), len([*tmp_path.iterdir()])) == ((3, 2) if is_main else (0, 0))
    assert accelerator.is_last_process == is_main
    with pytest.raises(HeadraceError, match="join and leave"):
        _ = accelerator.num_processes
    accelerator._loops = 0  # as after a `break`
    accelerator.save({}, tmp_path / "by all")
    assert (tmp_path / "by all").exists()


@pytest.mark.parametrize("is_main", [True, False])
def test_every_trainer_is_rank_zero_in_the_set_up_but_only_the_main_one_logs(
    run, tmp_path, monkeypatch, is_main
):
    class Preparing(Module):
        @rank_zero_only
        def note(self, stage=None):
            self.moves.append(self._current_fx_name)
            self.logger.log_metrics({self._current_fx_name: 1}, 0)
            self.logger.experiment.log_hparams({"prepared": True})
            self.writer = self.logger.experiment

        def on_train_end(self):
            self.writer.log_metrics({"kept": 1})

        prepare_data = setup = on_fit_start = on_train_start = on_train_epoch_start = note

    monkeypatch.setattr(headrace.Trainer, "is_main", property(lambda each: is_main and each.version > 0))
    logger = CSVLogger(tmp_path, "logs", version=0)
    (folder := Path(logger.log_dir)).mkdir(parents=True)
    (folder / "metrics.csv").write_text("another's")
    run.fitter(logger=logger).fit(module := Preparing(), headrace.Loader(4))
    assert module.moves == ["prepare_data", "setup", "on_fit_start", "on_train_start", "on_train_epoch_start"]
    logged = "".join(path.read_text() for path in folder.iterdir())
    assert "another's" in logged and type(logger) is CSVLogger
    assert {word in logged for word in (*module.moves, "prepared", "kept")} == {is_main}


def test_lightning_refuses_what_would_reach_one_trainer_alone(run):
    class Summing(Module):
        def setup(self, stage):
            self.rows, self.scored, self.own = SumMetric(), SumMetric(), SumMetric(sync_on_compute=False)

        def training_step(self, batch):
            strategy = self.trainer.strategy
            for call in strategy.broadcast, strategy.barrier, strategy.reduce_boolean_decision:
                with pytest.raises(HeadraceError, match="would reach only this trainer"):
                    call(True)
            self.log("rows", self.rows(4) + self.own(4))
            self.moves.append(batch)
            return super().training_step(batch)

        def validation_step(self, batch):
            self.scored.update(1)
            self.log("scored", self.scored)

        def on_train_epoch_end(self):
            with pytest.raises(HeadraceError, match="sync_on_compute=False"):
                self.rows.compute()
            assert self.own.compute() == 4 * len(self.moves) > 0

    (fitter := run.fitter()).fit(Summing(), headrace.Loader(4), VALIDATION)
    fitter.strategy.barrier()
    assert fitter.callback_metrics["scored"] == 1


def test_the_best_file_outlasts_a_resume_into_another_folder(run, tmp_path):
    for steps in 4, 8:
        best, logger = ModelCheckpoint(monitor="error"), CSVLogger(tmp_path)
        options = {"enable_checkpointing": True, "callbacks": [best], "logger": logger}
        fitter = run.fitter(max_steps=steps, val_check_interval=2, **options)
        fitter.fit(Validated(), headrace.Loader(4), VALIDATION)
    assert logger.version == 1 and best.best_model_score == 0
    assert torch.load(best.best_model_path)["global_step"] == 4
    options["callbacks"] = [own := ModelCheckpoint(tmp_path / "second stage", monitor="error")]
    run.fitter(max_steps=10, val_check_interval=2, **options).fit(Validated(), headrace.Loader(4), VALIDATION)
    assert own.best_model_score == 6
    options |= {
        "callbacks": [own := ModelCheckpoint(monitor="error")],
        "logger": CSVLogger(tmp_path / "third"),
    }
    run.fitter(max_steps=12, val_check_interval=2, **options).fit(Validated(), headrace.Loader(4), VALIDATION)
    assert Path(own.best_model_path).is_relative_to(tmp_path / "third")


def test_the_trainers_of_one_fit_share_their_best_file_though_each_names_another_folder(tmp_path):
    run = SimpleNamespace(directory=tmp_path, fingerprint=b"run")
    main, other, later = savers = [ModelCheckpoint(tmp_path / name, monitor="error") for name in "abc"]
    lists = [CheckpointLists(run, [saver], number) for number, saver in enumerate(savers[:2])]
    (tmp_path / "a").mkdir()
    main.best_model_path, main.best_model_score = str(tmp_path / "a/best"), torch.tensor(3.0)
    lists[0].publish(5)
    lists[1].adopt()
    CheckpointLists(run, [later], 2).adopt()
    assert (other.best_model_score, later.best_model_score) == (3, None)


@pytest.fixture
def waits(run, monkeypatch):
    """Another trainer is the main one. Gives, for each wait for it, whether it was over before that came."""
    main, waits = turns.BarrierCount(Run.open(run.options["run"]), 7), []
    decision = headrace.Trainer._decision.fget

    def wait(is_done, _):
        waits.append(is_done())
        main.arrive()
        return is_done()

    monkeypatch.setattr(headrace.Trainer, "_decision", property(lambda each: replace(decision(each), main=7)))
    monkeypatch.setattr(turns, "_wait", wait)
    yield SimpleNamespace(seen=waits, main=main)
    main.close()


def accelerated(run):
    accelerator, net = headrace.Accelerator(trainer_options=run.options), nn.Linear(2, 1)
    _, optimizer, loader = accelerator.prepare(net, optim.SGD(net.parameters()), headrace.Loader(4))

    def step(batch):
        accelerator.backward(net(batch["x"]).mean())
        optimizer.step()

    return accelerator, loader, step


@pytest.mark.parametrize("is_held", [False, True])
def test_after_a_break_accelerate_leaves_the_run_and_waits_for_the_main_trainer(run, waits, is_held):
    accelerator, loader, step = accelerated(run)
    step(next(batches := iter(loader)))
    if not is_held:
        batches.close()
    accelerator.wait_for_everyone()
    with accelerator.main_process_first():
        assert waits.seen == [False, False] and accelerator.trainer.committed >= 1
    with pytest.raises(HeadraceError, match="leave out wait_for_everyone"):
        next(batches if is_held else iter(loader))


def test_a_script_may_wait_after_each_epoch_if_the_stream_has_ended(run):
    accelerator, loader, step = accelerated(run)
    for _ in range(3):
        for batch in loader:
            step(batch)
        accelerator.wait_for_everyone()
    assert accelerator.is_main_process and accelerator.trainer.version == BATCHES


def test_the_main_trainer_is_still_that_once_it_has_waited(run):
    accelerator, loader, step = accelerated(run)
    for batch in loader:
        step(batch)
        break
    accelerator.wait_for_everyone()
    assert accelerator.is_main_process


@pytest.mark.parametrize("where", ["on_train_end", "after the fit", "after an error"])
def test_after_an_early_stop_lightnings_barrier_waits_for_the_main_trainer(run, waits, where, monkeypatch):
    class Stopping(Module):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop = True
            if where == "after an error":
                raise ZeroDivisionError

        def on_train_end(self):
            if where == "on_train_end":
                self.trainer.strategy.barrier()
                assert self.trainer.strategy.trainer.committed >= 1

    with suppress(ZeroDivisionError):
        (fitter := run.fitter()).fit(Stopping(), headrace.Loader(4))
    waits.main.arrive()  # its own fit has ended
    if where != "on_train_end":
        fitter.strategy.barrier()
    assert waits.seen == [False]
    monkeypatch.setattr(turns, "_wait", lambda *_: False)
    with pytest.raises(HeadraceError, match="leave_timeout_s"):
        fitter.strategy.barrier()


def test_a_main_trainer_that_has_stopped_early_is_waited_for_until_its_barrier(run, waits):
    stop = LambdaCallback(on_train_batch_end=lambda fitter, *_: setattr(fitter, "should_stop", True))
    (fitter := run.fitter(callbacks=[stop])).fit(Module(), headrace.Loader(4))
    path = turns._lock_file(Run.open(run.options["run"]), str(fitter.strategy._progress._id))
    waits.main.arrive()
    assert not waits.main._is_behind(path)
    waits.main.arrive()
    assert waits.main._is_behind(path)
    fitter.strategy.barrier()
    assert not waits.main._is_behind(path)


def test_outside_the_loop_a_file_is_left_to_the_main_trainer_once_that_has_saved_it(run, tmp_path):
    def accelerator_of(trainer_id):
        accelerator = headrace.Accelerator(trainer_options=run.options)
        accelerator.trainer = SimpleNamespace(
            _decision=decision, _leaving=SimpleNamespace(has_final_version=False)
        )
        accelerator._progress = turns.BarrierCount(Run.open(run.options["run"]), trainer_id)
        return accelerator

    def after_save(accelerator, value):
        accelerator.save(value, tmp_path / "best")
        return torch.load(tmp_path / "best")

    decision = SimpleNamespace(main=1)
    first, second, newcomer = map(accelerator_of, (1, 2, 3))
    torch.save("an earlier job's", tmp_path / "best")
    assert [after_save(second, 1), after_save(first, 2), after_save(newcomer, 3)] == [1, 2, 2]
    decision.main = 2
    assert [after_save(newcomer, 4), after_save(second, 5)] == [2, 5]
    second._progress.close()
    assert after_save(newcomer, 6) == 6


def test_a_main_trainer_that_leaps_over_a_step_to_save_at_saves_at_its_next(run, tmp_path):
    class Leaping(Module):
        def optimizer_step(self, *arguments):
            super().optimizer_step(*arguments)
            if (trainer := self.trainer.strategy.trainer).version == 5:  # as if another had made one more
                self.trainer.strategy._batch = self.trainer.strategy._fetched.popleft()
                arguments[2].step(lambda: self.layer.bias.sum().backward() or 1.0)
                assert trainer.version == 6

    saver = ModelCheckpoint(tmp_path / "saved", "{step}", every_n_train_steps=5)
    fitter = run.fitter(max_steps=6, enable_checkpointing=True, callbacks=[saver])
    fitter.fit(Leaping(), headrace.Loader(4))
    assert [path.stem for path in (tmp_path / "saved").iterdir()] == ["step=6"]


def test_a_version_has_a_value_named_like_another_and_none_from_a_skipped_batch(run):
    class Logging(Module):
        def training_step(self, batch, index):
            self.log_dict({"time": 1.0, "time_step": 2.0} | ({"skipped": 3.0} if index == 1 else {}))
            return None if index == 1 else super().training_step(batch)

    strategy = headrace.LightningStrategy(**run.options)
    L.Trainer(strategy=strategy, max_epochs=-1, **QUIET).fit(Logging(), headrace.Loader(4))
    names = {name for version in run.ledger().versions() for name in version.metrics}
    assert names == {"level", "time", "time_step"}


def test_replacing_the_weights_takes_a_checkpoint_whole_and_ends_the_list_of_best_files(
    run, tmp_path, monkeypatch
):
    def fit(steps, start=None):
        best = ModelCheckpoint(tmp_path / "saved", monitor="error")
        fitter = run.fitter(
            max_steps=steps, val_check_interval=2, enable_checkpointing=True, callbacks=[best]
        )
        module = Validated(
            lambda _, o: [{"scheduler": optim.lr_scheduler.ExponentialLR(o, 0.5), "interval": "step"}]
        )
        fitter.fit(module, headrace.Loader(4), VALIDATION, ckpt_path=start)
        return best.best_model_path, fitter.optimizers[0].param_groups[0]["lr"]

    first, _ = fit(6)
    mark = torch.load(first)["headrace_run"]
    for request, is_own in ("1:scratch", False), ("1:/weights.pt", False), ("1:latest", True), ("", True):
        monkeypatch.setenv(retraining.VARIABLE, request)
        assert origin.is_own(mark, run.options) == origin.is_own(mark[0], run.options) == is_own
    run.options["replace_weights"] = 1
    assert fit(9, first) == (first, 0.5 ** (4 + 2))  # version 7 is step 4 again
    run.options["replace_weights"] = 2
    assert torch.load(fit(12)[0])["global_step"] == 12
