"""A last trainer that leaves gets its commit or raises, and a loop ends only with the final version."""

import contextlib
import operator
import os
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import pytest
import torch

import headrace
from headrace.core.messages import Dismiss, Update
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.loop import ending
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until
from tests.system.test_loops import SIMULATION


class Site:
    def __init__(self, run):
        self.run, self.trainers = run, []

    def join(self, *outside):
        model = torch.nn.Linear(2, 1)
        optimizer = torch.optim.SGD([*model.parameters(), *outside], 1e-4)
        self.trainers.append(headrace.Trainer(model, optimizer, run=self.run.directory, node="stager-0"))
        return model, optimizer, self.trainers[-1]

    @property
    def committed(self):
        return self.run.status()["committed"]

    @property
    def saved(self):
        return headrace.Ledger.open(self.run.directory).state_dict()


def launch(directory, **training):
    settings = {"training": {"checkpoint_every_s": 1e6, **training}}
    return headrace.LocalRun(directory, simulation=[sys.executable, "-c", SIMULATION], settings=settings)


@pytest.fixture
def site(tmp_path):
    with launch(tmp_path) as run:
        yield (site := Site(run))
        for trainer in site.trainers:
            trainer.close()


def backward(model, batch):
    (loss := model(batch["x"]).square().mean()).backward()
    return loss


def train(model, trainer, steps):
    for batch in trainer.batches(4):
        if not (steps := steps - trainer.step(backward(model, batch)).applied):
            break


def test_close_finds_a_stager_that_was_restarted(site):
    model, _, trainer = site.join()
    train(model, trainer, 3)
    os.kill(old := site.run.pid("stager-0"), signal.SIGKILL)
    until(lambda: site.run.pid("stager-0") not in (None, old))
    trainer.close()
    assert site.committed == trainer.version == 3


@pytest.mark.parametrize("is_undone", [True, False])
def test_close_without_a_stager_asks_the_ledger_whether_a_later_commit_has_its_version(tmp_path, is_undone):
    settings = {"run": {"lost_after_s": 2.0}, "training": {"checkpoint_every_s": 1e6, "wait_for_node_s": 1.0}}
    simulation = [sys.executable, "-c", SIMULATION]
    with headrace.LocalRun(tmp_path, simulation=simulation, stagers=2, settings=settings) as run:
        (model, _, first), other = Site(run).join(), torch.nn.Linear(2, 1)
        train(model, first, 3)
        join = partial(headrace.Trainer, other, torch.optim.SGD(other.parameters(), 1e-4), run=tmp_path)
        with ThreadPoolExecutor(1) as pool:  # a trainer that waits closes those that its own thread left open
            if not is_undone:
                joining = pool.submit(train, other, second := join(node="stager-1"), 1)
                while not joining.done():
                    train(model, first, 1)
                joining.result()
            run.hold("stager-0")
            os.kill(run.pid("stager-0"), signal.SIGKILL)
            if is_undone:
                os.kill(run.pid("stager-1"), signal.SIGKILL)  # or its updates would be replayed
                second = join(node="stager-1")
            pool.submit(train, other, second, 3).result(PATIENCE_S)
            pool.submit(second.close).result(PATIENCE_S)
        assert second.committed > first.version
        error = pytest.raises(headrace.HeadraceError, match=r"since version 0 is lost.*restored without it")
        with error if is_undone else contextlib.nullcontext():
            first.close()


def test_a_signal_handler_may_close_in_the_middle_of_an_update(site):
    def on_signal(*_):
        trainer.close()
        seen.append((trainer.version, site.committed))

    (model, optimizer, trainer), seen = site.join(), []
    optimizer.register_step_post_hook(lambda *_: trainer.version == 2 and signal.raise_signal(signal.SIGUSR1))
    before = signal.signal(signal.SIGUSR1, on_signal)
    try:
        outcomes = [trainer.step(backward(model, batch)).version for batch in trainer.batches(4)]
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert seen == [(3, 3)] and outcomes[-1] == 3


