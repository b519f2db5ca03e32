"""Replays in a real run, with a loop that fetches ahead: while the stream pauses, and after it has ended."""

from collections import Counter

import pytest

import headrace
from headrace.launch.rundir import create_run
from tests.system.test_outstanding import Site, ahead, backward

SAMPLES = 40


def train(directory, training, on_version):
    """Returns how often each sample was in an applied gradient as fresh, and the replays in all."""
    settings = {"simulation": {"ranks": 1}, "training": training}
    with headrace.LocalRun(directory, settings=settings) as run:
        site = Site(directory, run)
        site.put(SAMPLES)
        model, trainer = site.trainer()
        fresh, replays = Counter(), 0
        for batch in ahead(trainer.batches(8), 1):
            if trainer.step(backward(model, batch), batch).applied:
                samples = batch.kinds["default"]
                fresh.update(id for id, is_fresh in zip(samples.ids, samples.fresh, strict=True) if is_fresh)
                replays += len(batch) - int(samples.fresh.sum())
                on_version(site, trainer.version)
        trainer.close()
        ledger = site.ledger()
    assert list(fresh.values()) == [1] * SAMPLES
    assert ledger.totals()["used"] == headrace.status(directory)["samples"]["used"] == SAMPLES
    return ledger, replays


def test_a_paused_stream_is_filled_in_for_and_its_end_is_seen(tmp_path):
    _, replays = train(
        tmp_path, {"max_replays": 5}, lambda site, version: version == 25 and site.producer.close()
    )
    assert 3 * SAMPLES < replays <= 5 * SAMPLES


def test_a_stop_can_ask_for_more_versions(tmp_path):
    shown = []

    def on_version(site, version):
        if version == 3:
            site.producer.close()
            headrace.stop(tmp_path, wait=False, train_on_versions=100)
        elif version % 20 == 0 and (status := headrace.status(tmp_path)).get("training_on"):
            shown.append(status["version"])

    ledger, replays = train(tmp_path, {"max_replays": 0}, on_version)
    assert replays > 100 * 8 and shown
    assert 100 - 20 <= ledger.committed - shown[0] <= 100


def test_a_run_without_replay_refuses_to_train_on(tmp_path):
    with pytest.raises(headrace.HeadraceError, match="replay_share above 0"):
        create_run(tmp_path, {"training": {"replay_share": 0, "train_on_s": 1}})
    create_run(tmp_path, {"training": {"replay_share": 0}})
    with pytest.raises(headrace.HeadraceError, match="replay_share is 0"):
        headrace.stop(tmp_path, train_on_s=1)
