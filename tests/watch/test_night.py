"""What the views say of weights that have overflowed, and of trainers that share a GPU or a core."""

from pathlib import Path

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Commit, Decision, FileRef, TrainerEvent, Version
from headrace.trainer.workplace import as_ranges
from headrace.watch import diverging
from headrace.watch.sharing import shared


def commit(version):
    return Commit(FileRef("checkpoint", version, 1, 64), 1, 0.0, 0)


def overflowed_after(version):
    history, events = MetricsHistory(), EventBuffer(1)
    events.write(TrainerEvent(1, "trainer-0", "overflowed", -1))
    for entry in commit(version), *events.batches_to_send(0.0):
        history.enter(entry)
    return history


def test_an_overflow_is_told_until_a_whole_interval_has_been_committed():
    history = overflowed_after(7)
    history.enter(commit(20))
    told = diverging.overflow_finding(diverging.overflow_figures(history, None, Path("run")))
    assert "checkpoint, which was version 7" in told.evidence and "headrace retrain run --from" in told.advice
    history.enter(commit(90))
    assert diverging.overflow_figures(history, None, Path("run")) is None


def test_or_until_a_retrain():
    history = overflowed_after(7)
    history.enter(Version(Decision(20, restores=20, continues=7), [], 0.0))
    assert diverging.overflow_figures(history, None, Path("run")) is None


def cell(name, node, devices, cores, state="training"):
    return {"name": name, "node": node, "devices": devices, "cores": cores, "state": state}


def test_a_gpu_is_known_by_its_uuid_and_only_a_single_core_counts_as_shared():
    assert as_ranges({8, 0, 1, 2, 10, 11}) == "0-2,8,10-11"
    grid = [
        [cell("a", "n1", ["cuda:0/aa"], ["0-7"]), cell("b", "n1", ["cuda:0/bb"], ["0-7"])],
        [cell("c", "n1", ["cuda:1/bb"], ["0"]), cell("d", "n1", ["cuda:0/aa"], ["0"], "gone")],
        [cell("t", "n2", ["cpu", "cpu"], ["0", "0"])],
    ]
    assert shared(grid) == [
        "b and c share GPU bb",
        "t (process 0) and t (process 1) share core 0 of n2",
    ]
