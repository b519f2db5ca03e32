"""Lightning and Accelerate scripts do here what they do alone. The trainer is in the test's own process."""

import csv
import os
import threading
from pathlib import Path
from types import SimpleNamespace

import lightning as L
import pytest
import torch
from accelerate.utils import ProjectConfiguration
from lightning.pytorch.callbacks import ModelCheckpoint
from torch import nn, optim
from torch.optim import lr_scheduler as schedules
from torch.utils.data import DataLoader

import headrace
from headrace import HeadraceError
from headrace.core.settings.run import Run
from headrace.trainer.frameworks.turns import BarrierCount, SavedVersions
from tests.system.rig import until
from tests.system.test_lightning_options import QUIET, Module
from tests.system.test_script_takes_effect import BATCHES, after_each_batch, site  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore")
SAME_BATCHES = DataLoader([{"x": torch.ones(2)}] * 4 * BATCHES, 4)
VALIDATION = DataLoader([1.0])


@pytest.fixture
def run(site):  # noqa: F811
    return site


def seeded(kind, *arguments):
    torch.manual_seed(0)
    return kind(*arguments)


def alone(module, *loaders, **options):
    L.Trainer(**QUIET | {"max_epochs": -1, "max_steps": BATCHES} | options).fit(
        module, SAME_BATCHES, *loaders
    )
    return module


def test_a_module_that_runs_the_closure_itself_is_trained(run):
    class Looking(Module):
        def optimizer_step(self, epoch, index, optimizer, closure):
            self.moves.append(float(closure()))
            if index != 2:
                optimizer.step()

    counts = []
    counting = after_each_batch(lambda fitter, _: counts.append(fitter.global_step))
    run.fitter(callbacks=[counting]).fit(module := seeded(Looking), headrace.Loader(4))
    expected, ledger = alone(seeded(Looking)), run.ledger()
    assert torch.equal(module.layer.weight, expected.layer.weight)
    assert ledger.totals()["dropped"] == {"skipped": 4} and counts[:4] == [1, 2, 2, 3]
    losses = [version.loss for version in ledger.versions() if version.version]
    assert losses == pytest.approx(expected.moves[:2] + expected.moves[3:])


def test_a_step_that_cannot_be_shared_is_refused(run):
    steps = {
        "training_step has not run": lambda optimizer, closure: (optimizer.step(), closure()),
        "not on the one inside": lambda optimizer, closure: optimizer.optimizer.step(closure),
    }
    for words, step in steps.items():

        class Stepping(Module):
            def optimizer_step(self, epoch, index, optimizer, closure, step=step):
                step(optimizer, closure)

        torch.manual_seed(0)  # the run has first weights by the second time
        with pytest.raises(HeadraceError, match=words):
            run.fitter().fit(Stepping(), headrace.Loader(4))


def test_a_step_with_arguments_of_its_own_is_refused(run):
    class Scaling(Module):
        def optimizer_step(self, epoch, index, optimizer, closure):
            optimizer.step(closure=closure, scale=0.1)

    with pytest.raises(HeadraceError, match="cannot be given scale"):
        run.fitter().fit(Scaling(), headrace.Loader(4))


def test_a_clipping_limit_that_is_changed_during_the_fit_is_refused(run):
    class Tightening(Module):
        def on_train_batch_end(self, *_):
            self.trainer.gradient_clip_val = 0.001

    with pytest.raises(HeadraceError, match="configure_gradient_clipping"):
        (fitter := run.fitter(gradient_clip_val=1.0)).fit(Tightening(), headrace.Loader(4))
    assert fitter.global_step == 1


def test_a_schedule_that_reads_lightnings_counters_goes_on_after_a_resume(run):
    class ByCounters(Module):
        def training_step(self, batch):
            rate = self.optimizers().param_groups[0]["lr"]
            self.moves.append((self.global_step, self.current_epoch, rate))
            return super().training_step(batch)

        def lr_scheduler_step(self, scheduler, metric):
            scheduler.optimizer.param_groups[0]["lr"] = 0.5**self.current_epoch / (1 + self.global_step)

    def module():
        return ByCounters(lambda _, optimizer: [schedules.StepLR(optimizer, 1)])

    run.fitter(limit_train_batches=3, max_steps=7).fit(module(), headrace.Loader(4))
    run.fitter(limit_train_batches=3).fit(second := module(), headrace.Loader(4))
    expected = alone(module(), limit_train_batches=3).moves
    assert second.moves[:5] == expected[7:]


