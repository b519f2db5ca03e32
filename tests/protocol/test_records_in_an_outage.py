"""Records wait in memory while no keeper takes them, and only up to a bound."""

from headrace.core import event_buffer
from tests.protocol.script import KEEPERS, story


def test_stagers_stop_taking_samples_once_their_records_fill_the_bound_and_no_fate_is_lost(monkeypatch):
    with story(homes=(0, 1), lost_after_s=60.0, put_samples=96, block_samples=2) as run:
        buffers = [post.program.view.event_buffer for post in run.site.of("stager")]
        for feeder in run.site.of("feeder"):  # so that it goes on sending
            monkeypatch.setattr(feeder.program._event_buffer, "_waiting_bytes", -(1 << 30))
        monkeypatch.setattr(event_buffer, "MAX_BYTES", 8 << 10)
        monkeypatch.setattr(event_buffer, "MOST_OPEN_ROWS", 64, raising=False)
        run.kill(*KEEPERS)
        run.until("both are full", lambda: all(each.full for each in buffers), within_s=20.0)
        run.wait(1.0)
        rows = [(each.open_batch, len(each._rows)) for each in buffers]
        run.wait(5.0)
        assert [(each.open_batch, len(each._rows)) for each in buffers] == rows
        run.start(*KEEPERS)
        run.train(5, within_s=20.0)
        run.close_and_audit()
