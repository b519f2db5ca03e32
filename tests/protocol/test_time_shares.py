"""The verdict on a whole run goes by how its trainers spent the time in which the stream was open."""

from headrace.core.messages import Answer
from headrace.core.stored.records import Phase, TrainOn
from headrace.keeper.metrics import MetricsCollector
from tests.protocol.script import story


def test_training_on_after_a_stop_does_not_count_as_waiting_for_fresh_samples(monkeypatch):
    counted, sum_up = [], MetricsCollector._sum_up

    def noting(collector, history, *more):
        sum_up(collector, history, *more)
        counted.append(history.current.overall.seconds)

    monkeypatch.setattr(MetricsCollector, "_sum_up", noting)
    with story() as run:
        run.wait(3)
        run.stop(train_on=TrainOn(60.0, 0))
        run.until("the stream ends", lambda: run.pointer.phase is Phase.DRAINING)
        run.wait(1)
        before = counted[-1]
        run.wait(4)
        assert run.seen(Answer)[-1].message.status["training_on"] and counted[-1] == before > 0
