"""A loop waits for its next batch in the middle of a gradient, whose time sizes everybody's batches."""

import pytest

from headrace.core.messages import Gradient
from headrace.protocol.replica import replica_events as ev
from tests.protocol.machines import Trainer


def fetch(trainer: Trainer, after_s: float, wait_s: float, mid_gradient: bool) -> None:
    trainer.now += after_s
    trainer.step(ev.LoopSuspended(mid_gradient))
    trainer.now += wait_s
    assert trainer.begins()


def reported_s(trainer: Trainer, after_s: float) -> float:
    trainer.now += after_s
    trainer.submits()
    return next(message for message in reversed(trainer.sent) if isinstance(message, Gradient)).compute_s


def test_its_gradient_is_timed_with_all_its_parts_and_none_of_its_waits():
    """Seed 3122400. Only the last part counted, so its peers' batches were cut to take no time either."""
    trainer = Trainer()
    assert trainer.begins()
    fetch(trainer, after_s=0.1, wait_s=5.0, mid_gradient=True)
    fetch(trainer, after_s=0.2, wait_s=5.0, mid_gradient=True)
    assert reported_s(trainer, after_s=0.001) == pytest.approx(0.301)


def test_what_it_did_before_it_began_a_gradient_does_not_count():
    trainer = Trainer()
    assert trainer.begins()
    fetch(trainer, after_s=3.0, wait_s=5.0, mid_gradient=False)
    assert reported_s(trainer, after_s=0.3) == pytest.approx(0.3)
