"""A bridge's samples have the targets and the member that their writer gave them."""

import json
import subprocess
import sys

import pytest

from tests.bridge.rig import LOOPBACK
from tests.system.rig import PATIENCE_S

# Each step is a list of blocks of 4 columns: [rows of the global array or None, first row, rows, value].
WRITER = """
import json, sys
sys.modules["torch"] = None
import adios2, numpy as np
name, parameters, steps = sys.argv[1], *map(json.loads, sys.argv[2:])
library = adios2.Adios()
io = library.declare_io("output")
io.set_engine("SST")
io.set_parameters(parameters)
with adios2.Stream(io, name, "w") as stream:
    for blocks in steps:
        stream.begin_step()
        for size, first, rows, value in blocks:
            place = ([size, 4], [first, 0]) if size else ([], [])
            stream.write("u", np.full((rows, 4), value, "u1"), *place, [rows, 4])
        stream.end_step()
"""
PAIRS = "step = '@count'\n[kinds.k]\ntile = [4, 4]\ntarget_after = 1"


def write(rig, steps, stream="stream", bridges=1):
    parameters = LOOPBACK | {"RendezvousReaderCount": str(bridges)}
    rig.start_writer(
        [sys.executable, "-c", WRITER, str(rig.root / stream), *map(json.dumps, (parameters, steps))]
    )


def pairs(rig):
    return sorted((s.step, s.fields["u"].max(), s.fields["target/u"].max()) for s in rig.samples("k"))


def test_no_bridge_pairs_tiles_across_a_change_of_the_whole_mesh(rig):
    """The first bridge has the same rows of both. The values are also those with which holes are sought."""
    write(rig, [[(size, 0, size, value)] for size, value in [(8, 165), (8, 165), (12, 166)]], bridges=2)
    rig.finish(rig.launch(rig.bridge(PAIRS), ranks=2))
    assert pairs(rig) == [(0, 165, 165)] * 2


def test_local_blocks_do_not_get_each_others_targets(rig):
    write(rig, [[(None, 0, 4 * (patch != empty), patch) for patch in range(3)] for empty in (2, 2, 0, 0)])
    rig.finish(rig.launch(rig.bridge(PAIRS)))
    assert pairs(rig) == [(0, 0, 0), (0, 1, 1), (2, 1, 1), (2, 2, 2)]


def test_each_member_reads_a_stream_of_its_own(rig):
    for member in range(2):
        write(rig, [[(4, 0, 4, member)]], f"s-{member}")
    kinds = "wait_s = 60\n[kinds.k]\ntile = [4, 4]"
    rig.finish(rig.launch(rig.bridge(kinds, "s-{rank}"), members=2, at_once=2))
    assert sorted(sample.fields["u"].max() for sample in rig.samples("k")) == [0, 1]


def test_each_member_of_one_job_reads_a_stream_of_its_own(rig):
    """No member is named, so the ranks' numbers already run through all of them."""
    for rank in range(4):
        write(rig, [[(4, 0, 4, rank)]], f"s-{rank}")
    bridge = rig.bridge("wait_s = 60\n[kinds.k]\ntile = [4, 4]", "s-{rank}")
    rig.finish(rig.launch(bridge, ranks=4, settings={"simulation": {"ranks": 4, "ranks_per_member": 2}}))
    assert sorted(sample.fields["u"].max() for sample in rig.samples("k")) == [0, 1, 2, 3]


ONE_JOB = {"simulation": {"ranks": 4, "ranks_per_member": 2}}
NAMED = "HEADRACE_MEMBER=$((HEADRACE_RANK / 2)) HEADRACE_RANK=$((HEADRACE_RANK % 2))"


@pytest.mark.parametrize(("variables", "option"), [("", "--ranks 2"), (NAMED, "")], ids=["counted", "named"])
def test_the_bridges_of_each_member_of_one_job_share_all_of_its_stream(rig, variables, option):
    for member in range(2):
        write(rig, [[(16, 4 * tile, 4, 4 * member + tile) for tile in range(4)]], f"s-{member}", bridges=2)
    *bridge, stream, file = rig.bridge("wait_s = 60\n[kinds.k]\ntile = [4, 4]", "s-")
    line = f'exec env {variables} "$@" "{stream}$((HEADRACE_RANK / 2))" "{file}" {option}'
    rig.finish(rig.launch(["sh", "-c", line, "sh", *bridge], ranks=4, settings=ONE_JOB))
    found = sorted((sample.fields["u"].max(), sample.rank) for sample in rig.samples("k"))
    assert found == [(tile, tile // 2) for tile in range(8)]


def test_a_bridge_does_not_guess_whether_the_members_of_one_job_share_a_stream(rig):
    rig.launch(training=False, settings=ONE_JOB)
    command = [*rig.bridge("wait_s = 1\n[kinds.k]"), "--run", rig.directory, "--node", "feeder-0"]
    bridge = rig.start(["env", "HEADRACE_RANKS=4", *command], stderr=subprocess.PIPE)
    assert "2 if each member has its own, or 4" in bridge.communicate(timeout=PATIENCE_S)[1]
    assert bridge.returncode == 2


def test_a_hole_in_an_array_of_bytes_is_refused_though_its_blocks_overlap(rig):
    rig.launch(training=False)
    write(rig, [[(8, 0, 4, 200), (8, 0, 4, 200)]])
    command = [*rig.bridge("[kinds.k]\ntile = [4, 4]"), "--run", rig.directory, "--node", "feeder-0"]
    bridge = rig.start(command, stderr=subprocess.PIPE)
    assert "filled only part of 'u'" in bridge.communicate(timeout=PATIENCE_S)[1]
    assert bridge.returncode == 2
