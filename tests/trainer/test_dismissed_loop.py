"""A trainer that was sent away keeps saying why, whatever became of the first error."""

import signal
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from headrace.core.errors import HeadraceError
from headrace.core.messages import Dismiss, Keep, WantBatch
from headrace.protocol.replica.first_weights import REPLACED, WRONG_MODEL
from headrace.protocol.replica.session import FORGOTTEN_VERDICT, NO_VERDICT
from headrace.trainer.loop import ending
from headrace.trainer.loop.access import Access
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.loop.leaving import Closer
from headrace.trainer.loop.link import StagerLink
from headrace.trainer.loop.outstanding import Outstanding
from headrace.trainer.loop.parts import Parts
from headrace.trainer.loop.supply import BatchSupply
from headrace.trainer.loop.tracing import Tracer
from headrace.trainer.team.alone import Team


@pytest.mark.parametrize("why", [REPLACED, WRONG_MODEL, FORGOTTEN_VERDICT, NO_VERDICT], ids=range(4))
def test_an_interrupt_does_not_turn_a_dismissal_into_a_close(why, monkeypatch):
    def dismiss_amid_a_signal(timeout_s):
        signal.raise_signal(signal.SIGUSR2)  # which is held until the call ends
        return Dismiss(why, None), b""

    monkeypatch.setattr(ending, "final_checkpoint", Mock(side_effect=HeadraceError(ending.MISSED_THE_END)))
    monkeypatch.setattr(ending, "check_saved", Mock())
    replica = Mock(digest=lambda: 7, is_mid_gradient=lambda: False, update_under_way=None)
    driver = ReplicaDriver(1, "trainer", replica, lambda: 0.0, lambda ref, memory: object(), None)
    driver.connected(Mock(), np.zeros(64, np.uint8), False)
    driver.on_message(Keep(3, 7), b"")
    driver.machine.departure.committed = 3
    outstanding, tracer = Outstanding(replica, driver, None), Tracer(lambda: 3)
    parts = Parts(MagicMock(), "node", replica, driver, None, Access(), outstanding, Mock(), tracer, Team())
    link = StagerLink(parts)  # with no run behind it
    link._connection = Mock(receive=dismiss_amid_a_signal)
    closer = Closer(parts, link, MagicMock())
    supply, before = BatchSupply(parts, link, closer), signal.getsignal(signal.SIGUSR2)
    try:
        signal.signal(signal.SIGUSR2, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            supply.take(WantBatch(1))
        with pytest.raises(HeadraceError) as raised:
            supply.take(WantBatch(1))
    finally:
        signal.signal(signal.SIGUSR2, before)
        closer.leave()
    assert str(raised.value) == (ending.MISSED_THE_END if why == NO_VERDICT else why)