def test_a_trainer_that_is_closed_in_a_step_has_that_steps_version_committed(site, monkeypatch):
    model, _, trainer = site.join()
    train(model, trainer, 2)
    submit, closer = trainer._driver.submit, threading.Thread(target=trainer.close)

    def submit_and_be_closed(*arguments):
        submit(*arguments)
        while trainer._driver.machine._gradients.is_submitting:
            trainer._link.receive(1.0)
        closer.start()
        until(lambda: trainer._access.is_closed)

    monkeypatch.setattr(trainer._driver, "submit", submit_and_be_closed)
    assert [trainer.step(backward(model, batch)).version for batch in trainer.batches(4)] == [3]
    closer.join()
    assert site.committed == 3


def test_another_thread_that_closes_leaves_the_model_to_the_loop(site):
    (model, _, trainer), (other_model, _, other) = site.join(), site.join()
    other.skip(next(other.batches(4)))
    train(model, trainer, 2)
    batches = trainer.batches(4)
    loss = backward(model, next(batches))
    weight, gradient = model.weight.detach().clone(), model.weight.grad
    with ThreadPoolExecutor(2) as pool:
        pool.submit(train, other_model, other, 2).result(PATIENCE_S)  # so updates wait to be read
        closing = pool.submit(trainer.close)
        pool.submit(other.close).result(PATIENCE_S)
        closing.result(PATIENCE_S)
    assert site.committed >= 2
    assert torch.equal(model.weight, weight) and model.weight.grad is gradient
    assert trainer.step(loss).status == "missed" and list(batches) == []


@pytest.mark.parametrize("has_hook", [False, True])
def test_a_write_to_the_gradient_during_an_update_never_reaches_the_stagers_mean(site, monkeypatch, has_hook):
    def install_and_meddle(self, *arguments):
        install(self, *arguments)
        if (grad := self.parameters[0].grad) is not None:
            written.append(grad.clone())
            grad.fill_(1234.5)  # as a backward pass on another thread would
        seen.append(trainer._driver._memory[: 64 << 20].tobytes().count(marks))
        if grad is not None:
            grad.copy_(written[-1])  # or the repeat would differ, and the step would raise

    (model, optimizer, trainer), install, written, seen = site.join(), Gradients._hand_out, [], []
    if has_hook:  # without one, the mean never becomes a parameter's own `.grad`
        optimizer.register_step_pre_hook(lambda *_: None)
    marks = torch.full([2], 1234.5).numpy().tobytes()
    monkeypatch.setattr(Gradients, "_hand_out", install_and_meddle)
    train(model, trainer, 1)
    assert seen == [0, 0]  # the update, and its repeat
    assert bool(written) == has_hook


def test_close_raises_if_the_last_replica_was_changed_and_saves_it_as_it_was(site):
    model, _, trainer = site.join()
    train(model, trainer, 3)
    trained = model.bias.detach().clone()
    model.bias.data += 1
    with pytest.raises(headrace.HeadraceError, match=r"changed outside trainer\.step"):
        trainer.close()
    assert site.committed == trainer.version == 3 and torch.equal(model.bias, trained)
    assert torch.equal(site.saved["bias"], trained)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_change_to_the_weights_raises_once_even_if_ctrl_c_takes_the_errors_place(
    site, monkeypatch, is_interrupted
):
    def put_back_as_ctrl_c_comes():
        put_back()
        signal.raise_signal(signal.SIGINT)

    model, _, trainer = site.join()
    train(model, trainer, 3)
    trained, put_back = model.bias.detach().clone(), trainer._replica.put_back
    model.bias.data += 1000
    if is_interrupted:
        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(trainer._replica, "put_back", put_back_as_ctrl_c_comes)
                train(model, trainer, 1)
        finally:
            signal.signal(signal.SIGINT, before)
    with pytest.raises(headrace.HeadraceError, match=r"changed outside trainer\.step"):
        train(model, trainer, 1)
    train(model, trainer, 1)
    assert trainer.version >= 4 and (model.bias - trained).abs() < 500