def test_schedulers_are_stepped_in_lightnings_order_however_they_are_listed(run):
    class Noting(Module):
        def training_step(self, batch):
            self.moves.append(self.optimizers().param_groups[0]["lr"])
            return super().training_step(batch)

    def both(_, optimizer):
        by_epoch, warm_up = (
            schedules.StepLR(optimizer, 1),
            schedules.LambdaLR(optimizer, lambda n: (n + 1) / 20),
        )
        return [{"scheduler": by_epoch, "interval": "epoch"}, {"scheduler": warm_up, "interval": "step"}]

    run.fitter(limit_train_batches=3).fit(module := Noting(both), headrace.Loader(4))
    assert module.moves[:BATCHES] == alone(Noting(both), limit_train_batches=3).moves


def test_the_epoch_never_goes_back_though_batches_are_passed_over(run):
    epochs = []

    class Choosy(Module):
        def training_step(self, batch, index):
            self.note()
            assert self.current_epoch == self.global_step // 2
            return super().training_step(batch) if index else None

        def note(self, *_):
            epochs.append(self.current_epoch)

        on_train_epoch_start = on_train_batch_end = on_train_epoch_end = on_train_end = note

    for own in 5, 1:  # the second has fewer epochs of its own than the run
        epochs.clear()
        run.fitter(limit_train_batches=2, max_epochs=own).fit(Choosy(), headrace.Loader(4))
        assert epochs == sorted(epochs)
    assert epochs[-1] == 3


