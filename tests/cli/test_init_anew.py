"""A new run from an old one's run.toml and secret turns the old one's processes away, but not its ranks."""

import shutil
import subprocess
from contextlib import ExitStack, closing

import pytest

import headrace
from headrace.core.messages.keepers import Replacement
from headrace.core.settings.run import Run
from headrace.launch.move import found_anew
from headrace.launch.rundir import create_run, free_keepers
from headrace.storage.etcd import roll_call
from headrace.storage.etcd.recovery import StartupState
from headrace.storage.etcd.roll_call import RollCall
from headrace.storage.sample_files import Folder
from headrace.transport.blocking import Connection
from headrace.transport.handshake import Refused
from headrace.transport.keeper_addresses import KeeperAddresses
from tests.system.rig import HEADRACE, PATIENCE_S, until


def init_anew(directory):
    return subprocess.run([*HEADRACE, "init", directory, "--anew"], capture_output=True, text=True)


def test_a_leftover_of_a_run_that_never_closed_gets_no_word_in(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    new.mkdir(0o700)
    assert "Cannot read" in init_anew(new).stderr
    with headrace.LocalRun(old, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        for name in "run.toml", "secret":
            shutil.copy(old / name, new)
        assert "in use, by keepers that are running" in init_anew(new).stderr
    assert "A run has begun" in init_anew(old).stderr
    assert init_anew(new).returncode == 0
    leftover = Run.open(old)
    assert Run.open(new).local_address("feeder") == leftover.local_address("feeder")
    with headrace.LocalRun(new, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("live"))
        with pytest.raises(Refused, match="founding"):
            Connection(leftover, Run.open(new).config.run.keepers[0], PATIENCE_S)


@pytest.fixture
def old_and_new(tmp_path):
    with free_keepers(3) as keepers:
        create_run(tmp_path, {"run": {"keepers": keepers}, "staging": {"carry_over_dir": "../saves"}})
        old = Run.open(tmp_path)
        found_anew(old)
        yield old, Run.open(tmp_path)


def test_a_leftover_keeper_is_not_heard_in_the_new_runs_roll_call(old_and_new):
    old, new = old_and_new
    with ExitStack() as exits:
        for index, run in (1, new), (2, old):
            exits.enter_context(closing(RollCall(run, index, lambda: StartupState(False, None, True), print)))
        heard = set()
        until(lambda: heard.update(each.keeper for each in roll_call._call(new, {1, 2}, 1.0)) or heard)
    assert heard == {1}


def test_each_run_saves_in_a_folder_of_its_own_so_that_no_prune_takes_the_others(old_and_new):
    old, new = (Folder(run).path for run in old_and_new)
    assert old != new and old.parent == new.parent


def test_the_old_runs_replacements_do_not_lead_the_new_one_astray(old_and_new):
    old, new = old_and_new
    (addresses := KeeperAddresses(old)).learn([Replacement(5, 2, old.config.run.keepers[2], "127.0.0.1:9")])
    assert addresses.write_note() and KeeperAddresses(old).current[2] == "127.0.0.1:9"
    assert KeeperAddresses(new).current == new.config.run.keepers
