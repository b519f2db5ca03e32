"""etcd confirms nothing that it could not read back from its log."""

import os

import pytest

from headrace.core.errors import HeadraceError
from headrace.storage.etcd import client
from headrace.storage.etcd.settings import MOST_REQUEST_BYTES


@pytest.fixture
def lone(new_cluster):
    cluster = new_cluster(1)
    cluster.start(0)
    cluster.put(b"first")
    return cluster


def test_the_largest_swap_is_read_back_after_a_restart(lone):
    lone.put(value := os.urandom(MOST_REQUEST_BYTES - client.KEY_OVERHEAD_BYTES - len("head")))
    lone.kill(0)
    lone.start(0)
    assert lone.pointer() == value


def test_a_larger_one_ends_the_keeper_and_names_its_largest_part(lone):
    puts = {"head": b"second", "books/large": bytes(MOST_REQUEST_BYTES)}
    with pytest.raises(HeadraceError, match="`books/large` is the largest part"):
        lone.gateway.swap(lone.read()[0], puts, [], print)


def test_etcd_itself_refuses_what_it_could_not_read_back(lone, monkeypatch):
    monkeypatch.setattr(client, "_check_size", lambda *_: None)
    assert not lone.call(lone.gateway.swap, lone.read()[0], {"head": bytes(11 << 20)}, [])
    lone.kill(0)
    lone.start(0)
    assert lone.pointer() == b"first"
