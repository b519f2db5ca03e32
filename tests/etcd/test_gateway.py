import http.client
import os
import signal
import ssl
from dataclasses import replace

import msgspec
import psutil
import pytest

from headrace.core.settings.config import RunSettings
from headrace.storage.etcd.settings import client_addresses, peer_addresses, write_credentials


@pytest.fixture
def single(new_cluster):
    cluster = new_cluster(1)
    cluster.start(0)
    cluster.voters()
    return cluster


@pytest.fixture
def no_deadline(monkeypatch):
    """A call that meets its deadline has no known outcome, and one slow sync of the disk is enough."""
    for name in "MIN_DEADLINE_S", "MAX_DEADLINE_S":
        monkeypatch.setattr(f"headrace.storage.etcd.client.{name}", 3600.0)


@pytest.mark.usefixtures("no_deadline")
def test_a_swap_changes_all_keys_or_none(single):
    swap = single.gateway.swap
    assert single.read() == (0, {})
    first = single.call(swap, 0, {"head": b"a", "x": b"\0\xff", "empty": b""}, [])
    assert single.read() == (first, {"head": b"a", "x": b"\0\xff", "empty": b""})
    assert single.call(swap, 0, {"head": b"stale", "y": b"1"}, ["x"]) == 0
    second = single.call(swap, first, {"head": b"b"}, ["empty", "absent"])
    assert second > first
    assert single.read() == (second, {"head": b"b", "x": b"\0\xff"})
    assert single.read("head") == (second, {"head": b"b"})


@pytest.mark.usefixtures("no_deadline")
def test_one_of_rival_swaps_wins(single):
    results = {}
    for name in (b"a", b"b", b"c"):
        single.gateway.swap(0, {"head": name}, [], lambda result, name=name: results.update({name: result}))
    single.until(lambda: len(results) == 3)
    revision, keys = single.read()
    assert results.pop(keys["head"]) in (revision, None)
    assert not any(results.values())


@pytest.mark.usefixtures("no_deadline")
def test_large_values_and_many_keys(single, monkeypatch):
    pool, deadlines_s = single.gateway._pool, []
    monkeypatch.setattr(
        pool, "start", lambda call, s, start=pool.start: (deadlines_s.append(s), start(call, s))
    )
    puts = {"head": os.urandom(7 << 20)} | {f"k{i}": os.urandom(100) for i in range(600)}
    single.call(single.gateway.swap, 0, puts, [])
    assert max(deadlines_s) > 3600 + 2  # its size has earned it more time
    single.until(lambda: single.read()[1] == puts)
    single.call(single.gateway.swap, single.read()[0], {"head": b""}, list(puts))
    single.until(lambda: single.read()[1] == {"head": b""})


@pytest.mark.parametrize("victim", ["leader", "own"])
def test_it_goes_on_while_a_member_is_paused(trio, victim):
    paused = trio.leader() if victim == "leader" else 0
    trio.signal(paused, signal.SIGSTOP)
    trio.put(b"second")
    trio.until(lambda: trio.gateway.leader not in (None, paused))
    trio.signal(paused, signal.SIGCONT)
    assert trio.pointer() == b"second"


def test_it_goes_on_without_the_leader(trio):
    trio.kill(trio.leader())
    trio.put(b"second")
    assert trio.pointer() == b"second"


def test_calls_to_a_frozen_member_all_end_and_hold_few_sockets(single):
    single.signal(0, signal.SIGSTOP)
    results = []
    for _ in range(50):
        single.gateway.read("", results.append)
    address = tuple(client_addresses(single.run)[0])
    assert 0 < sum(link.raddr == address for link in psutil.Process().net_connections()) <= 6
    single.until(lambda: len(results) == 50)
    assert results == [None] * 50
    single.signal(0, signal.SIGCONT)
    assert single.read() == (0, {})


@pytest.mark.parametrize("addresses", [client_addresses, peer_addresses])
def test_only_the_runs_secret_opens_a_port(single, addresses, tmp_path):
    def status(credentials):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if credentials:
            context.load_cert_chain(credentials.certificate, credentials.key)
        connection = http.client.HTTPSConnection(*addresses(single.run)[0], context=context, timeout=30)
        connection.request("GET", "/version")
        return connection.getresponse().status

    elsewhere = write_credentials(replace(single.run, directory=tmp_path / "elsewhere"), 0)
    stranger = write_credentials(replace(single.run, directory=tmp_path / "stranger", secret=b"x" * 32), 0)
    config = msgspec.structs.replace(
        single.run.config, run=RunSettings(single.run.config.run.keepers, tls="all")
    )
    stale = write_credentials(replace(single.run, directory=tmp_path / "stale", config=config), 0)
    assert status(elsewhere) == 200
    for credentials in (None, stranger, stale):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            status(credentials)
    assert elsewhere.key.stat().st_mode & 0o777 == 0o600
    assert single.run.keeper_directory(0).stat().st_mode & 0o777 == 0o700
