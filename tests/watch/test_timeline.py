"""Recording is bounded, and timelines from machines with different clocks are aligned."""

import msgspec
import pytest

from headrace.core.messages import Trace
from headrace.core.monitoring.trace import MOST_EVENTS, Recorder, Timeline
from headrace.watch.timeline import align


def test_nothing_is_recorded_unless_asked_and_no_more_than_the_bound():
    recorder = Recorder()
    recorder.mark("unasked")
    assert msgspec.msgpack.decode(recorder.finish(), type=Timeline) == Timeline()
    recorder.start()
    for _ in range(MOST_EVENTS + 7):
        recorder.mark("asked")
    timeline = msgspec.msgpack.decode(recorder.finish(), type=Timeline)
    assert (len(timeline.events), timeline.left_out) == (MOST_EVENTS, 7)


def test_a_far_clock_is_aligned_within_the_stated_error():
    now = 10.0
    leader, stager, trainer = Recorder(lambda: now), Recorder(lambda: now + 500), Recorder(lambda: now + 500)
    for recorder in (leader, stager, trainer):
        recorder.start()
    for number, (down_s, up_s) in enumerate([(0.050, 0.003), (0.001, 0.080)]):
        leader.note_assignment(number)
        now += down_s
        stager.note_assignment(number)
        stager.note_status(7, number)
        now += up_s
        leader.note_status(7, number)
    trainer.mark("Gradient")
    recording = align(
        [
            Trace(1, "leader", "leader", 0, leader.finish(), others=3),
            Trace(1, "trainer", "t", 7, trainer.finish()),
            Trace(1, "stager", "s", 7, stager.finish()),
        ]
    )
    assert (recording.missing, recording.one_clock) == (1, False)
    assert recording.clock_error_s == pytest.approx(0.002)
    assert recording.processes[1].events[0].start == pytest.approx(now, abs=recording.clock_error_s)
