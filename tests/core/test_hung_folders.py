"""One keeper's directory that hangs is passed over."""

import os
import threading

import pytest

from headrace.client.close_detector import latest_pointer
from headrace.core import hung_folders
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run, check_settled
from headrace.launch.rundir import create_run
from headrace.ledger.source import Source
from headrace.stager import service
from headrace.storage.identity import check_directories, check_keeper_count
from headrace.transport.keeper_addresses import REPLACED_FILE, KeeperAddresses
from headrace.transport.keepers import Replies
from tests.system.rig import until


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setattr(hung_folders, "HUNG_AFTER_S", 0.2)
    create_run(tmp_path, {"run": {"keepers": [f"127.0.0.1:{port}" for port in (10, 20, 30)]}})
    return Run.open(tmp_path)


def hang(run, index):
    """A named pipe with no writer holds whoever opens it. Returns the function that mends it."""
    (directory := run.directory / f"disk-{index}").mkdir()
    run.keeper_directory(index).symlink_to(directory)
    pipes = [directory / name for name in ("head.json", "identity.json", "settled.json", REPLACED_FILE)]
    for pipe in pipes:
        os.mkfifo(pipe)

    def mend():
        for pipe in pipes:
            writer = os.open(pipe, os.O_RDWR)
            pipe.unlink()
            os.close(writer)

    return mend


def test_it_is_passed_over_after_one_try_until_it_answers_again(run):
    before, mend = set(threading.enumerate()), hang(run, 0)
    try:
        check_settled(run), check_directories(run), check_keeper_count(run)
        assert KeeperAddresses(run).current == run.config.run.keepers
        assert Source(run, Replies(None, [])).silent and latest_pointer(run) is None
        assert 0 not in run.keepers_in_sight()
        until(lambda: sum(each.name == "headrace-disk" for each in set(threading.enumerate()) - before) == 1)
    finally:
        mend()
    until(lambda: run.keepers_in_sight() == [0, 1, 2])


def test_a_stager_starts_without_a_hung_folder_of_saves_and_ends_if_that_proves_unsafe(run, monkeypatch):
    thawed, exits, served = threading.Event(), [], []

    def check_parents(_):
        thawed.wait()
        raise HeadraceError("Other users may replace it")

    monkeypatch.setattr(service, "HUNG_AFTER_S", 0.0)
    monkeypatch.setattr(service, "check_parents", check_parents)
    monkeypatch.setattr(service, "start_logging", lambda *_: None)
    monkeypatch.setattr(service, "serve", lambda *_: served.append(True))
    monkeypatch.setattr(os, "_exit", exits.append)
    service.run_stager(run, "node", None)
    assert served and not exits
    thawed.set()
    until(lambda: exits == [1])


def test_a_majority_is_waited_for(run):
    mend_first, mend_second, seen = hang(run, 0), hang(run, 1), []
    looking = threading.Thread(target=lambda: seen.extend(run.keepers_in_sight()))
    looking.start()
    looking.join(3 * hung_folders.HUNG_AFTER_S)
    mend_second()
    looking.join()
    mend_first()
    assert seen == [1, 2]
