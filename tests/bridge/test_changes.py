"""What changes between a stream's steps, or in those that never came, gives no sample a wrong value."""

import json
import subprocess
import sys

import pytest

from headrace.bridge.description import GIVES_MEANING
from headrace.bridge.rewinds import Rewinds
from tests.bridge.rig import LOOPBACK
from tests.bridge.test_skips import recorded_steps
from tests.system.rig import HEADRACE, PATIENCE_S

# Each iteration is [its timeUnitSI, its offset], and its mesh is full of its number.
SERIES = """
import json, sys
import numpy as np, openpmd_api as io
name, access, options, iterations = *sys.argv[1:4], json.loads(sys.argv[4])
series = io.Series(name, getattr(io.Access, access), options)
for step, (unit, offset) in enumerate(iterations):
    iteration = (series.iterations if access == "create" else series.snapshots())[step]
    iteration.time_unit_SI, rho, values = unit, iteration.meshes["rho"], np.full((4, 4), float(step))
    rho.grid_spacing, rho.grid_global_offset = [1.0, 1.0], [0.0, offset]
    rho.data_order = sys.argv[6]
    rho.set_attribute("third", np.longdouble(1) / 3)
    rho.set_attribute("thirds", np.array([1, 2], np.longdouble) / 3)
    rho.reset_dataset(io.Dataset(values.dtype, values.shape))
    rho[:, :] = values
    series.flush() if access == "create" else iteration.close()
    for _ in range(int(sys.argv[5])):
        series.flush('{"adios2": {"engine": {"preferred_flush_target": "new_step"}}}')
series.close()
"""
# Each of its steps is [the simulation's step, the value of its cells].
PLAIN = """
import json, sys
sys.modules["torch"] = None
import adios2, numpy as np
library = adios2.Adios()
io = library.declare_io("output")
io.set_engine("SST")
io.set_parameters(json.loads(sys.argv[2]))
with adios2.Stream(io, sys.argv[1], "w") as stream:
    for step, value in json.loads(sys.argv[3]):
        stream.begin_step()
        stream.write("cycle", np.array(step))
        stream.write("u", np.full((1, 4), value), [1, 4], [0, 0], [1, 4])
        stream.write("id", np.arange(1), [1], [0], [1])
        stream.end_step()
"""
# A bridge that never sees the stream's steps 2 and 3. Which a full queue would discard depends on timing.
DISCARDING = """
import sys
sys.modules["torch"] = None
from headrace.bridge.stream import SstStream
from headrace.cli.main import main
def steps(stream, every=SstStream.steps):
    for step in every(stream):
        if step.number in (2, 3):
            stream.release()
        else:
            yield step
SstStream.steps = steps
main()
"""


def series(rig, iterations, access="create_linear", encoding="variable_based", new_steps=0, order="C"):
    options = {"iteration_encoding": encoding, "adios2": {"engine": {"parameters": LOOPBACK}}}
    arguments = [str(rig.root / "stream.sst"), access, json.dumps(options), json.dumps(iterations)]
    rig.start_writer([sys.executable, "-c", SERIES, *arguments, str(new_steps), order])


def discarding(rig, kinds):
    return [sys.executable, "-c", DISCARDING, *rig.bridge(kinds)[len(HEADRACE) :]]


def refusal(rig):
    rig.launch(training=False)
    command = [*rig.bridge("[kinds.k]"), "--run", rig.directory, "--node", "feeder-0"]
    bridge = rig.start(command, stderr=subprocess.PIPE)
    said = bridge.communicate(timeout=PATIENCE_S)[1]
    assert bridge.returncode == 2, said
    return said


def pairs(rig, kind, name):
    return sorted((s.fields[name].max(), s.fields[f"target/{name}"].max()) for s in rig.samples(kind))


def test_iterations_that_were_written_over_each_other_are_refused(rig):
    series(rig, [[1.0, 0.0]] * 3, "create")
    assert "3 iterations, each written over the last" in refusal(rig)
    assert not recorded_steps(rig)


def test_iterations_of_one_step_arrive_if_each_has_its_own_group(rig):
    series(rig, [[1.0, 0.0]] * 3, "create", "group_based")
    rig.finish(rig.launch(rig.bridge("[kinds.k]\ntarget_after = 1")))
    assert pairs(rig, "k", "rho") == [(0, 1), (1, 2)]


@pytest.mark.parametrize("new_steps", [1, 2])
def test_iterations_that_are_flushed_to_new_steps_are_paired(rig, new_steps):
    """The series closes with a step that lists them all. A second flush makes a step that has none."""
    series(rig, [[1.0, 0.0]] * 3, "create", new_steps=new_steps)
    rig.finish(running := rig.launch(rig.bridge("[kinds.k]\ntarget_after = 1")))
    assert running.exit_codes()["rank-0"] == 0
    assert pairs(rig, "k", "rho") == [(0, 1), (1, 2)]


def test_a_name_that_only_spells_unit_is_not_held_steady():
    names = ["immunity", "unitSI", "BUNIT", "time_units", "community_unit"]
    assert [name for name in names if not GIVES_MEANING.search(name)] == ["immunity"]


