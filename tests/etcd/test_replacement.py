"""etcd's part in replacing a keeper, and in refusing one that nobody has announced."""

import shutil

import pytest

from headrace.core.errors import HeadraceError
from headrace.core.messages.keepers import Replacement
from headrace.launch.move import move_keepers
from headrace.storage.etcd.client import AdminClient, NoAnswer
from headrace.storage.etcd.process import EtcdSupervisor
from headrace.storage.etcd.settings import client_addresses, peer_address
from headrace.transport.keeper_addresses import keeper_addresses, located, with_keepers
from tests.etcd.conftest import make_run
from tests.etcd.test_move import restarted, stopped


def lose(trio, index):
    """Returns an address for its successor."""
    trio.kill(index)
    shutil.rmtree(trio.run.keeper_directory(index))
    trio.put(b"without it")
    return make_run(trio.run.directory, 1).config.run.keepers[0]


def by_a_survivor(trio, action):
    """What `action` returns. It must allow for an unanswered call of its own having taken effect."""
    results = []

    def attempt():
        try:
            (peer := AdminClient(client_addresses(trio.run)[0], trio.context, 2)).commit_nothing()
            results.append(action(peer))
        except NoAnswer:
            return False
        return True

    trio.until(attempt)
    return results[0]


def members(trio):
    return {member.peer_url: member for member in by_a_survivor(trio, AdminClient.members)}


def test_a_successor_stays_a_learner_until_it_may_vote_and_then_the_run_survives_another_loss(trio):
    old, new = trio.run.config.run.keepers[2], lose(trio, 2)
    keeper_addresses(trio.run).learn([Replacement(1, 2, old, new)])
    trio.gateway.follow_replacements()
    successor = trio.members[2] = EtcdSupervisor(trio.run, 2)
    asked = []

    class Unwilling:
        def __bool__(self):
            return bool(asked.append(True))

    successor.may_vote = Unwilling()
    successor.start()
    trio.until(lambda: len(asked) > 5)
    assert members(trio)[peer_address(new).url].is_learner and not successor.votes
    assert peer_address(old).url not in members(trio)
    successor.may_vote = True
    trio.until(lambda: successor.votes)
    trio.run = located(trio.run)
    trio.voters()
    trio.kill(0)
    trio.put(b"by the successor's vote")


def test_a_keeper_under_an_edited_list_is_refused_and_leaves_nothing_in_etcd(trio):
    new, before = lose(trio, 2), members(trio)
    stranger = trio.members[2] = EtcdSupervisor(
        with_keepers(trio.run, (*trio.run.config.run.keepers[:2], new)), 2
    )
    stranger.start()
    trio.until(lambda: stranger.refusal)
    assert f"--index 2 --replace-at {new}`" in stranger.refusal
    assert members(trio) == before


@pytest.mark.parametrize("is_wanted", [True, False], ids=["at_the_new_address", "at_an_unknown_one"])
def test_a_move_removes_a_stray_learner(trio, new_cluster, monkeypatch, is_wanted):
    new = lose(trio, 2)
    stray = peer_address(new if is_wanted else make_run(trio.run.directory, 1).config.run.keepers[0]).url
    by_a_survivor(trio, lambda peer: len(peer.members()) > 3 or peer.add_learner(stray))
    trio.put(b"last")
    run, listed = stopped(trio), AdminClient.members
    # etcd lists them by their random ids, and this order is the one that failed.
    monkeypatch.setattr(AdminClient, "members", lambda peer: sorted(listed(peer), key=lambda m: m.is_learner))
    move_keepers(run, [*run.config.run.keepers[:2], new])
    after = restarted(run, new_cluster)
    assert after.pointer() == b"last" and len(after.voters()) == 3


def test_a_move_knows_a_successors_address_and_refuses_the_one_that_it_replaced(trio, new_cluster):
    old, new = trio.run.config.run.keepers[2], lose(trio, 2)
    keeper_addresses(trio.run).learn([Replacement(1, 2, old, new)])
    trio.start(2)
    trio.until(lambda: trio.members[2].votes)
    trio.put(b"last")
    run = stopped(trio)
    with pytest.raises(HeadraceError, match=f"{old} is not used again: give {new}"):
        move_keepers(run, run.config.run.keepers)
    assert restarted(run, new_cluster).pointer() == b"last"
