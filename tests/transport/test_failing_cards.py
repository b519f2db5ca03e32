"""Two nodes with two capped cards each, in namespaces of the test's own. One card fails, and returns."""

import ctypes
import subprocess
import sys
from collections import deque
from pathlib import Path

import pytest

from benchmarks.harness import nodes
from benchmarks.teams.two_cards import CARDS, FAULTS, TwoCards
from check.cluster.site import PRIVATE, sh
from headrace.core.host import Receiver
from headrace.transport import sockets
from headrace.transport.cards import addresses_of
from headrace.transport.host import RealHost
from tests.transport.rig import RUN, cargo, noise, until

WINDOW = 8
ONLY_CARD_FAULTS = ("large packets at 0", "large packets at 1", "slow at 0", "slow at 1", "usual at 1")


class Answerer(Receiver):
    def on_message(self, link, message, payload):
        if len(payload):
            link.use_threads()
        link.send(message, payload)


class Caller(Receiver):
    """As a role does, it waits on a silent link, and dials again and repeats itself if that goes down."""

    def __init__(self, host, address, nbytes):
        self.host, self.address, self.nbytes = host, address, nbytes
        self.unanswered, self.answers = deque([nbytes] * WINDOW), 0
        self.on_down(None)

    def on_down(self, link):
        self.link = self.host.dial(self.address, self, bulk=bool(self.nbytes))
        if self.nbytes:
            self.link.use_threads()
        for nbytes in self.unanswered:
            self.link.send(*cargo(noise(nbytes)))

    def on_message(self, link, message, payload):
        assert len(payload) == self.unanswered.popleft()
        self.answers += 1
        self.unanswered.append(self.nbytes and self.nbytes + self.answers % 1000)
        link.send(*cargo(noise(self.unanswered[-1])))

    def cards(self):
        return {stripe.card for stripe in self.link.striping.stripes} if self.link.striping else set()


def two_hosts(network: TwoCards, cards: tuple[str, ...]) -> tuple[RealHost, str]:
    """The caller's, and the address of the listener on node 1."""
    hosts, addresses, connect = [], [], sockets.connect

    def enter(node: int) -> None:
        """A socket stays in the namespace in which it was made."""
        with network.network(node).open() as handle:
            assert ctypes.CDLL(None).setns(handle.fileno(), 0) == 0

    def connect_from_the_other_node(endpoint, *rest):
        enter(int(endpoint.target[0] in (network.address(0, 0), network.address(0, 1))))
        return connect(endpoint, *rest)

    sockets.connect = connect_from_the_other_node
    for node in 1, 0:
        enter(node)
        hosts.append(host := RealHost(RUN, hosts[0].loop if hosts else None, addresses_of(cards)))
        addresses.append(host.listen_on_cards(network.address(node, 0), Answerer(), limit=64))
    return host, addresses[0]


def lose_the_only_card(folder: Path, fault: str) -> None:
    """Card 0 is the usual one, and card 1 the only one that is named."""
    network, (what, node) = TwoCards(folder, 2, 400), fault.split(" at ")
    host, address = two_hosts(network, CARDS[1:])
    card, switches = int(what != "usual"), network.enter(-1)
    caller = Caller(host, address, card << 18)
    until(host, lambda: caller.answers > 20 * WINDOW)
    if what == "large packets":  # towards that node, so only the other end is kept waiting
        bucket = f"tc qdisc replace dev port{node}-1 root tbf rate 1gbit burst 1000 limit 100000"
        sh(*switches, *bucket.split())
    else:
        network.strike("silent" if what == "usual" else what, int(node), card)
    until(host, lambda: caller.link.proved and caller.link.card == network.address(1, 1 - card))
    until(host, lambda: host.failed_cards() == [network.address(1, card)])
    answers = caller.answers
    until(host, lambda: caller.answers > answers + 20 * WINDOW)
    sh(*switches, "tc", "qdisc", "replace", "dev", f"port{node}-1", "root", "pfifo")
    network.mend(int(node), card)
    until(host, lambda: not host.failed_cards() and (not card or network.address(1, 1) in caller.cards()))


def lose_a_card(folder: Path, fault: str) -> None:
    """Runs inside the namespaces. The card is the one with the listener's usual address."""
    network = TwoCards(folder, 2, 100)
    host, address = two_hosts(network, CARDS)
    bulk, control = Caller(host, address, 1 << 18), Caller(host, address, 0)

    def carry_on(*cards: int) -> None:
        until(host, lambda: bulk.cards() == {network.address(1, card) for card in cards})
        failed = [network.address(1, card) for card in (0, 1) if card not in cards]
        until(host, lambda: host.failed_cards() == failed)
        before = {caller: caller.answers for caller in (bulk, control)}
        until(host, lambda: all(caller.answers > count + 2 * WINDOW for caller, count in before.items()))

    carry_on(0, 1)
    network.strike(fault, 1, 0)
    carry_on(1)
    network.mend(1, 0)
    carry_on(0, 1)


@pytest.mark.parametrize("fault", [*FAULTS, *ONLY_CARD_FAULTS])
def test_links_leave_a_card_that_fails_and_take_it_up_again_once_it_is_back(tmp_path, fault):
    if refusal := nodes.refusal():
        pytest.skip(refusal)
    argv = [*PRIVATE, sys.executable, "-m", __name__, str(tmp_path), fault]
    done = subprocess.run(argv, capture_output=True, text=True, check=False, cwd=Path(__file__).parents[2])
    assert not done.returncode, done.stderr


if __name__ == "__main__":
    (lose_a_card if sys.argv[2] in FAULTS else lose_the_only_card)(Path(sys.argv[1]), sys.argv[2])
