"""The table of a run's time, from logbooks that are written by hand."""

from types import SimpleNamespace

import pytest

from benchmarks.scaling import phases, table
from benchmarks.scaling.logbook import Line, Logbook, read_logbook
from headrace.core.monitoring.trace import Event

POINTS = {
    "forward": 0.1,
    "step": 0.5,
    "partial sum sealed": 0.5,
    "decision heard": 1.0,
    "update delivered": 1.0,
    "optimizer": 1.1,
    "verdict: applied": 1.0,
}


def machine(index, points):
    """Version 0 is built on from 1 s, and each round takes 1 s."""
    lines = [Line(name, n, n + 1 + at, n + 1 + at, 1, 0.0) for n in range(4) for name, at in points.items()]
    return SimpleNamespace(report=SimpleNamespace(index=index), lines={"": lines})


def versions_with(last):
    leader = machine(0, {"SUMMING": 0.7, "DECIDING": 0.9, "swapped": 1.0})
    training = [*(machine(index, POINTS) for index in range(10)), machine(10, last)]
    return phases.read_versions({"keeper": [leader], "training": training}, seconds=4.5)


def test_one_late_machine_is_the_tail_and_the_rest_wait_for_it():
    versions = versions_with(POINTS | {"partial sum sealed": 0.7})
    assert list(versions) == [1, 2]  # the first has no decision before it, and the last ends too late
    assert table.within_a_version(versions.values())["seal"] == [500, 500, 700]
    shares = phases.time_shares(versions)
    assert shares["waiting for the others' gradients"] == pytest.approx(0.2 * 10 / 11)
    assert shares["sending and summing"] == pytest.approx(0.2)
    assert shares["on disk: etcd's swap"] == pytest.approx(0.1)


def test_a_machine_that_was_left_out_is_no_tail():
    missed = {name: at for name, at in POINTS.items() if name != "verdict: applied"}
    versions = versions_with(missed | {"partial sum sealed": 1.7})
    assert table.within_a_version(versions.values())["seal"] == [500, 500, 500]
    assert phases.time_shares(versions)["left out of the version"] == pytest.approx(1 / 11)


def test_a_killed_process_leaves_all_but_its_last_rounds(tmp_path):
    book = Logbook(path := tmp_path / "book", is_merged=True)
    for base in range(5):
        for at in 0.25, 0.5:
            book.add(Event("span", "sum", base, base + at, base + at + 0.125))
    assert list(read_logbook(path.read_bytes())) == [
        Line("sum", base, base + 0.25, base + 0.625, 2, 0.25) for base in (0, 1)
    ]
