"""What can go wrong around a follower's program, with a closed run on disk as the source of weights."""

import os
import select
import shutil
import signal
import sys

import pytest

import headrace
from headrace.client.close_detector import last_close
from headrace.client.exits import EXITS_FILE, Exits, try_to_write
from headrace.core.settings.run import JOINED_VARIABLE, Run
from headrace.launch.rundir import create_run, free_keepers
from headrace.storage import snapshot
from tests.stored.test_runs import unpack
from tests.system.rig import until

pytestmark = pytest.mark.long


@pytest.fixture
def address():
    with free_keepers(1) as (address,):
        yield address


@pytest.fixture
def unbegun(tmp_path, address):
    (directory := tmp_path / "unbegun").mkdir()
    create_run(directory, {"run": {"keepers": [address]}})
    return directory


def test_a_forked_child_follows_by_itself_and_takes_nothing_from_its_parent(unbegun):
    with headrace.follow(unbegun) as follower:
        parents = follower._process.pid
        if not (child := os.fork()):
            try:
                follower.poll()
                is_its_own = follower._process.pid != parents
                follower.close()
                os._exit(0 if is_its_own else 1)
            finally:
                os._exit(2)
        assert os.waitpid(child, 0)[1] == 0
        assert (follower.poll(), follower._process.poll(), follower._process.pid) == (None, None, parents)


def test_one_that_fails_never_raises_into_a_simulation_but_a_loop_is_told(unbegun, monkeypatch, caplog):
    with headrace.follow(unbegun) as follower:
        monkeypatch.setattr(sys, "executable", shutil.which("false"))
        follower._process.send_signal(signal.SIGKILL)
        until(lambda: follower.poll() or follower.ended)
        assert follower.poll() is None and "Its process has failed" in caplog.text
        with pytest.raises(headrace.HeadraceError, match="Its process has failed"):
            list(follower)


def test_one_that_finds_its_run_nowhere_gives_up(tmp_path, address, capfd):
    create_run(tmp_path, {"run": {"keepers": [address], "give_up_s": 1}})
    with headrace.follow(tmp_path) as follower, pytest.raises(headrace.HeadraceError, match="has ended"):
        list(follower)
    assert "Gave up after 1 s" in capfd.readouterr().err


@pytest.mark.parametrize("has_weights", [False, True])
def test_another_run_in_the_same_directory_is_followed_only_from_the_start(
    tmp_path, unbegun, address, has_weights
):
    other, _ = unpack("format-5-closed", tmp_path)
    (former,) = Run.open(other).config.run.keepers
    (other / "run.toml").write_text((other / "run.toml").read_text().replace(former, address))
    (link := tmp_path / "link").symlink_to(unbegun)
    with headrace.follow(link) as follower:
        follower.version = 0 if has_weights else -1
        until(lambda: select.select([follower._socket], [], [], 0)[0], "for its process to have begun")
        (new := tmp_path / "new").symlink_to(other)
        new.replace(link)
        if has_weights:
            with pytest.raises(headrace.HeadraceError, match="has another run now"):
                list(follower)
            assert not follower.committed
            with pytest.raises(headrace.HeadraceError, match="has another run now"):
                follower.report({"skill": 1.0})
        else:
            assert [version for version, _ in follower] == [headrace.Ledger.open(other).committed]


def test_one_that_began_before_the_settings_were_edited_takes_them_up(unbegun):
    with headrace.follow(unbegun) as follower:
        first = follower._process
        until(lambda: select.select([follower._socket], [], [], 0)[0], "for its process to have begun")
        settings = (unbegun / "run.toml").read_text()
        (draft := unbegun / "draft").write_text(
            settings.replace("[training]", "[training]\nheld_out_share = 0.3")
        )
        draft.replace(unbegun / "run.toml")
        until(lambda: follower.poll() or follower._process is not first)
        assert not follower.ended and follower._run.config.training.held_out_share == 0.3


def test_weights_that_cannot_be_given_end_it_and_not_the_simulation(unbegun, monkeypatch, caplog):
    def refuse(*_):
        raise headrace.HeadraceError("This run has no average.")

    monkeypatch.setattr("headrace.follower.follower.snapshot.weights_in", refuse)
    with headrace.follow(unbegun, ema=True) as follower:
        monkeypatch.setattr("headrace.follower.follower.contents", lambda file, _: os.close(file))
        follower._unread.append(os.memfd_create("weights"))
        monkeypatch.setattr("headrace.follower.follower.collect", lambda _: None)
        assert follower.poll() is None and follower.ended and "has no average" in caplog.text
        with pytest.raises(headrace.HeadraceError, match="has no average"):
            list(follower)


def test_a_handlers_error_is_not_taken_for_damaged_weights(monkeypatch):
    def alarm(number, frame):
        raise RuntimeError("the alarm")

    data = snapshot.dumps({"model": {}})
    monkeypatch.setattr(snapshot, "unflatten", lambda *_, **__: alarm(14, sys._getframe()))
    with pytest.raises(RuntimeError, match="the alarm"):
        snapshot.views(data, like=None)


def test_a_pause_between_two_jobs_is_not_the_end(tmp_path, address, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))  # so that no Slurm of this machine is asked
    directory, _ = unpack("format-5-closed", tmp_path)
    (former,) = Run.open(directory).config.run.keepers
    (directory / "run.toml").write_text((directory / "run.toml").read_text().replace(former, address))
    pause = Exits(close=last_close(Run.open(directory)), paused=True, job="7", cluster="elsewhere")
    try_to_write(directory / EXITS_FILE, pause)
    monkeypatch.setenv(JOINED_VARIABLE, "")
    with headrace.follow(directory) as in_a_trainer:  # whose job waits for it
        until(lambda: not in_a_trainer.poll() and in_a_trainer.ended)
    monkeypatch.delenv(JOINED_VARIABLE)
    with headrace.follow(directory) as follower:
        until(follower.poll)
        assert follower.poll() is None and not follower.ended
        headrace.stop(directory)
        until(lambda: follower.poll() or follower.ended)
        assert follower.ended