def test_an_undeclared_hook_that_begins_to_write_costs_only_that_step(site):
    def nudge(*_):
        if trainer.version == 4:
            model.bias.data += 1

    model, optimizer, trainer = site.join()
    optimizer.register_step_post_hook(nudge)
    train(model, trainer, 4)
    trained = model.bias.detach().clone()
    with pytest.raises(headrace.HeadraceError, match=r"\(nudge\).*after_step"):
        train(model, trainer, 1)
    trainer.close()
    assert trainer.version == 4 and torch.equal(site.saved["bias"], trained)


ABANDONED = """
import atexit, multiprocessing, os, signal, sys, headrace, torch

def train():
    model = torch.nn.Linear(2, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters()), run=sys.argv[1], node="stager-0")
    for _, batch in zip(range(3), trainer.batches(4)):
        (loss := model(batch["x"]).mean()).backward()
        trainer.step(loss)
    os.kill(int(sys.argv[2]), signal.SIGSTOP)

atexit.register(print, "the last exit handler")
if sys.argv[3] == "plain":
    train()
else:
    (child := multiprocessing.get_context("fork").Process(target=train)).start()
    child.join()
    sys.exit(child.exitcode)
"""


@pytest.mark.parametrize("how", ["plain", "forked"])
def test_a_process_that_exits_without_its_commit_fails(tmp_path, how):
    with launch(tmp_path, leave_timeout_s=1.0) as run:
        keeper = until(lambda: run.pid("keeper-0"))
        command = [sys.executable, "-c", ABANDONED, tmp_path, str(keeper), how]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        os.kill(keeper, signal.SIGCONT)
    assert ended.returncode == 1 and "the last exit handler" in ended.stdout
    assert "without a commit of version 3" in ended.stderr


# Its worker dies just as it begins to wait for its commit, as when a scheduler signals a whole step.
WITH_A_WORKER = """
import multiprocessing, os, sys, headrace, torch

loader = torch.utils.data.DataLoader([0], num_workers=1, persistent_workers=True)
list(loader)
model = torch.nn.Linear(2, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters()), run=sys.argv[1], node="stager-0")
for batch in trainer.batches(4):
    (loss := model(batch["x"]).mean()).backward()
    if trainer.step(loss).applied and trainer.version == 3:
        break

def leave(real=trainer._driver.leave, worker=multiprocessing.active_children()[0].pid):
    os.kill(worker, 9)
    os.waitid(os.P_PID, worker, os.WEXITED | os.WNOWAIT)
    real()

trainer._driver.leave = leave
"""


def test_the_death_of_a_dataloaders_worker_does_not_keep_an_exit_from_committing(site):
    command = [sys.executable, "-c", WITH_A_WORKER, site.run.directory]
    subprocess.run(command, check=True, timeout=PATIENCE_S)
    assert site.committed == 3


def test_a_trainer_that_sees_no_keepers_directory_gets_the_final_version_after_all_have_exited(tmp_path):
    directory, afar = tmp_path / "run", tmp_path / "afar"
    with launch(directory, update_log_mb=1e-6) as run:
        afar.mkdir(mode=0o700)
        for name in "run.toml", "secret":
            shutil.copy(directory / name, afar)
        model, _, main = Site(run).join()
        late_model, _, late = Site(SimpleNamespace(directory=afar)).join()
        late.skip(next(late.batches(4)))
        train(model, main, 40)  # more versions than their stager keeps
        headrace.stop(directory, patience_s=0, wait=False)
        for batch in main.batches(4):
            main.step(backward(model, batch))
        run.wait(PATIENCE_S)

    assert late.version < main.version and list(late.batches(4)) == []
    assert late.version == main.version and torch.equal(late_model.weight, model.weight)
    main.close()
    late.close()


