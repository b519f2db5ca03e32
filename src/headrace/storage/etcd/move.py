"""Tells a stopped etcd cluster that its members will come back at other addresses.

etcd keeps its members' addresses in its own log, and changes them only by a vote, for which the members must
first find each other at the old ones. So they are all run here for a moment, behind a redirecting_proxy, and
the change is an ordinary entry. No file is edited and no member is forced to lead, so whatever was committed
stays so, and a move that is cut short can simply be made again. It must be: a member that met its new address
at the old one would take it for a stranger's, and ask for a second membership.
"""

import contextlib
import select
import shutil
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.storage.etcd.client import AdminClient, NoAnswer
from headrace.storage.etcd.process import (
    MAX_TIMEOUT_S,
    POLL_S,
    WAIT_FOR_BARE_MAJORITY_S,
    EtcdProcess,
    Relocation,
    find_etcd,
)
from headrace.storage.etcd.recovery import starters, startup_state_on_disk
from headrace.storage.etcd.settings import (
    Address,
    client_addresses,
    data_directory,
    peer_addresses,
    write_credentials,
)

PATIENCE_S = 60.0
LAGGARD_S = 3.0


def moving_mark(run: Run, index: int) -> Path:
    """It is there while etcd and run.toml may disagree."""
    return run.keeper_directory(index) / "moving"


def check_not_moved(run: Run, index: int) -> None:
    """For a keeper that has just taken its lock."""
    if moving_mark(run, index).exists():
        raise HeadraceError("A move of this run's keepers was cut short: run `headrace move` again.")
    if Run.open(run.directory).config.run.keepers != run.config.run.keepers:
        raise HeadraceError("The keepers have just moved: start this one at its new address.")


def check_can_move(run: Run) -> None:
    """For a run that has begun, before anything is changed."""
    count = len(run.config.run.keepers)
    if not starters({index: startup_state_on_disk(run, index) for index in range(count)}, count):
        raise HeadraceError(
            f"Most keepers' directories are not in {run.directory}, or have lost etcd's data: "
            "gather them all there, or start a new run."
        )


def move_members(here: Run, known: Mapping[Address, int], wanted: Sequence[Address]) -> None:
    """The caller holds every keeper's lock.

    `here` lists free addresses on this machine as its keepers. `known` has each peer address that a member
    ever had, or is to have, with that member's index.
    """
    states = {index: startup_state_on_disk(here, index) for index in range(len(wanted))}
    if not any(state.has_history for state in states.values()):
        for index in states:  # nobody ever led, so nothing is recorded but the old addresses
            shutil.rmtree(data_directory(here, index), ignore_errors=True)
        return
    binary, local = find_etcd(), peer_addresses(here)
    context = write_credentials(here, 0).client_context()
    peers = [AdminClient(address, context, MAX_TIMEOUT_S) for address in client_addresses(here)]
    with contextlib.ExitStack() as exits:
        proxy = exits.enter_context(
            redirecting_proxy({address: local[index] for address, index in known.items()})
        )

        children: dict[int, EtcdProcess] = {}

        def start(indices: set[int]) -> None:
            for index in indices - children.keys():
                # Nobody calls a lone member, so it needs none of its former ports.
                aliases = [address for address, owner in known.items() if owner == index and len(wanted) > 1]
                children[index] = EtcdProcess(binary, here, index, None, Relocation(aliases, proxy))
                exits.callback(children[index].kill)

        def running() -> list[AdminClient]:
            for index, child in children.items():
                alive = child.process.poll() is None
                if not (alive or moved) and (why := child.hindrance()):
                    raise HeadraceError(f"etcd ended with {why}: see {child.log_path}, and try again.")
                states[index] = replace(states[index], running=alive, rejected=not alive)
            return [peers[index] for index in children if states[index].running]

        readdress = partial(_readdress, known=known, wanted=wanted)
        # As at any start without a quorum: the longest logs elect a leader before the others may vote.
        began, moved = time.monotonic(), False
        while not moved and (waited_s := time.monotonic() - began) < PATIENCE_S:
            start(starters(states, len(wanted), bare=waited_s < WAIT_FOR_BARE_MAJORITY_S))
            moved = _by_any(running(), readdress, POLL_S)
        start({index for index, state in states.items() if state.log and moved})
        # A member acts on what it knows to be committed, and notes that on its disk with its next entry.
        told = sum(_by_any([peer], _commit_twice, LAGGARD_S) for peer in running() if moved)
    if not moved or told <= len(wanted) // 2:
        raise HeadraceError(
            f"etcd did not take the new addresses: see {here.directory}/keeper-N/etcd.log, and try again."
        )


def _readdress(peer: AdminClient, known: Mapping[Address, int], wanted: Sequence[Address]) -> None:
    peer.commit_nothing()
    owners = {address.url: index for address, index in known.items()}
    # Learners go first, as one may have the address that a voter is to get. Their keepers join again.
    for member in sorted(peer.members(), key=lambda member: not member.is_learner):
        if member.is_learner:  # an update would list it as a voter
            peer.remove(member)
        elif member.peer_url not in owners:
            raise HeadraceError(
                f"etcd has a member at {member.peer_url}: put the run's former keepers back in run.toml."
            )
        else:
            peer.readdress(member, wanted[owners[member.peer_url]].url)


def _commit_twice(peer: AdminClient) -> None:
    peer.commit_nothing()
    peer.commit_nothing()


def _by_any(peers: Sequence[AdminClient], action: Callable[[AdminClient], None], patience_s: float) -> bool:
    give_up_at = time.monotonic() + patience_s
    while time.monotonic() < give_up_at:
        for peer in peers:
            with contextlib.suppress(NoAnswer):
                action(peer)
                return True
        time.sleep(POLL_S)
    return False


# etcd calls its peers through whatever HTTPS_PROXY names. This proxy lets members on this machine reach each
# other by the addresses that they remember from elsewhere. It passes their TLS through unread.

LONGEST_REQUEST_BYTES = 4096
SILENCE_S = 30.0


@contextlib.contextmanager
def redirecting_proxy(routes: Mapping[Address, Address]) -> Iterator[str]:
    """Yields the proxy's URL. A call to each key of `routes` goes to its value instead."""
    by_name = {called.url.removeprefix("https://").encode(): actual for called, actual in routes.items()}

    class Tunnel(socketserver.StreamRequestHandler):
        timeout = SILENCE_S

        def handle(self) -> None:
            with contextlib.suppress(OSError, LookupError):
                actual = by_name[self.rfile.readline(LONGEST_REQUEST_BYTES).split()[1]]
                while self.rfile.readline(LONGEST_REQUEST_BYTES).strip():
                    pass
                with socket.create_connection(actual, SILENCE_S) as member:
                    self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                    _splice(self.connection, member)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Tunnel) as server:
        server.daemon_threads = True
        threading.Thread(
            target=server.serve_forever, args=(0.05,), name="etcd-redirecting_proxy", daemon=True
        ).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def _splice(one: socket.socket, other: socket.socket) -> None:
    for end in (one, other):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while ready := select.select([one, other], [], [], SILENCE_S)[0]:
        for source in ready:
            if not (data := source.recv(1 << 16)):
                return
            (other if source is one else one).sendall(data)
