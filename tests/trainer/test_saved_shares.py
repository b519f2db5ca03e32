"""The share of an era that `SavedSamples` has, when some of its steps are forgotten."""

from types import SimpleNamespace

import pytest

from headrace.core.stored.eras import Era, Use
from headrace.trainer.saved_samples import _shares


def spans(job, steps):
    label = SimpleNamespace(era=0, worth=1.0)
    return [SimpleNamespace(job=job, step=step, lo=0, hi=10, label=label) for step in steps]


@pytest.mark.parametrize(
    ("count", "saved"),
    [
        (1000, spans(1, range(10)) + spans(0, range(10))),  # they were forgotten after the last close
        (500, spans(1, range(5)) + spans(0, range(10))),  # before it
        (1000, spans(0, range(10))),
    ],
)
def test_sound_samples_stand_for_the_sound_half_whenever_the_rest_were_forgotten(count, saved):
    sound = [each for each in saved if each.step < 5]
    (share,) = _shares((Era(samples=(count, 0)),), Use.REPLAY, saved, sound).values()
    assert 10 * len(sound) / share == pytest.approx(500)
