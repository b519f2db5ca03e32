"""Two stagers dial each other at once, and the link that is being retired has to be broken."""

from types import SimpleNamespace
from unittest.mock import Mock

from headrace.core.messages import Withdrawn
from headrace.stager.training.peers import GradientLinks

ME, PEER = 1, 2


def test_a_peer_that_has_had_our_bye_still_learns_that_its_slices_were_lost():
    """It has forgotten that link, so only the end of the other one makes it send them again."""
    ours, theirs, broken = Mock(), Mock(), list[int]()
    view = SimpleNamespace(me=ME, members={ME, PEER}, dial=lambda *_: ours, uses_threads=False)
    links = GradientLinks(view, Mock(), Mock(), broken.append)
    links.send(PEER, Withdrawn(0, 1), None)
    links.accept(theirs, PEER)
    assert not ours.close.called

    links.fence(theirs)
    assert theirs.close.called and ours.close.called and set(broken) == {PEER}
