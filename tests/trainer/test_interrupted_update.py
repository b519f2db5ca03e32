"""An update that an exception cuts short leaves the replica changed, but that is not the loop's doing."""

from unittest.mock import Mock

import numpy as np
import pytest

from headrace.core.errors import HeadraceError
from headrace.core.layout import ModelSpec
from headrace.core.messages import Load, Save, Saved, Update
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import WHOLE
from headrace.trainer.loop.driver import ReplicaDriver
from tests.simulator.model import model_spec

GOOD, SPOILED = 1, 2


class Replica:
    hears_means, exposes_mean, state, state_bytes = False, True, 0, 0
    spec: ModelSpec = model_spec(4, "float32")

    def digest(self):
        return self.state

    check_digest = check_before_step = digest

    def load(self, data):
        self.state = GOOD

    def refuse_scripts_change(self):
        raise HeadraceError("changed outside step")

    def keep_copy(self):
        self.copy = self.state

    def drop_copy(self):
        self.copy = None

    def put_back(self):
        self.state = self.copy

    def begin_save(self, share, room):
        assert self.state == GOOD, "a spoiled replica was saved"
        return Mock(nbytes=8, wait=lambda: 1)

    def apply(self, *update):
        self.state = SPOILED
        raise KeyboardInterrupt


def spoil_again_and_again(by_the_loop):
    replica, sent = Replica(), []
    driver = ReplicaDriver(1, "trainer", replica, lambda: 0.0, None, None, None, lambda: None)
    for version in range(10):
        driver.connected(lambda message, *_: sent.append(message), np.zeros(4096, np.uint8), False)
        driver.on_message(Load(version, GOOD, 0, 0), b"")
        if by_the_loop:
            replica.state = SPOILED
        else:
            with pytest.raises(KeyboardInterrupt):
                driver.on_message(Update(Decision(version + 1, GOOD), 0, version + 1, 0), b"")
        driver.disconnected()
        driver.connected(lambda message, *_: sent.append(message), np.zeros(4096, np.uint8), False)
        driver.on_message(Save(False, WHOLE, 0, 4096), b"")
        assert sent[-1] == Saved(version, GOOD, 8, 1)  # from its copy


def test_a_trainer_is_not_turned_away_for_updates_that_were_interrupted():
    spoil_again_and_again(by_the_loop=False)
    with pytest.raises(HeadraceError, match="changed outside step"):
        spoil_again_and_again(by_the_loop=True)
