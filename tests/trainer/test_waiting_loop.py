"""A loop that waits answers a Save once its share is copied, though no other message comes.

The simulator's loops do so too, and take it on trust that the real one does.
"""

from collections import deque
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from headrace.core.messages import BatchRef, Dismiss, Keep, Save, Saved, StartBy, WantBatch
from headrace.core.transfer.chunks import WHOLE
from headrace.trainer.loop.access import Access
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.loop.link import StagerLink
from headrace.trainer.loop.outstanding import Outstanding
from headrace.trainer.loop.parts import Parts
from headrace.trainer.loop.supply import BatchSupply
from headrace.trainer.loop.tracing import Tracer
from headrace.trainer.team.alone import Team

VERSION, STATE, POLLS_TO_SAVE = 3, 7, 5


class SilentStager:
    """Stands in for the link. After the messages that it was given, it says nothing until it hears Saved."""

    def __init__(self):
        self.to_say, self.silences, self.answered = deque(), 0, False

    def send(self, message, *payload):
        if isinstance(message, Saved):
            self.answered = True
            self.to_say.append(Dismiss(""))

    def receive(self, timeout_s):
        if self.to_say:
            return self.to_say.popleft(), b""
        self.silences += 1
        assert timeout_s is not None and timeout_s <= 0.05, "the loop sleeps on with a save unanswered"
        assert self.silences < 10 * POLLS_TO_SAVE, "the loop never looks at its save"
        return None


@pytest.mark.parametrize("holds_a_batch", [False, True])
@pytest.mark.parametrize("waits_for", ["a batch", "an update"])
def test_a_save_is_answered_while_the_loop_waits(waits_for, holds_a_batch):
    stager = SilentStager()
    replica = Mock(digest=lambda: STATE, is_mid_gradient=lambda: False)
    replica.check_digest = replica.check_before_step = replica.digest
    replica.update_under_way = None
    replica.begin_save.return_value.done = lambda: stager.silences >= POLLS_TO_SAVE
    driver = ReplicaDriver(1, "trainer", replica, lambda: 0.0, lambda ref, memory: object(), None)
    driver.connected(stager.send, np.zeros(64, np.uint8), False)
    driver.on_message(Keep(VERSION, STATE), b"")
    driver.want(1)
    outstanding, tracer = Outstanding(replica, driver, None), Tracer(lambda: VERSION)
    parts = Parts(MagicMock(), "node", replica, driver, None, Access(), outstanding, Mock(), tracer, Team())
    link = StagerLink(parts)  # with no run behind it
    link._connection = stager
    supply = BatchSupply(parts, link, Mock())
    if holds_a_batch:
        driver.on_message(BatchRef(1, [], {}), b"")
        outstanding.batches.append(driver.begin())
    if waits_for == "an update":
        stager.to_say.append(StartBy(VERSION + 1, 1.0))
    stager.to_say.append(Save(False, WHOLE, 0, 64))

    if waits_for == "an update" and holds_a_batch:
        supply.resume()
    else:
        assert supply._next_batch(WantBatch(1)) is None
    assert stager.answered and stager.silences >= POLLS_TO_SAVE
