"""Two nodes with two capped cards each, in namespaces of the test's own. One card fails, and returns."""

import ctypes
import subprocess
import sys
from collections import deque
from pathlib import Path

import pytest

from benchmarks.harness import nodes
from benchmarks.teams.two_cards import CARDS, FAULTS, TwoCards
from check.cluster.site import PRIVATE
from headrace.core.host import Receiver
from headrace.transport.cards import addresses_of
from headrace.transport.host import RealHost
from tests.transport.rig import RUN, cargo, noise, until

WINDOW = 8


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


def lose_a_card(folder: Path, fault: str) -> None:
    """Runs inside the namespaces. The card is the one with the listener's usual address."""
    network, hosts = TwoCards(folder, 2, 100), []
    for node in 1, 0:  # a socket stays in the namespace in which it was made
        with network.network(node).open() as handle:
            assert ctypes.CDLL(None).setns(handle.fileno(), 0) == 0
        hosts.append(host := RealHost(RUN, hosts[0].loop if hosts else None, addresses_of(CARDS)))
        if node == 1:
            address = host.listen_on_cards(network.address(1, 0), Answerer(), limit=64)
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


@pytest.mark.parametrize("fault", FAULTS)
def test_links_leave_a_card_that_fails_and_take_it_up_again_once_it_is_back(tmp_path, fault):
    if refusal := nodes.refusal():
        pytest.skip(refusal)
    argv = [*PRIVATE, sys.executable, "-m", __name__, str(tmp_path), fault]
    done = subprocess.run(argv, capture_output=True, text=True, check=False, cwd=Path(__file__).parents[2])
    assert not done.returncode, done.stderr


if __name__ == "__main__":
    lose_a_card(Path(sys.argv[1]), sys.argv[2])
