"""A save takes far longer than `lost_after_s`, and its trainer is silent meanwhile (P4)."""

import pytest

from headrace.core.messages import Message, Save
from tests.protocol.script import story
from tests.simulator.training import TrainingLoop

SAVE_S = 6.0


@pytest.mark.parametrize("homes", [(0,), (0, 0), (0, 1)])
def test_commits_keep_coming(homes, monkeypatch):
    handle = TrainingLoop._handle

    def save_slowly(loop, message, payload):
        if isinstance(message, Save):
            silence = run.hold(Message, sender=loop._process.name)
            run.site.world.after(SAVE_S, silence.release)
        handle(loop, message, payload)

    with story(homes=homes, checkpoint_every_s=3.0, lost_after_s=1.0) as run:
        monkeypatch.setattr(TrainingLoop, "_handle", save_slowly)
        for _ in range(2):
            version = run.version
            run.until("a later version is committed", lambda v=version: run.committed > v, 5 * SAVE_S)
        assert run.restores == []