def test_each_update_leaves_the_epoch_as_the_next_needs_it_though_no_batch_comes_between(run):
    """As when a trainer catches up. Its step hooks would otherwise part it from the others."""

    def on_version(version, how):
        after_updates.append((version, fitter.current_epoch))

    class Noting(Module):
        def on_train_batch_end(self, *_):
            self.moves.append((self.global_step, self.current_epoch))

    after_updates, strategy = [], headrace.LightningStrategy(**run.options, on_version=on_version)
    fitter = L.Trainer(strategy=strategy, limit_train_batches=2, max_steps=6, **QUIET)
    fitter.fit(module := Noting(), headrace.Loader(4))
    assert sorted(set(after_updates)) == [(version, version // 2) for version in range(7)]
    assert module.moves == alone(Noting(), limit_train_batches=2, max_steps=6).moves


class Validated(Module):
    """Its error is least at step 4."""

    def validation_step(self, batch):
        self.log("error", float(abs(self.global_step - 4)))

    test_step = validation_step


def test_a_version_has_only_the_metrics_that_were_logged_for_it(run):
    seen = {}
    strategy = headrace.LightningStrategy(
        **run.options, on_version=lambda version, _: seen.update({version: strategy.trainer.metrics})
    )
    fitter = L.Trainer(strategy=strategy, max_epochs=-1, val_check_interval=5, **QUIET)
    fitter.fit(Validated(), headrace.Loader(4), VALIDATION)
    assert {version: each["error"] for version, each in seen.items() if "error" in each} == {6: 1, 11: 6}
    assert all(seen[version]["level"] == 1 for version in range(1, BATCHES + 1))


@pytest.mark.parametrize(("monitor", "step_ahead"), [("error", False), ("wobble", False), ("error", True)])
def test_a_plateau_is_given_what_lightning_alone_gives_it(run, monitor, step_ahead):
    class Watched(Validated):
        def training_step(self, batch):
            self.log("wobble", float(self.global_step % 3), on_step=True, on_epoch=True, batch_size=4)
            return super().training_step(batch)

        def lr_scheduler_step(self, scheduler, metric):
            self.moves.append((self.global_step, float(metric)))
            scheduler.step(metric)

    def plateau(_, optimizer):
        return [{"scheduler": schedules.ReduceLROnPlateau(optimizer, patience=0), "monitor": monitor}]

    run.options["step_ahead"] = step_ahead
    run.fitter(limit_train_batches=2).fit(module := seeded(Watched, plateau), headrace.Loader(4), VALIDATION)
    expected = alone(seeded(Watched, plateau), VALIDATION, limit_train_batches=2)
    # A trainer that is alone computes each update twice. No step follows the last validation.
    assert module.moves[::2] == module.moves[1::2] == expected.moves[:5]
    assert torch.equal(module.layer.weight, expected.layer.weight)


def test_every_trainer_knows_the_best_checkpoint_whoever_wrote_it(run, tmp_path, monkeypatch):
    def fit(steps):
        best = ModelCheckpoint(tmp_path / "saved", "{step}", monitor="error")
        fitter = run.fitter(
            max_steps=steps, val_check_interval=2, enable_checkpointing=True, callbacks=[best]
        )
        fitter.fit(module := Validated(), headrace.Loader(4), VALIDATION)
        fitter.test(module, VALIDATION, ckpt_path="best", verbose=False)
        return Path(best.best_model_path).name

    assert fit(4) == "step=4.ckpt"
    with monkeypatch.context() as patch:
        patch.setattr(headrace.Trainer, "is_main", False)
        assert fit(8) == "step=4.ckpt"
    assert fit(12) == "step=4.ckpt"  # it took over, and has only seen worse
    assert [path.name for path in (tmp_path / "saved").iterdir()] == ["step=4.ckpt"]


def test_the_last_checkpoint_has_a_score_of_its_own(run, tmp_path):
    best = ModelCheckpoint(tmp_path / "saved", "{step}", monitor="error", save_top_k=-1)
    fitter = run.fitter(limit_train_batches=5, enable_checkpointing=True, callbacks=[best])
    fitter.fit(Validated(), headrace.Loader(4), VALIDATION)
    scores = {Path(path).stem: score for path, score in best.best_k_models.items()}
    assert scores == {"step=5": 1, "step=10": 6, "step=12": 8}


def test_the_lists_of_checkpoints_wait_for_the_main_trainer_and_ignore_a_former_one(run, tmp_path):
    from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists

    callbacks = [ModelCheckpoint(tmp_path) for _ in range(3)]
    former, main, other = (
        CheckpointLists(Run.open(run.options["run"]), [each], number) for number, each in enumerate(callbacks)
    )
    progress = [BarrierCount(Run.open(run.options["run"]), number) for number in range(3)]
    is_waiting = threading.Event()

    def end_fit():
        progress[2].barrier(1, is_waiting.set)
        other.adopt()

    (thread := threading.Thread(target=end_fit)).start()
    assert is_waiting.wait(60)
    for lists, callback, version in [(main, callbacks[1], 9), (former, callbacks[0], 5)]:
        callback.best_model_path = f"step={version}"
        lists.publish(version)
    progress[1].barrier(1)
    thread.join(60)  # though the former one, which is frozen, keeps its lock
    assert [callback.best_model_path for callback in callbacks] == ["step=9"] * 3


def test_lightning_resumes_a_run_that_began_from_the_checkpoint_of_another(run, tmp_path):
    def module():
        return Module(lambda _, o: [{"scheduler": schedules.ExponentialLR(o, 0.5), "interval": "step"}])

    path = tmp_path / "last.ckpt"
    for fitter, loader, start in [
        (L.Trainer(max_steps=2, **QUIET), SAME_BATCHES, None),
        (run.fitter(max_steps=5), headrace.Loader(4), path),
        (run.fitter(), headrace.Loader(4), path),
    ]:
        fitter.fit(module(), loader, ckpt_path=start)
        fitter.save_checkpoint(path)
    assert fitter.optimizers[0].param_groups[0]["lr"] == 0.5 ** (2 + BATCHES)


def prepared(run):
    model, accelerator = nn.Linear(2, 1), headrace.Accelerator(trainer_options=run.options)
    optimizer = optim.Adam(model.parameters(), 1.0)
    scheduler = schedules.ExponentialLR(optimizer, 0.5)
    return accelerator, *accelerator.prepare(model, optimizer, headrace.Loader(4), scheduler)


@pytest.mark.parametrize("earlier_steps", [0, 2])
def test_accelerate_goes_on_from_its_own_state(run, tmp_path, earlier_steps):
    state, specs = tmp_path / "state", []
    if earlier_steps:  # of another run
        accelerator, model, optimizer, _, scheduler = prepared(run)
        for _ in range(earlier_steps):
            model(torch.ones(2)).backward()
            optimizer.optimizer.step()
            scheduler.scheduler.step()
        accelerator.save_state(state)
    for last in (3, 6, 9):
        accelerator, model, optimizer, loader, scheduler = prepared(run)
        if state.exists():
            accelerator.load_state(state)
        for batch in loader:
            accelerator.backward(model(batch["x"]).mean())
            optimizer.step()
            scheduler.step()
            if accelerator.trainer.version == last:
                break
        accelerator.save_state(state)
        accelerator.trainer.close()
        specs.append(accelerator.trainer._replica.spec)
        assert optimizer.param_groups[0]["lr"] == 0.5 ** (earlier_steps + last)
    assert specs[0] == specs[1] == specs[2]  # or a trainer that restarts beside its peers is refused
    plain = optim.Adam(model.parameters())
    plain.load_state_dict(torch.load(state / "optimizer.bin"))
    assert plain.param_groups[0]["lr"] == 0.5 ** (earlier_steps + 9)


def test_two_trainers_that_save_to_one_place_take_turns(run, tmp_path, caplog):
    (first, model, *_), (second, *_) = prepared(run), prepared(run)
    state, order = tmp_path / "state", []
    other = threading.Thread(target=second.save_state, args=[state])

    def begin_other(*_):
        other.start()
        until(lambda: order or "another trainer" in caplog.text, "for the second save to begin or to wait")
        order.append("first")

    first.register_save_state_pre_hook(begin_other)
    second.register_save_state_pre_hook(lambda *_: order.append("second"))
    with caplog.at_level("INFO", "headrace"):
        first.save_state(state)
        other.join()
    assert order == ["first", "second"]
    first.load_state(state)
    assert torch.equal(model.weight, second._models[0].weight)


def test_only_the_main_trainer_makes_numbered_checkpoints(run, tmp_path):
    def accelerator(is_main):
        naming = ProjectConfiguration(str(tmp_path), automatic_checkpoint_naming=True)
        made = headrace.Accelerator(project_config=naming)
        made.trainer = SimpleNamespace(is_main=is_main, _decision=SimpleNamespace(main=1))
        return made

    main, other = accelerator(True), accelerator(False)
    assert main.save_state() == other.save_state()
    accelerator(True).save_state()  # one that joined later, and took over
    assert {path.name for path in (tmp_path / "checkpoints").iterdir()} == {"checkpoint_0", "checkpoint_1"}


def test_accelerate_refuses_a_step_whose_loss_it_was_not_given(run):
    accelerator, model, optimizer, loader, _ = prepared(run)
    model(next(iter(loader))["x"]).mean().backward()
    try:
        with pytest.raises(HeadraceError, match=r"call accelerator\.backward"):
            optimizer.step()
    finally:
        accelerator.trainer.close()
    assert accelerator.trainer.version == 0


def test_a_callback_may_move_its_own_data_with_the_strategy(run):
    moving = after_each_batch(lambda fitter, _: fitter.strategy.batch_to_device(torch.ones(2)))
    run.fitter(callbacks=[moving]).fit(module := seeded(Module), headrace.Loader(4))
    assert torch.equal(module.layer.weight, alone(seeded(Module)).layer.weight)
    assert run.ledger().totals()["used"] == 4 * BATCHES


def test_a_fit_on_the_stream_and_on_longer_saved_data_returns_at_the_streams_end(run):
    class Mixing(Module):
        def training_step(self, batch):
            return super().training_step(batch["stream"])

    run.fitter().fit(Mixing(), {"stream": headrace.Loader(4), "saved": DataLoader(range(1000))})
    assert run.ledger().totals()["used"] == 4 * BATCHES


def test_a_fit_returns_at_the_streams_end_though_the_module_keeps_assigning_should_stop(run):
    class Undecided(Module):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop = False

        def on_train_epoch_end(self):
            assert self.current_epoch == 0, "an empty epoch"
            self.trainer.should_stop = False

    run.fitter().fit(Undecided(), headrace.Loader(4))
    assert run.ledger().totals()["used"] == 4 * BATCHES


def test_a_module_may_log_where_it_clips_though_an_update_comes_outside_any_hook(run):
    class Clipping(Module):
        def configure_gradient_clipping(self, *_):
            self.log("norm", nn.utils.clip_grad_norm_(self.parameters(), 1.0))

        def optimizer_step(self, epoch, index, optimizer, closure):
            def then_as_between_epochs():
                loss = closure()
                self._current_fx_name = None
                return loss

            optimizer.step(closure=then_as_between_epochs)

    (fitter := run.fitter()).fit(Clipping(), headrace.Loader(4))
    assert fitter.global_step == BATCHES and fitter.callback_metrics["norm"] > 0


def test_a_function_of_lightnings_counters_is_the_same_schedule_after_a_checkpoint(run, tmp_path):
    def warming_up(module, optimizer):
        scheduler = schedules.LambdaLR(optimizer, lambda _: min(1, (module.global_step + 1) / 100))
        return [{"scheduler": scheduler, "interval": "step"}]

    fingerprints = set()  # by which the leader tells whether a restarted trainer may join its peers
    noting = after_each_batch(lambda f, _: fingerprints.add(f.strategy.trainer._replica.spec.fingerprint))
    (first := run.fitter(max_steps=4, callbacks=[noting])).fit(Module(warming_up), headrace.Loader(4))
    first.save_checkpoint(path := tmp_path / "last.ckpt")
    (second := run.fitter(callbacks=[noting])).fit(Module(warming_up), headrace.Loader(4), ckpt_path=path)
    assert second.global_step > 4 and len(fingerprints) == 1


def test_a_copy_of_a_run_does_not_take_the_originals_checkpoints_for_its_own(run, tmp_path):
    from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists

    original = Run.open(run.options["run"])
    (callback := ModelCheckpoint(tmp_path)).best_model_path = "best"
    CheckpointLists(original, [callback], 0).publish(9)
    for secret, expected in [(original.secret, "best"), (b"another secret" * 2, "")]:
        lists = CheckpointLists(
            Run(original.directory, original.config, secret), [ModelCheckpoint(tmp_path)], 1
        )
        lists.adopt()
        assert lists.best_files == [expected]


@pytest.mark.parametrize("stop", [7, 8])
def test_a_plateau_misses_no_step_at_a_resume_within_an_epoch(run, stop):
    class Watched(Validated):
        def lr_scheduler_step(self, scheduler, metric):
            self.moves.append(self.global_step)
            scheduler.step(metric)

    def plateau(_, optimizer):
        return [{"scheduler": schedules.ReduceLROnPlateau(optimizer, patience=0), "monitor": "error"}]

    for steps in stop, 10:
        fitter = run.fitter(limit_train_batches=3, max_steps=steps)
        fitter.fit(module := seeded(Watched, plateau), headrace.Loader(4), VALIDATION)
    expected = alone(seeded(Watched, plateau), VALIDATION, limit_train_batches=3, max_steps=10)
    assert sorted({*module.moves}) == [step for step in (3, 6, 9) if step >= stop]
    assert torch.equal(module.layer.weight, expected.layer.weight)


@pytest.mark.parametrize("stops", [(3, 10), (3, 4, 10), (3, 6, 10)])
@pytest.mark.parametrize("monitor", ["error", "level"])
def test_nor_at_a_resume_from_the_very_version_at_which_it_was_due(run, monitor, stops):
    def plateau(_, optimizer):
        return [{"scheduler": schedules.ReduceLROnPlateau(optimizer, patience=0), "monitor": monitor}]

    for steps in stops:
        fitter = run.fitter(limit_train_batches=3, max_steps=steps)
        fitter.fit(seeded(Validated, plateau), headrace.Loader(4), VALIDATION)
    expected = alone(seeded(Validated, plateau), VALIDATION, limit_train_batches=3, max_steps=9).trainer
    assert fitter.lr_scheduler_configs[0].scheduler.last_epoch == 3
    assert fitter.optimizers[0].param_groups[0]["lr"] == expected.optimizers[0].param_groups[0]["lr"]


@pytest.mark.parametrize("monitor", ["mean", "both_epoch", "at the end"])
def test_a_plateau_on_a_value_of_a_training_epoch_is_refused(run, monitor):
    class ByEpoch(Module):
        def training_step(self, batch):
            self.log("mean", 1.0, on_step=False, on_epoch=True, batch_size=4)
            self.log("both", 1.0, on_step=True, on_epoch=True, batch_size=4)
            return super().training_step(batch)

        def on_train_epoch_end(self):
            self.log("at the end", 1.0)

    def plateau(_, optimizer):
        return [{"scheduler": schedules.ReduceLROnPlateau(optimizer), "monitor": monitor}]

    with pytest.raises(HeadraceError, match=f"cannot monitor '{monitor}'.*on_step=True"):
        run.fitter(limit_train_batches=3).fit(ByEpoch(plateau), headrace.Loader(4))


def test_a_resume_does_not_validate_before_it_has_trained(run):
    class Reading(Validated):
        def on_validation_end(self):
            assert self.trainer.sanity_checking or "level" in self.trainer.callback_metrics

    def plateau(_, optimizer):
        return [{"scheduler": schedules.ReduceLROnPlateau(optimizer), "monitor": "error"}]

    for steps in 3, 6:
        fitter = run.fitter(limit_train_batches=3, max_steps=steps)
        fitter.fit(seeded(Reading, plateau), headrace.Loader(4), VALIDATION)
    assert fitter.global_step == 6


@pytest.mark.parametrize(
    ("when", "monitor"), [("validating", None), ("validating", "error"), ("writing", None)]
)
@pytest.mark.parametrize("last", [True, "link", "the script's own"])
def test_a_main_trainer_that_was_replaced_unawares_spares_its_successors_file(
    run, tmp_path, when, monitor, last
):
    from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists

    (folder := tmp_path / "saved").mkdir()

    def take_over():
        (folder / "last.ckpt").unlink(missing_ok=True)
        (folder / "last.ckpt").write_text("version 99")
        theirs = [ModelCheckpoint(folder, monitor=monitor, mode="max", save_last=last) for _ in savers]
        for each in theirs:
            each.last_model_path = str(folder / "last.ckpt")
        CheckpointLists(Run.open(run.options["run"]), theirs, 1).publish(99)

    class Pausing:
        def __reduce__(self):
            take_over()
            return int, ()

    class Replaced(Validated):
        def on_validation_epoch_end(self):
            if when == "validating" and self.global_step == 4:
                take_over()
            if not savers:
                self.trainer.save_checkpoint(folder / "last.ckpt")

        def on_save_checkpoint(self, checkpoint):
            checkpoint["pause"] = Pausing() if when == "writing" and self.global_step == 4 else None

    savers = (
        []
        if last == "the script's own"
        else [ModelCheckpoint(folder, monitor=monitor, mode="max", save_last=last)]
    )
    fitter = run.fitter(
        max_steps=4, val_check_interval=2, enable_checkpointing=bool(savers), callbacks=savers[:]
    )
    fitter.fit(Replaced(), headrace.Loader(4), VALIDATION)
    assert (folder / "last.ckpt").read_bytes() == b"version 99" and not [*folder.glob(".*")]


def test_a_main_trainer_that_was_replaced_unawares_keeps_to_the_columns_of_its_successors_log(run, tmp_path):
    path = tmp_path / "fixed" / "metrics.csv"

    class Replaced(Validated):
        def on_validation_epoch_end(self):
            self.logger.save()
            if self.global_step == 4:
                path.write_text("other,step\n0.25,99\n")

    logger = L.pytorch.loggers.CSVLogger(tmp_path, name="", version="fixed")
    run.fitter(max_steps=4, val_check_interval=2, logger=logger).fit(
        Replaced(), headrace.Loader(4), VALIDATION
    )
    rows = [(row["other"], row.get("error")) for row in csv.DictReader(path.read_text().splitlines())]
    assert rows == [("0.25", ""), ("", "0.0")]


@pytest.mark.parametrize("how", ["save", "save_model", "save_state", "automatic"])
def test_accelerate_writes_over_no_later_version_than_its_own(run, tmp_path, how):
    accelerator, model, optimizer, loader, _ = prepared(run)
    (folder := tmp_path / "project").mkdir()
    accelerator.project_configuration.set_directories(str(folder))
    accelerator.project_configuration.automatic_checkpoint_naming = how == "automatic"
    place, files = folder / "checkpoints", []
    saves = {
        "save": lambda: accelerator.save(model.state_dict(), place),
        "save_model": lambda: accelerator.save_model(model, place),
    }
    for batch in loader:
        accelerator.backward(model(batch["x"]).mean())
        optimizer.step()
        saves.get(how, lambda: accelerator.save_state(place))()
        files.append({path: path.read_bytes() for path in folder.rglob("*") if path.is_file()})
        if accelerator.trainer.version in (2, 5):  # a successor saves a later version there
            turn, later = "writing" if how == "save" else "saving", accelerator.trainer.version + 2
            SavedVersions(Run.open(run.options["run"])).note(turn, place, later)
        if accelerator.trainer.version == 5:  # but this time on another node's disk
            os.utime(place, (0, 0))
    accelerator.trainer.close()
    assert files[0] != files[1] == files[2] != files[3] != files[4] != files[5]
