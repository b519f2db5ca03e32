from types import SimpleNamespace

import pytest

from headrace.core.settings.config import Config, TrainingSettings
from headrace.stager.stager import IdleMemory
from headrace.stager.view import TICK_S, View
from headrace.transport.memory import Arena
from tests.transport.test_memory import MIB, filled, resident


@pytest.mark.parametrize(
    ("checkpoint_every_s", "round_s", "kept_s"),
    [(2, 0.1, 10), (30, 0.1, 75), (3600, 0.1, 10), (2, 20, 160)],
    ids=["seconds", "checkpoints", "rare checkpoints", "slow rounds"],
)
def test_memory_outlasts_every_cycle_and_then_goes(checkpoint_every_s, round_s, kept_s):
    now, arena = 0.0, Arena()
    config = Config(training=TrainingSettings(checkpoint_every_s=checkpoint_every_s))
    view = View(SimpleNamespace(now=lambda: now), arena, config, 1, lambda: None)
    view.version = 0
    idle_memory = IdleMemory(view)
    filled(arena, MIB)
    while resident(arena) and now < 2 * kept_s:
        now += TICK_S
        view.version = int(now / round_s)
        idle_memory.tick()
    assert kept_s <= now <= 1.5 * kept_s