def test_a_trainer_that_is_far_behind_at_the_close_gets_the_final_version_or_raises(tmp_path):
    with launch(tmp_path, update_log_mb=1e-6) as run:
        until(lambda: run.status()["live"])  # or trainers see no keeper, and their stager fetches the version
        site, constants = Site(run), [torch.nn.Parameter(torch.zeros(1)) for _ in range(2)]
        (model, _, main), (late_model, _, late) = (site.join(constant) for constant in constants)
        late.skip(next(late.batches(4)))
        train(model, main, 40)  # more versions than their stager keeps
        headrace.stop(tmp_path, patience_s=0, wait=False)
        for batch in main.batches(4):
            main.step(backward(model, batch))
        run.wait(PATIENCE_S)

    (tmp_path / "keeper-0").rename(tmp_path / "on-another-machine")
    for _ in range(2):
        with pytest.raises(headrace.HeadraceError, match="closed without this trainer"):
            list(late.batches(4))
    assert 0 <= late.version < main.version and not late.is_main
    (tmp_path / "on-another-machine").rename(tmp_path / "keeper-0")
    assert list(late.batches(4)) == []
    assert late.version == main.version and torch.equal(late_model.weight, model.weight)
    for trainer in site.trainers:
        trainer.close()

    command = [*HEADRACE, "export", tmp_path, "-o", tmp_path / "all.pt"]
    assert "lacks 1 parameter" in subprocess.check_output(command, env=os.environ | ENV, text=True)
    subprocess.check_call([*command, "--optimizer"], env=os.environ | ENV)
    assert torch.load(tmp_path / "all.pt")["outside"] == [constants[0]]


@pytest.mark.parametrize("where", ["_access.giving_way", "_link.working"])
def test_an_exception_just_inside_a_with_statement_does_not_disable_close(site, where):
    model, _, trainer = site.join()
    train(model, trainer, 3)
    with pytest.raises(KeyboardInterrupt), trainer._link.working():
        (never_left := operator.attrgetter(where)(trainer)()).__enter__()
        raise KeyboardInterrupt
    del never_left  # as the traceback is let go
    trainer.close()
    assert site.committed == 3


def train_on_and_die(model, trainer):
    train(model, trainer, 2)
    trainer._link.disconnect()
    trainer._link.seat.release()
    trainer._access.has_left = True


def test_a_pass_in_which_a_signal_handler_closed_goes_on_and_is_missed(site):
    (model, _, trainer), (other_model, _, other) = site.join(), site.join()
    other.skip(next(other.batches(4)))
    train(model, trainer, 2)
    batches = trainer.batches(4)
    loss = (model(next(batches)["x"]) * model.weight).sum()
    train_on_and_die(other_model, other)
    trainer.close()
    loss.backward()
    assert trainer.step(loss).status == "missed" and list(batches) == []
    assert site.committed == trainer.version == 2 and torch.equal(site.saved["weight"], model.weight)
    stop_from_outside(site.run.directory)  # or the run would wait for the dead holder of version 4


@contextlib.contextmanager
def left_behind(directory):
    """The last replica, at version 2 of 4, whose loop ran on the pool's thread. Version 2 must get saved."""
    with launch(directory, leave_timeout_s=20.0) as run, ThreadPoolExecutor(1) as pool:
        (model, _, trainer), (other_model, _, other) = (site := Site(run)).join(), site.join()
        other.skip(next(other.batches(4)))
        pool.submit(train, model, trainer, 2).result(PATIENCE_S)
        wanted = model.weight.detach().clone()
        yield pool, model, trainer, partial(train_on_and_die, other_model, other)
        assert site.committed == trainer.version == 2
        assert torch.equal(model.weight, wanted) and torch.equal(site.saved["weight"], wanted)
        stop_from_outside(directory)


def test_an_idle_thread_that_ran_the_loop_does_not_keep_the_last_replica_from_its_commit(tmp_path):
    with left_behind(tmp_path) as (_, _, trainer, overtake):
        overtake()
        trainer.close()


def test_an_idle_thread_that_holds_a_batch_neither_stops_nor_spoils_the_last_commit(tmp_path):
    with left_behind(tmp_path) as (pool, model, trainer, overtake):
        batch = pool.submit(next, trainer.batches(4)).result(PATIENCE_S)
        overtake()
        loss = pool.submit(lambda: (model(batch["x"]) * model.weight).sum()).result(PATIENCE_S)
        trainer.close()
        pool.submit(loss.backward).result(PATIENCE_S)
        assert pool.submit(trainer.step, loss).result(PATIENCE_S).status == "missed"


