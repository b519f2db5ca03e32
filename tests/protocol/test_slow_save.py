"""A save takes far longer than `lost_after_s`, and its trainer is silent meanwhile (P4, I18)."""

import pytest

from headrace.core.messages import Message, Present, Save, Saved
from headrace.core.stored.records import Phase
from headrace.protocol.recovery import commits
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


@pytest.mark.parametrize(("patience_s", "is_kept"), [(30.0, True), (0.0, False)])
def test_a_stops_deadline_does_not_undo_the_version_that_is_being_saved(patience_s, is_kept, monkeypatch):
    """Unless the patience is 0, which is the way past a trainer that froze in its save (I20)."""
    handle = TrainingLoop._handle

    def save_slowly(loop, message, payload):
        if isinstance(message, Save):
            loop._link.send(Present(is_saving=True))  # as a Trainer does
            silence = run.hold(Saved, sender=loop._process.name)
            run.site.world.after(SAVE_S, silence.release)
        handle(loop, message, payload)

    with story(homes=(0,), lost_after_s=1.0) as run:
        monkeypatch.setattr(TrainingLoop, "_handle", save_slowly)
        run.site.truth.undo_from = run.now
        run.stop(patience_s=patience_s, deadline_s=0.0)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 3 * SAVE_S)
        assert run.restores == ([] if is_kept else [0])


def test_a_trainer_that_freezes_in_its_save_holds_up_no_commit_that_another_can_give(monkeypatch):
    handle, frozen = TrainingLoop._handle, []

    def freeze_once(loop, message, payload):
        if isinstance(message, Save) and not frozen:
            frozen.append(run.hold(Message, sender=loop._process.name))
        handle(loop, message, payload)

    with story(checkpoint_every_s=3.0, lost_after_s=1.0) as run:
        monkeypatch.setattr(TrainingLoop, "_handle", freeze_once)
        monkeypatch.setattr(commits, "transfer_time_s", lambda nbytes: 600.0 * bool(nbytes))  # a large model
        run.until("a save is asked for", lambda: frozen, 10.0)
        committed = run.committed
        run.until("a later version is committed", lambda: run.committed > committed, 10.0)
