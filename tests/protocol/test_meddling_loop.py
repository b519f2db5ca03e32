"""The user's loop changes what its hooks have already sent, or the weights themselves (I3, I6, I7, C1)."""

from headrace.core.chunks import WHOLE
from headrace.core.messages import Gradient, Reached, Save, Saved, Withdrawn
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
