"""Strangers never reach etcd, and the doorman that keeps them out lives and dies with it."""

import os
import resource
import select
import signal
import socket
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed448, ed25519
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from headrace.storage.etcd import doorman
from headrace.storage.etcd.process import BARE_PYTHON
from headrace.storage.etcd.settings import client_addresses, peer_addresses
from headrace.transport.owners import is_own_call
from tests.hostile.test_other_user import as_nobody, needs_owners

LONG_RECORD = b"\x16\x03\x01\x3f\xff"  # as TLS begins one


def ports(cluster, index):
    return [client_addresses(cluster.run)[index], peer_addresses(cluster.run)[index]]


def processes(cluster, index):
    etcd = psutil.Process(cluster.members[index].pid)
    (its_doorman,) = etcd.children()
    return etcd, its_doorman


def has_ended(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def hung_up(sock):
    try:
        return not sock.recv(4096, socket.MSG_DONTWAIT)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


@pytest.fixture
def lone(new_cluster):
    cluster = new_cluster(1)
    cluster.start(0)
    cluster.put(b"first")
    return cluster


def strangers_context(tmp_path, *more_keys):
    """Its chain has a certificate for its own key, and one for each of those."""
    name, key = x509.Name.from_rfc4514_string("CN=stranger"), ed25519.Ed25519PrivateKey.generate()
    chain = [
        x509.CertificateBuilder(name, name, each.public_key(), 1, datetime(2000, 1, 1), datetime(2100, 1, 1))
        .sign(key, None)
        .public_bytes(Encoding.PEM)
        for each in (key, *more_keys)
    ]
    private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (pem := tmp_path / "chain.pem").write_bytes(b"".join([*chain, private]))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(pem)
    return context


def test_a_certificate_that_crashes_go_never_gets_to_it(lone, tmp_path):
    """CVE-2024-24783: a chain with a kind of key that Go does not know."""
    context = strangers_context(tmp_path, ed448.Ed448PrivateKey.generate())
    pid = lone.members[0].pid
    for address in ports(lone, 0):
        with context.wrap_socket(socket.create_connection(address)) as sock, suppress(OSError):
            assert not sock.recv(1)
    lone.put(b"second")
    assert lone.members[0].pid == pid
    assert "panic" not in (lone.run.keeper_directory(0) / "etcd.log").read_text()


def test_a_long_chain_is_refused_unread(lone, tmp_path):
    """To read it takes some 60 ms, in which no swap would pass."""
    context = strangers_context(tmp_path, *[ed25519.Ed25519PrivateKey.generate()] * 400)
    its_doorman = processes(lone, 0)[1]
    before_s = sum(its_doorman.cpu_times()[:2])
    for _ in range(100):
        with (
            suppress(OSError),
            context.wrap_socket(socket.create_connection(ports(lone, 0)[1], 30)) as sock,
        ):
            assert not sock.recv(1)
    assert sum(its_doorman.cpu_times()[:2]) - before_s < 1
    lone.put(b"second")


def test_a_caller_cannot_choose_a_dear_key_exchange(new_cluster, monkeypatch):
    """OpenSSL 3 offers ffdhe8192 unless a site forbids it. Python can ask only for a curve."""
    monkeypatch.setenv("OPENSSL_CONF", os.devnull)
    cluster = new_cluster(1)
    cluster.start(0)
    cluster.put(b"first")
    if ssl.OPENSSL_VERSION_INFO >= (3,):
        cluster.context.set_ecdh_curve("secp521r1")
        with socket.create_connection(ports(cluster, 0)[0], 30) as sock, pytest.raises(ssl.SSLError):
            cluster.context.wrap_socket(sock)


def test_a_member_is_heard_ahead_of_a_crowds_handshakes(lone):
    hello = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        lone.context.wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
    greeting, address = hello.read(), ports(lone, 0)[0]
    its_doorman = processes(lone, 0)[1]
    with ExitStack() as stack:
        crowd = [stack.enter_context(socket.create_connection(address, 30)) for _ in range(100)]
        member = stack.enter_context(lone.context.wrap_socket(socket.create_connection(address, 30)))
        member.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
        assert member.recv(4096).startswith(b"HTTP/1.1 200")
        its_doorman.suspend()
        lone.until(lambda: its_doorman.status() == psutil.STATUS_STOPPED)
        order = stack.enter_context(select.epoll())  # it lists them as they became readable
        for sock in (*crowd, member):
            order.register(sock, select.EPOLLIN | select.EPOLLET)
        for sock in crowd:
            sock.sendall(greeting)
        member.shutdown(socket.SHUT_WR)  # which the doorman answers by itself, by hanging up
        its_doorman.resume()
        answered = []
        lone.until(lambda: answered.extend(fd for fd, _ in order.poll(0)) or member.fileno() in answered)
        assert answered.index(member.fileno()) < 10


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")
@needs_owners
def test_a_strangers_flood_pushes_out_only_its_own_calls(tmp_path, monkeypatch):
    monkeypatch.setattr(doorman, "PROOF_S", 1e9)
    with ExitStack() as stack:
        port, lifeline, etcds_end = map(
            stack.enter_context, (doorman._bind("127.0.0.1", 0), *socket.socketpair())
        )
        port.listen()
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        door = doorman.Doorman({port: str(tmp_path)}, context, lifeline.fileno(), is_own_call)
        stack.callback(lambda: [visit.outer.close() for visit in door._unproved])
        stack.enter_context(ThreadPoolExecutor()).submit(door.run)
        stack.callback(etcds_end.close)
        slow_member = stack.enter_context(socket.create_connection(port.getsockname()))
        as_nobody("flood", port.getsockname(), 2 * doorman.MAX_UNPROVED)
        assert not hung_up(slow_member)


def test_a_port_that_is_open_on_every_address_takes_ipv6_too():
    """As etcd's own did. A keeper's name may lead its peers to either kind of address."""
    if not socket.has_dualstack_ipv6():
        pytest.skip("this machine has no IPv6")
    with doorman._bind("0.0.0.0", 0) as port:
        port.listen()
        for host in ("127.0.0.1", "::1"):
            socket.create_connection((host, port.getsockname()[1]), 30).close()


def test_etcd_starts_although_no_usual_temporary_directory_has_room(new_cluster, tmp_path, monkeypatch):
    """As when /tmp is on the disk that has filled up. The other keepers would wait for this one."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("it needs a mount namespace")
    cluster = new_cluster(1)
    (temporary := tmp_path / "full").mkdir()
    steps = [
        *(f"mount --rbind {path} {path} && mount -o remount,bind,ro {path}" for path in ("/tmp", "/var/tmp")),
        f"mount --bind {tmp_path} {tmp_path} && mount -o remount,bind,rw {tmp_path}",
        f'mount -t tmpfs -o nr_inodes=1 none {temporary} && cd {temporary} && exec "$@"',
    ]
    confined = ["/usr/bin/env", "unshare", "--mount", "sh", "-c", " && ".join(steps), "sh"]
    monkeypatch.setenv("TMPDIR", str(temporary))
    monkeypatch.setattr("headrace.storage.etcd.process.BARE_PYTHON", [*confined, *BARE_PYTHON])
    cluster.start(0)
    cluster.put(b"first")


@pytest.mark.parametrize("each", [2, 100])
def test_strangers_that_keep_it_waiting_are_hung_up_on_and_nobody_else_is(trio, each):
    def all_gone():
        for sock in strangers[:2]:
            with suppress(OSError):
                sock.send(b"\1")
        trio.put(b"meanwhile")
        return all(map(hung_up, strangers))

    with ExitStack() as stack:
        member = stack.enter_context(
            trio.context.wrap_socket(socket.create_connection(ports(trio, 0)[0], 30))
        )
        strangers = [stack.enter_context(socket.create_connection(at)) for at in ports(trio, 0) * each]
        for sock in strangers[:2]:
            sock.send(LONG_RECORD)
        trio.until(all_gone)
        member.sendall(b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")
        assert member.recv(4096).startswith(b"HTTP/1.1 200")


def test_a_crowd_larger_than_etcds_limit_holds_up_no_takeover_and_no_return(trio):
    limit, before = 2 * doorman.MAX_UNPROVED, resource.getrlimit(resource.RLIMIT_NOFILE)
    leader = trio.leader()
    others = [index for index in range(3) if index != leader]
    with ExitStack() as crowd:
        crowd.callback(resource.setrlimit, resource.RLIMIT_NOFILE, before)
        resource.setrlimit(resource.RLIMIT_NOFILE, (before[1], before[1]))
        for index in others:
            for process in processes(trio, index):
                process.rlimit(resource.RLIMIT_NOFILE, (limit, limit))
            for address in ports(trio, index) * (limit + 50):
                crowd.enter_context(socket.create_connection(address, 30)).send(LONG_RECORD)
        trio.kill(leader)
        trio.put(b"taken over")
        trio.start(leader)
        assert len(trio.voters()) == 3
        for etcd, its_doorman in (processes(trio, index) for index in others):
            assert etcd.num_fds() < 64 and its_doorman.num_fds() < doorman.MAX_UNPROVED + 64


@pytest.mark.parametrize(
    "fault", ["doorman killed", "etcd killed", "killed while stopped", "sockets removed"]
)
def test_neither_outlives_the_other_and_both_come_back(lone, fault):
    etcd, its_doorman = processes(lone, 0)
    private = Path(its_doorman.cwd())
    assert private.stat().st_mode & 0o777 == 0o700
    if fault == "killed while stopped":
        its_doorman.send_signal(signal.SIGSTOP)
        lone.until(lambda: its_doorman.status() == psutil.STATUS_STOPPED)
    if fault == "sockets removed":
        lone.until(lambda: lone.members[0].votes)  # until then its supervisor calls, and would end it first
        for path in list(private.iterdir()):
            path.unlink()
        lone.context.wrap_socket(socket.create_connection(ports(lone, 0)[0])).close()
    else:
        (its_doorman if fault == "doorman killed" else etcd).kill()
    lone.until(lambda: has_ended(etcd) and has_ended(its_doorman))
    assert lone.pointer() == b"first" and not lone.members[0].error
    assert fault == "doorman killed" or not private.exists()


def test_only_the_directories_of_dead_doormen_are_cleared(lone, tmp_path):
    live = Path(processes(lone, 0)[1].cwd())
    dead, new = tmp_path / f"{doorman.PREFIX}dead", tmp_path / f"{doorman.PREFIX}new"
    dead.mkdir()
    new.mkdir()
    for path in (live, dead):
        os.utime(path, (0, 0))
    for directory in (tmp_path, live.parent):
        doorman._clear_stale(directory)
    assert len(list(live.iterdir())) == 2 and new.exists() and not dead.exists()
