"""What a standby does when callers come to it: it checks that the leader takes calls, and passes theirs on.

A firewall may let old links live and refuse new ones. Heartbeats then say that all is well, while no stager
can join and no `stop` gets through. The standby calls every other keeper, since the fault may be its own.
"""

from collections.abc import Callable

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.messages import Knock, Message, StagerJoin
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.election import SEARCHING_S, Knocked

EVERY_S = 3.0
MOST_PASSED_ON = 4  # at a time


class Knocker(Receiver):
    def __init__(
        self, dial: Callable[[str, Receiver], Link], peers: PeerLinks, on_done: Callable[[Knocked], None]
    ) -> None:
        self._dial, self._peers, self._on_done = dial, peers, on_done
        self._calls: dict[Link, int] = {}  # to which keeper
        self._result, self._due_at = Knocked(0), EVERY_S

    def knock(self) -> None:
        """Does nothing if it has lately, or if the leader is being called too."""
        peers = self._peers
        if self._calls or peers.clock() < self._due_at:
            return
        if not peers.machine.leaders_reach(peers.clock()).is_uncalled:
            return
        self._result, self._due_at = Knocked(peers.pointer.term), peers.clock() + EVERY_S
        for keeper, address in peers.fresh().items():
            link = self._dial(address, self)
            link.send(Knock())
            self._calls[link] = keeper

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._result.answered.add(self._calls[link])
        link.close()
        self.on_down(link)

    def on_down(self, link: Link) -> None:
        keeper = self._calls.pop(link)
        if keeper not in self._result.answered:
            self._result.unanswered.add(keeper)
        if not self._calls:
            self._on_done(self._result)


class JoinForwarder(Receiver):
    """A stager that cannot call the leader may yet be in its relays' reach, once it is a member."""

    def __init__(self, dial: Callable[[str, Receiver], Link], peers: PeerLinks) -> None:
        self._dial, self._peers = dial, peers
        self._askers: dict[Link, Link] = {}  # by our link to the leader

    def pass_on(self, asker: Link, join: StagerJoin) -> bool:
        leader = self._peers.fresh().get(self._peers.pointer.keeper)
        if not leader or join.searched_s <= SEARCHING_S or len(self._askers) >= MOST_PASSED_ON:
            return False
        link = self._dial(leader, self)
        link.send(replace(join, searched_s=0.0))
        self._askers[link], asker.receiver = asker, Receiver()
        return True

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._askers[link].send(message)

    def on_down(self, link: Link) -> None:
        self._askers.pop(link).finish()