def test_a_thread_that_keeps_computing_on_its_batch_does_not_spoil_the_last_commit(tmp_path):
    def compute():
        while not is_closed.is_set():
            backward(model, batch)

    with left_behind(tmp_path) as (pool, model, trainer, overtake):
        batch = pool.submit(next, trainer.batches(4)).result(PATIENCE_S)
        overtake()
        is_closed = threading.Event()
        computing = pool.submit(compute)
        try:
            trainer.close()
        finally:
            is_closed.set()
        computing.result(PATIENCE_S)


def test_a_step_raises_if_the_close_that_its_hook_asked_for_fails(tmp_path):
    def stall_and_close(*_):
        os.kill(keeper, signal.SIGSTOP)
        trainer.close()

    with launch(tmp_path, leave_timeout_s=1.0) as run:
        (model, optimizer, trainer), keeper = Site(run).join(), until(lambda: run.pid("keeper-0"))
        train(model, trainer, 2)
        optimizer.register_step_post_hook(stall_and_close)
        try:
            with pytest.raises(headrace.HeadraceError, match="without a commit of version 3"):
                train(model, trainer, 1)
        finally:
            os.kill(keeper, signal.SIGCONT)


def test_leaving_a_local_run_commits_what_this_threads_trainer_holds(tmp_path):
    with launch(tmp_path) as run:
        model, _, trainer = Site(run).join()
        train(model, trainer, 3)
    assert trainer.committed == headrace.status(tmp_path)["committed"] == 3


def stop_from_outside(directory):
    """`headrace.stop` would first close the trainers of its own thread."""
    subprocess.run([*HEADRACE, "stop", directory, "--patience-s", "0"], check=True, timeout=PATIENCE_S)


def test_close_raises_for_undone_training_though_a_step_has_heard_the_dismissal(tmp_path):
    with launch(tmp_path) as run:
        model, _, trainer = Site(run).join()
        train(model, trainer, 3)
        loss = backward(model, next(trainer.batches(4)))
        stop_from_outside(tmp_path)
        assert not trainer.step(loss).applied
        assert trainer._driver.dismissed
        with pytest.raises(headrace.HeadraceError, match=r"version 3, .* since version 0 is lost"):
            trainer.close()


def test_a_loop_does_not_load_a_later_commit_over_training_that_was_undone(tmp_path):
    with launch(tmp_path, wait_for_trainer_s=1.0) as run, ThreadPoolExecutor(1) as pool:
        model, _, first = (site := Site(run)).join()
        train(model, first, 3)
        trained, (other, _, second) = model.weight.clone(), site.join()
        pool.submit(train, other, second, 2).result(PATIENCE_S)
        pool.submit(second.close).result(PATIENCE_S)
        stop_from_outside(tmp_path)
        assert site.committed > first.version == 3
        with pytest.raises(headrace.HeadraceError, match="went back to version 0, and this one has 3"):
            next(first.batches(4), None)
        assert torch.equal(model.weight, trained)
        with pytest.raises(headrace.HeadraceError, match="since version 0 is lost"):
            first.close()


def test_close_passes_over_updates_that_it_had_yet_to_read_and_that_were_undone(tmp_path):
    with launch(tmp_path) as run, ThreadPoolExecutor(1) as pool:
        (model, _, busy), (second, _, saver) = (site := Site(run)).join(), site.join()
        train(model, busy, 3)
        joining = pool.submit(train, second, saver, 1)
        while not joining.done():
            train(model, busy, 1)
        pool.submit(train, second, saver, 2).result(PATIENCE_S)
        pool.submit(saver.close).result(PATIENCE_S)
        third, _, undone = site.join()
        pool.submit(train, third, undone, 2).result(PATIENCE_S)
        stop_from_outside(tmp_path)
        assert busy.version <= site.committed < undone.version
        with pytest.raises(headrace.HeadraceError, match=f"version {undone.version}, .*restored"):
            pool.submit(undone.close).result(PATIENCE_S)
        version, weight = busy.version, model.weight.detach().clone()
        busy.close()
        assert busy.version == version and torch.equal(model.weight, weight)


