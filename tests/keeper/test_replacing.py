"""What a keeper that is to replace another does, by what the others say."""

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.messages import KeeperView
from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.keeper import replacing
from headrace.launch.rundir import free_keepers
from headrace.storage.identity import check_not_replaced, is_from_before_a_move, record_identity
from headrace.transport import sockets
from headrace.transport.keeper_addresses import KeeperAddresses, keeper_addresses

OLD = tuple(f"{name}.invalid:7400" for name in "abc")


class Others:
    """Keepers 1 and 2, which hear the news from whoever asks them."""

    def __init__(self):
        self.up, self.leader, self.hears, self.full = {1, 2}, 1, (), set()

    def __call__(self, run):
        addresses = keeper_addresses(run).current
        return [
            KeeperView(n, n == self.leader, 40, self.hears, addresses, n not in self.full) for n in self.up
        ]


@pytest.fixture
def others(monkeypatch):
    monkeypatch.setattr(replacing, "_views", made := Others())
    monkeypatch.setattr(replacing, "PATIENCE_S", -1)
    return made


@pytest.fixture
def run(tmp_path):
    """With the old keeper's directory, as on a shared file system."""
    made = Run(tmp_path, Config(RunSettings(OLD, id=1)), b"the secret of these tests")
    (made.keeper_directory(0) / "etcd").mkdir(parents=True)
    record_identity(made, 0)
    return made


@pytest.fixture
def new():
    with free_keepers(1) as (address,):
        yield address


@pytest.mark.parametrize(
    ("change", "said"),
    [
        ({"up": {0, 1, 2}}, "Keeper 0 is running"),
        ({"hears": (0,)}, "Keeper 0 is running"),
        ({"up": {1}}, "only while most keepers run"),
        ({"leader": None}, "one is in charge"),
        ({"up": set()}, "copy replaced-keepers.json"),
    ],
)
def test_a_refusal_changes_nothing(run, others, new, change, said):
    vars(others).update(change)
    with pytest.raises(HeadraceError, match=said):
        replacing.take_place(run, 0, new)
    assert keeper_addresses(run).current == OLD and (run.keeper_directory(0) / "etcd").exists()


@pytest.mark.parametrize(
    ("address", "said"),
    [
        ("nonsense", "as host:port"),
        ("a b:7400", "as host:port"),
        (OLD[1], "different keepers"),
        ("b.invalid:7401", "3 apart"),
    ],
)
def test_a_bad_address_is_refused_before_anybody_is_told(run, others, address, said):
    with pytest.raises(HeadraceError, match=said):
        replacing.take_place(run, 0, address)
    assert keeper_addresses(run).current == OLD


def test_so_is_one_whose_ports_for_etcd_are_taken(run, others, new):
    host, _, port = new.rpartition(":")
    with sockets.listen(f"{host}:{int(port) + 2}"), pytest.raises(HeadraceError, match="Cannot listen"):
        replacing.take_place(run, 0, new)
    assert keeper_addresses(run).current == OLD


def test_the_old_vote_goes_only_once_a_majority_have_noted_it_and_a_second_try_finishes(run, others, new):
    others.full = {2}
    with pytest.raises(HeadraceError, match="run this command again"):
        replacing.take_place(run, 0, new)
    assert KeeperAddresses(run).current == OLD and (run.keeper_directory(0) / "etcd").exists()
    others.full = set()
    replacing.take_place(run, 0, new)
    assert KeeperAddresses(run).current == (new, *OLD[1:]) and len(keeper_addresses(run).replacements) == 1
    assert not (run.keeper_directory(0) / "etcd").exists()


def test_a_restart_needs_nobody_and_keeps_its_own_vote(run, others, new):
    replacing.take_place(run, 0, new)
    record_identity(run, 0)
    (run.keeper_directory(0) / "etcd").mkdir()
    others.up = set()
    replacing.take_place(run, 0, new)
    check_not_replaced(run, 0)
    assert (run.keeper_directory(0) / "etcd").exists() and not is_from_before_a_move(run, 0)


def test_the_old_directory_serves_no_keeper_and_is_no_witness_for_a_reader(run, others, new):
    replacing.take_place(run, 0, new)
    with pytest.raises(HeadraceError, match=f"replaced by one at {new}"):
        check_not_replaced(run, 0)
    assert is_from_before_a_move(run, 0)


def test_an_address_is_never_used_again(run, others, new):
    with free_keepers(1) as (later,):
        replacing.take_place(run, 0, new)
        replacing.take_place(run, 0, later)
    with pytest.raises(HeadraceError, match="choose another port"):
        replacing.take_place(run, 0, new)
    assert keeper_addresses(run).current[0] == later
