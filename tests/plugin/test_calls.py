"""Orders of calls that ADIOS2's own engines allow, and its interface for plugins hides."""

import numpy as np
import pytest

from tests.system.rig import until

ROW = {"kinds.k.tile": "1, 1024"}


def run_calls(rig, parameters, calls):
    """Returns each sample's step and fields, as one number each."""
    running = rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=parameters))
    writer.write(line=f"{calls} ack")
    until(lambda: rig.notes.read("sample"))
    assert writer.close() == ""
    rig.finish(running)
    return sorted(
        (sample.step, *(np.unique(sample.fields[name]).item() for name in sorted(sample.fields)))
        for sample in rig.samples("k")
    )


def test_an_array_may_be_reused_or_freed_after_perform_data_write(rig):
    """Each block has 4 MB, the least that stays deferred."""
    calls = "begin put a 1024 1 write put b 1024 2 write free end"
    assert run_calls(rig, {"kinds.k.tile": "1024, 1024", "reserve_mb": "32"}, calls) == [(0, 1, 2)]


@pytest.mark.parametrize("begin", ["begin", ""])
def test_a_program_may_ask_whether_a_step_is_open(rig, begin):
    calls = " ".join(f"end? {begin} put a 1 {step} end? end?" for step in range(3))
    assert run_calls(rig, ROW, calls) == [(0, 0), (1, 1), (2, 2)]


@pytest.mark.parametrize(
    ("calls", "advice"),
    [
        ("begin put a 1 0 begin put a 1 1 end", "Call EndStep before the next BeginStep"),
        ("begin put a 0 0 put a 1 1 put b 1 0 put b 0 1 end", "Put 'a' and 'b' in the same blocks"),
    ],
)
def test_a_step_that_is_begun_twice_is_refused(rig, calls, advice):
    """And so is one whose arrays are empty in different places."""
    rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=ROW))
    writer.write(line=f"{calls} ack")
    assert advice in writer.close()


def test_a_local_block_is_paired_only_with_its_own_later_self(rig):
    """Each step has the rows of three patches, or None for one that is not put at all."""
    steps = [(1, 1, 1), (1, 1, 1), (0, 1, 1), (0, 1, 1), (1, 0, 1), (None, 1, 1), (1, 1, 1), (2, 1, 1)]
    puts = [[f"put a {rows} {at}" for at, rows in enumerate(step) if rows is not None] for step in steps]
    calls = " ".join(f"begin {' '.join(step)} end" for step in puts)
    pairs = [(0, 0, 0), (0, 1, 1), (0, 2, 2), (2, 1, 1), (2, 2, 2), (3, 2, 2)]
    assert run_calls(rig, ROW | {"kinds.k.target_after": "1"}, calls) == pairs