def test_a_change_of_the_unit_of_time_is_refused(rig):
    series(rig, [[1.0, 0.0], [1.0, 0.0], [2.0, 0.0]])
    assert "at step 2. Keep steady the timeUnitSI of the stream" in refusal(rig)


def test_a_window_that_moves_by_less_than_a_cell_has_no_target(rig):
    series(rig, [[1.0, offset] for offset in (0.0, -0.0, 0.25, 0.5, 0.5)])
    rig.finish(rig.launch(rig.bridge("[kinds.k]\nmoving = true\ntarget_after = 1")))
    assert pairs(rig, "k", "rho") == [(0, 1), (3, 4)]


def test_a_window_in_fortran_order_lists_its_fastest_axis_first(rig):
    series(rig, [[1.0, 0.0], [1.0, 8.0]], order="F")
    rig.finish(rig.launch(rig.bridge("[kinds.k]\nmoving = true")))
    assert {sample.step: list(sample.position) for sample in rig.samples("k")} == {0: [0, 0], 1: [8, 0]}
    heard = rig.samples("k")[0].attributes["rho"]
    assert "axisLabels" not in heard  # SST loses a list of texts, and asking for it raises
    assert (heard["third"], heard["thirds"]) == (1 / 3, [1 / 3, 2 / 3])


def test_local_blocks_arrive_with_the_older_marshalling(rig):
    writer, parameters = PLAIN.replace("[1, 4], [0, 0]", "[], []"), LOOPBACK | {"MarshalMethod": "BP"}
    texts = 'stream.write_attribute("note", "", "u"); stream.write_attribute("axes", ["z", "x"], "u")'
    writer = writer.replace("stream.end_step()", f"{texts}; stream.end_step()")
    rig.start_writer(
        [sys.executable, "-c", writer, str(rig.root / "stream"), json.dumps(parameters), "[[0, 7]]"]
    )
    rig.finish(rig.launch(rig.bridge("[kinds.k]\ntake = ['u']")))
    assert [sample.fields["u"].tolist() for sample in rig.samples("k")] == [[7] * 4]
    assert rig.samples("k")[0].attributes["u"] == {"note": "", "axes": ["z", "x"]}


@pytest.mark.parametrize("vouched", ["", "fixed_pace = true"])
def test_a_rewind_among_discarded_steps_pairs_no_two_histories(rig, vouched):
    steps = [(0, 0), (10, 1), (20, 2), (10, 101), (20, 102), (30, 103)]
    rig.start_writer(
        [sys.executable, "-c", PLAIN, str(rig.root / "stream"), *map(json.dumps, (LOOPBACK, steps))]
    )
    kinds = """step = 'cycle'
        kinds.mesh = {take = ['u'], tile = [1, 4], target_after = 10}
        kinds.particles = {take = ['u', 'id'], match = 'id', target_after = 10}"""
    rig.finish(rig.launch(discarding(rig, f"{vouched}\n{kinds}")))
    assert pairs(rig, "mesh", "u") == pairs(rig, "particles", "u") == [(0, 1), (102, 103)]


@pytest.mark.parametrize(
    ("vouched", "steps", "paired"),
    [
        ("", [(0, 0), (10, 1), (0, 100), (30, 103), (40, 104), (70, 107)], [(104, 107)]),  # back, then ahead
        ("fixed_pace = true", [(10 * n, n) for n in range(6)], [(1, 4)]),
    ],
)
def test_a_gap_that_fits_the_pace_is_bridged_only_on_the_users_word(rig, vouched, steps, paired):
    rig.start_writer(
        [sys.executable, "-c", PLAIN, str(rig.root / "stream"), *map(json.dumps, (LOOPBACK, steps))]
    )
    kinds = f"{vouched}\nstep = 'cycle'\nkinds.mesh = {{take = ['u'], tile = [1, 4], target_after = 30}}"
    rig.finish(rig.launch(discarding(rig, kinds)))
    assert pairs(rig, "mesh", "u") == paired


@pytest.mark.parametrize(
    ("steps", "breaks"),
    [
        ({0: 0, 1: 10, 4: 40}, 0),
        ({0: 0, 1: 10, 2: 0, 5: 30}, 1),  # a rewind in sight, which is no change of pace
        ({0: 0, 1: 10, 4: 20, 6: 40}, 1),
        ({0: 0, 3: 30}, 1),  # the pace is not yet known
        ({0: 0, 1: 10, 2: 15, 4: 25}, 1),  # or it varies
        ({0: 0, 1: None, 2: 10, 3: None, 8: 40}, 0),  # steps with no iteration are no gap
        ({0: 0, 1: None, 2: 10, 7: None, 8: 20}, 1),  # and hide none
    ],
)
def test_a_gap_is_bridged_only_at_the_writers_steady_pace(steps, breaks):
    rewinds = Rewinds(fixed_pace=True)
    for count, step in steps.items():
        rewinds.follow(count, [] if step is None else [step])
    assert rewinds.possible == breaks
