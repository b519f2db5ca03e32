"""The user's loop changes what its hooks have already sent, or the weights themselves (I3, I6, I7, C1)."""

import pytest

from headrace.core.messages import Abandon, Dismiss, Gradient, Reached, Save, Saved, Update, Withdrawn
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import WHOLE
from headrace.protocol.effects import Stream
from headrace.protocol.replica import Outcome
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.round.partial_sums import DraftOpened, DraftWritten, PartialSums
from tests.protocol.machines import Trainer
from tests.protocol.rig import STATE
from tests.protocol.script import story


def test_a_gradient_that_is_clipped_after_its_slices_have_left_is_sent_again_under_a_new_id():
    with story(slices=3, layers=3, rewrite_share=0.5) as run:
        run.next(Withdrawn)
        run.train(3)  # each update is solved for the gradients as they stood at the step
        run.close_and_audit()


def test_a_gradient_that_is_begun_after_its_neighbours_slices_have_left_travels_alone():
    node = PartialSums(0)
    node.step(DraftOpened(1, STATE, "slot 1", 0.5, 0, others_expected=False), 0.0)
    (first,) = node.step(DraftWritten(1, 8, [(50, 100)]), 0.01)
    node.step(DraftOpened(2, STATE, "slot 2", 0.5, 0, others_expected=False), 0.02)
    node.step(DraftWritten(2, 8, [(0, 100)]), 0.03)
    (rest,) = node.step(DraftWritten(1, 8, [(0, 50)]), 0.04)
    assert isinstance(rest, Stream) and (rest.partial, rest.slots) == (first.partial, ["slot 1"])


def test_a_gradient_from_weights_that_changed_under_it_is_not_submitted():
    trainer = Trainer()
    assert trainer.begins()
    trainer.state += 100
    trainer.submits()
    assert not any(isinstance(message, Gradient) for message in trainer.sent)
    assert trainer.machine.outcome == Outcome("refused", 1, None)


def test_weights_that_have_changed_are_not_built_on():
    trainer = Trainer(version=1)
    trainer.step(ev.UserCodeRan())
    trainer.state += 100
    trainer.update(2, base_state=STATE)
    assert trainer.sent[-1] == Reached(-1, STATE + 100, answers=False)


def test_nor_are_they_saved():
    trainer = Trainer()
    trainer.step(ev.UserCodeRan())
    trainer.state += 100
    assert trainer.step(Save(False, WHOLE, 0, 1000))[-1] == ev.RaiseError("changed")
    assert trainer.step(Save(False, WHOLE, 0, 1000)) == [Saved(-1, STATE + 100, 0, None)]
    assert trainer.step(Save(False, WHOLE, 0, 1000)) == [Saved(-1, STATE + 100, 0, None)]


def test_the_check_of_a_gradient_does_not_do_for_a_save():
    trainer = Trainer()
    assert trainer.begins()
    trainer.submits()
    trainer.state += 100
    effects = trainer.step(save := Save(False, WHOLE, 0, 1000))
    assert effects[0] == ev.CheckReplica(save) and effects[-1] == ev.RaiseError("changed")


STEPPED = ev.Stepped(1, loss=1.0)
UPDATE = Update(Decision(2, STATE), 0, newest=2)


@pytest.mark.parametrize(("is_finite", "status"), [(True, "missed"), (False, "refused")])
@pytest.mark.parametrize(
    "events",
    [
        [STEPPED, Dismiss()],
        [ev.Stepped(1, loss=float("nan")), Dismiss()],
        [STEPPED, UPDATE],
        [STEPPED, ev.Leaving()],
        [STEPPED, ev.LinkBroke(), ev.Detached()],
        [ev.LinkBroke(), ev.Detached(), STEPPED],
        [ev.LoopSuspended(mid_gradient=True), UPDATE, STEPPED],
    ],
)
def test_a_gradient_that_is_given_up_unwritten_is_missed_only_if_it_is_finite(events, is_finite, status):
    trainer = Trainer()
    trainer.is_finite = is_finite
    assert trainer.begins()
    effects = [effect for event in events for effect in trainer.step(event)]
    assert ev.WriteGradient() not in effects and trainer.machine.outcome == Outcome(status, 1)
    assert {message.why for message in trainer.sent if isinstance(message, Abandon)} <= {"unused"}
    assert trainer.machine.version == 1 + (UPDATE in events)


def test_a_scaled_gradient_that_cannot_count_is_missed_even_if_it_has_overflowed():
    trainer = Trainer()
    trainer.is_finite = False
    trainer.step(ev.Stepped(None, loss=1.0, is_scaled=True))
    assert trainer.machine.outcome == Outcome("missed", 1)


@pytest.mark.parametrize(("version", "has_copy"), [(5, False), (5, True), (64, False)])
def test_a_change_is_refused_at_any_version_with_or_without_a_copy(version, has_copy):
    trainer = Trainer(version - has_copy)
    if has_copy:
        trainer.step(Update(Decision(version, trainer.state), 0, version))
    update = Update(Decision(version + 1, trainer.state), 0, version + 1)
    trainer.step(ev.UserCodeRan())
    trainer.state += 100
    assert trainer.step(update)[-1] == ev.RaiseError("changed")


@pytest.mark.parametrize("behind", [0, 5])
def test_an_update_that_raises_leaves_the_version_before(behind):
    trainer = Trainer(1)
    for version in (2, 3):
        trainer.step(Update(Decision(version, trainer.state), 0, version))
    held = trainer.state
    effects = trainer.machine.step(Update(Decision(4, held), 0, 4 + behind), 0.0)
    assert effects[0] == ev.KeepCopy()
    job = ev.PutCopyBack("interrupted", True, None)
    assert Reached(3, held, answers=False) in trainer.machine.step(ev.CopyPutBack(job, held, ""), 0.0)