def test_close_raises_if_the_last_step_was_outvoted_and_no_reload_can_come(tmp_path):
    def take_part(model, trainer):
        for batch in trainer.batches(4):
            if not is_done(trainer) and trainer.step(backward(model, batch)).applied:
                joined.add(trainer.id)
            if len(joined) == 3 and not last:
                last.append(trainer.version + 20)
            if is_done(trainer):
                return

    def is_done(trainer):
        return last and trainer.version >= last[0]

    def go_wrong(*_):
        if last and faulty.version + 1 >= last[0]:
            model.bias.data += 1000

    joined, last = set(), []
    with launch(tmp_path, grace_ms=2000.0) as run, ThreadPoolExecutor(3) as pool:
        everyone = [(site := Site(run)).join(), site.join(), site.join()]
        model, optimizer, faulty = everyone[0]
        optimizer.register_step_post_hook(go_wrong)
        for loop in [pool.submit(take_part, each, trainer) for each, _, trainer in everyone]:
            loop.result(PATIENCE_S)
        for _, _, sound in everyone[1:]:
            sound.close()
        stop_from_outside(tmp_path)
        assert site.committed == faulty.version
        with pytest.raises(headrace.HeadraceError, match="discard this model"):
            faulty.close()


@pytest.mark.parametrize("is_closed", [True, False])
def test_a_step_that_is_dismissed_before_its_update_does_not_return_with_an_older_model(tmp_path, is_closed):
    def lose_the_update(message, payload):
        if not isinstance(message, Update):
            on_message(message, payload)
        elif is_closed:  # a new link's stager knows of no verdict, and so lets it go at a restored version
            trainer.close()
            on_message(Dismiss(), payload)
        else:
            stop_from_outside(tmp_path)

    with launch(tmp_path) as run:
        model, _, trainer = Site(run).join()
        loss = backward(model, next(trainer.batches(4)))
        on_message, trainer._driver.on_message = trainer._driver.on_message, lose_the_update
        if is_closed:
            with pytest.raises(headrace.HeadraceError, match="is in version 1, but it was closed before"):
                trainer.step(loss)
            stop_from_outside(tmp_path)
            with pytest.raises(headrace.HeadraceError, match="without a commit of version 1"):
                trainer.close()  # nobody ever applied that version
        else:
            assert trainer.step(loss).version == 1 <= trainer.version
            trainer.close()


@pytest.mark.parametrize("comes_back", [False, True])
def test_with_no_stager_a_trainer_does_not_leave_a_damaged_checkpoint_behind(
    tmp_path, monkeypatch, comes_back
):
    def read_and_let_the_stager_go(*arguments):
        is_sound = is_readable(*arguments)
        if comes_back:
            run.release("stager-0")
        return is_sound

    is_readable = ending.is_readable
    monkeypatch.setattr(ending, "is_readable", read_and_let_the_stager_go)
    with launch(tmp_path, leave_timeout_s=PATIENCE_S if comes_back else 1.0) as run:
        model, _, trainer = (site := Site(run)).join()
        next(trainer.batches(4))
        trainer.skip()
        until(lambda: ending.news_on_disk(run.opened).version == 0)
        run.hold("stager-0")
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        until(lambda: run.pid("stager-0") is None)
        (file,) = (tmp_path / "keeper-0" / "checkpoint").iterdir()
        file.write_bytes(bytes(file.stat().st_size))
        if comes_back:
            trainer.close()
            assert torch.equal(site.saved["weight"], model.weight)
        else:
            with pytest.raises(headrace.HeadraceError, match="good copy of checkpoint 0"):
                trainer.close()


def test_a_ctrl_c_in_an_update_does_not_skip_its_on_version(site):
    model, told = torch.nn.Linear(2, 1), []
    optimizer = torch.optim.SGD(model.parameters(), 1e-4)
    optimizer.register_step_post_hook(lambda *_: trainer.version == 1 and signal.raise_signal(signal.SIGUSR1))
    options = {
        "run": site.run.directory,
        "node": "stager-0",
        "on_version": lambda number, _: told.append(number),
    }
    site.trainers.append(trainer := headrace.Trainer(model, optimizer, **options))
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            train(model, trainer, 9)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert told == [0, 1, 2]
