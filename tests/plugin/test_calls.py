"""Orders of calls that ADIOS2's own engines allow, and its interface for plugins hides."""

import numpy as np
import pytest

from headrace.launch.rundir import create_run
from headrace.ring.overruns import read_overruns
from tests.clients.build import run
from tests.system.rig import until

ROW = {"kinds.k.tile": "1, 1024"}
PAIRS = ROW | {"step": "n", "kinds.k.target_after": "1"}


FREEZING = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int dladdr1(const void *address, Dl_info *info, void **extra, int flags) {
    static int calls;
    if (!calls++) sleep(1);
    return ((typeof(dladdr1) *)dlsym(RTLD_NEXT, "dladdr1"))(address, info, extra, flags);
}
"""


def run_calls(rig, parameters, calls, changed=None, **variables):
    """Returns each sample's step and fields, as one number each. `changed` names an attribute that does."""
    running = rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=parameters), **variables)
    writer.write(line=f"{calls} ack")
    until(lambda: rig.notes.read("sample"))
    told = f"headrace: The kind 'k' has None for '{changed}', which changed: "
    assert writer.close() == (
        told + "name a number among `scalars` to have each step's.\n" if changed else ""
    )
    rig.finish(running)
    return sorted(
        (sample.step, *(np.unique(sample.fields[name]).item() for name in sorted(sample.fields)))
        for sample in rig.samples("k")
    )


def test_an_array_may_be_reused_or_freed_after_perform_data_write(rig):
    """Each block has 4 MB, the least that stays deferred."""
    calls = "begin put a 1024 1 write put b 1024 2 write free end"
    assert run_calls(rig, {"kinds.k.tile": "1024, 1024", "reserve_mb": "32"}, calls) == [(0, 1, 2)]


def test_a_rank_that_is_held_up_as_the_plugin_looks_adios2_over_loses_no_first_step(rig, tmp_path):
    (tmp_path / "freezing.c").write_text(FREEZING)
    run("cc", "-shared", "-fPIC", "-o", library := tmp_path / "freezing.so", tmp_path / "freezing.c")
    calls = "begin put a 1 0 end begin put a 1 1 end"
    assert run_calls(rig, ROW, calls, LD_PRELOAD=library) == [(0, 0), (1, 1)]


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
    assert run_calls(rig, PAIRS | {"step": "@count"}, calls) == pairs


def test_an_array_with_a_memory_selection_may_be_reused_at_once(rig):
    calls = "select begin at a 1024 0 1024 1 at b 1024 0 1024 2 end"
    assert run_calls(rig, {"kinds.k.tile": "1024, 1024", "reserve_mb": "32"}, calls) == [(0, 1, 2)]


def test_a_block_has_no_target_on_another_grid(rig):
    calls = " ".join(f"begin at a {size} 0 1 {size} end" for size in (2, 2, 4, 4))
    assert run_calls(rig, PAIRS | {"step": "@count"}, calls) == [(0, 2, 2), (2, 4, 4)]


def test_the_value_that_was_put_last_arrives(rig):
    """A block is put again, corrected in part, covered, and overlapped. A shared row is in both blocks."""
    steps = [("0 2 1", "0 2 2"), ("0 3 1", "1 1 2"), ("1 1 1", "0 2 2"), ("0 2 1", "1 2 2")]
    calls = " ".join(f"begin at a 3 {first} at a 3 {second} end" for first, second in steps)
    rows = [(2, 2), (1, 1, 2), (2, 2), (1, 2, 2, 2)]
    assert run_calls(rig, ROW, calls) == [(step, value) for step, own in enumerate(rows) for value in own]


def test_so_it_does_where_blocks_overlap_by_more_than_their_ghosts(rig):
    """In the second step, row 2 is an inner row of both blocks. Row 1 is only a ghost of the later."""
    calls = " ".join(f"begin at a 6 0 4 1 at a 6 {start} 4 2 end" for start in (2, 1))
    rows = [(step, value) for step, own in enumerate([(1, 1, 2, 2), (1, 2, 2, 2)]) for value in own]
    assert run_calls(rig, ROW | {"kinds.k.ghosts": "1, 0"}, calls) == rows


def test_a_scalar_holds_in_the_next_file(rig):
    calls = "begin scalar nu 7 put a 1 0 end reopen begin put a 1 1 end"
    assert run_calls(rig, ROW | {"kinds.k.scalars": "nu"}, calls) == [(0, 0, 7), (1, 1, 7)]


def test_a_scalar_that_is_put_for_each_block_arrives_with_its_own(rig):
    """Each block has the value that its `dx` should have."""
    steps = [
        "local dx 1 put a 1 1 local dx 9 put a 0 9 local dx 2 put a 1 2",
        "put a 1 1 put a 0 9 put a 1 2",  # they hold
        "put a 1 3 put a 1 4 local dx 3 local dx 4",
        "local dx 5 put a 1 5 put a 1 5",
        "local dx 6 local dx 6 put a 1 6",
    ]
    calls = " ".join(f"begin {step} end reopen" for step in steps).removesuffix(" reopen")
    blocks = [(1, 2), (1, 2), (3, 4), (5, 5), (6,)]
    expected = [(step, value, value) for step, own in enumerate(blocks) for value in own]
    assert run_calls(rig, ROW | {"kinds.k.scalars": "dx"}, calls) == expected


def test_cells_go_with_their_blocks_and_a_global_value_is_its_last(rig):
    calls = "begin scalar t 8 cell dx 1 9 cell dx 1 1 at a 2 1 1 1 cell dx 0 2 at a 2 0 1 2 scalar t 7 end"
    assert run_calls(rig, ROW | {"kinds.k.scalars": "dx, t"}, calls) == [(0, 1, 1, 7), (0, 2, 2, 7)]


def test_cells_that_are_equal_once_corrected_serve_every_block(rig):
    calls = "begin cell dx 0 1 cell dx 1 9 cell dx 1 1 put a 1 1 end"
    assert run_calls(rig, ROW | {"kinds.k.scalars": "dx"}, calls) == [(0, 1, 1)]


@pytest.mark.parametrize(
    "blocks", ["put a 1 0 put a 1 0 put a 1 0", "at a 2 0 1 0 at a 2 1 1 0 at b 2 1 1 0 at b 2 0 1 0"]
)
def test_scalars_that_differ_and_match_no_blocks_are_refused(rig, blocks):
    rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=ROW | {"kinds.k.scalars": "dx"}))
    writer.write(line=f"begin local dx 1 local dx 2 {blocks} end ack")
    assert "Put one value of 'dx' in a step, or one for each block" in writer.close()


def test_openpmd_iterations_stream_though_their_step_never_ends(rig):
    """`run_calls` waits for a sample before it lets the writer close."""
    calls = " ".join(f"at /data/{step}/meshes/a 1 0 1 {step} perform" for step in (9, 10, 20))
    assert run_calls(rig, ROW, f"series begin {calls}") == [(9, 9), (10, 10), (20, 20)]


def iteration(step):
    return f"at /data/{step}/meshes/a 1 0 1 {step}"


def run_ios(rig, ios, calls, closing="", rewinds=0):
    """Returns the kind, step and last field of each sample. One must arrive before the `closing` calls."""
    running = rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, **ios))
    writer.write(line=f"{calls} ack")
    until(lambda: rig.notes.read("sample"))
    writer.write(line=f"{closing} ack")
    assert writer.close() == ""
    assert sorted(rig.finish(running).endings().values()) == ["finished", *["rewound"] * rewinds]
    return sorted(
        (kind, sample.step, sample.fields[max(sample.fields)].max())
        for kind in ("k", *ios)
        for sample in rig.samples(kind)
    )


def as_outputs(told, outputs):
    """An output is an IO's name, a step and calls. Returns the IOs, their calls, and those to close them."""
    outputs = [f"{one} ".split(" ", 2) for one in outputs]
    other = {"kinds.other.take": "b", "kinds.other.tile": "1, 1024", "kinds.other.optional": "true"}
    own = PAIRS | other | {"kinds.k.take": "a", "kinds.k.optional": "true"}
    own |= {"repeated_step": told} if told else {}
    ios = {name: own for name, *_ in [*outputs, ["output"]]}
    calls = [f"io {name} begin integer n {step} {puts} end" for name, step, puts in outputs]
    return ios, " ".join(calls), " close ".join(f"io {name}" for name in ios)


def pairs_of(rig, told, outputs):
    run_ios(rig, *as_outputs(told, outputs))
    return sorted((s.fields["a"].max(), s.fields["target/a"].max()) for s in rig.samples("k"))


@pytest.mark.parametrize(
    ("told", "outputs", "pairs"),
    [
        ("by_io", "a0 b10 a1 b11 a2 b12", [(0, 1), (1, 2), (10, 11), (11, 12)]),
        ("part", "a0 b10 c1 d11 e2 f12", [(0, 1), (1, 2), (10, 11), (11, 12)]),
        ("part", "a0 a10 a1 a11", [(0, 1), (10, 11)]),
        ("part", "a0 b1 c2 d12 e3 f13", [(0, 1), (1, 2), (2, 3), (12, 13)]),
        ("by_io", "a0 b10 a1 b11 a21 b31 a22 b32", [(0, 1), (10, 11), (21, 22), (31, 32)]),
        ("attempt", "a0 b1 c21 d22", [(0, 1), (21, 22)]),
        ("by_io", "a0 b10 b11 b12", [(10, 11), (11, 12)]),
        ("by_io", "a0 b10 b11 a1 a2 b12", [(0, 1), (1, 2), (10, 11), (11, 12)]),
        ("by_io", "a0 a1 b11 a2 b12", [(0, 1), (1, 2), (11, 12)]),
        ("by_io", "a0 a1 b12 a2 b13 a3", [(0, 1), (1, 2), (2, 3), (12, 13)]),
    ],
)
def test_local_blocks_of_several_ios_are_parts_of_a_step_or_attempts_at_it(rig, told, outputs, pairs):
    """An output is an IO's name and a value, whose last digit is the step."""
    assert pairs_of(rig, told, [f"{one[0]} {one[-1]} put a 1 {one[1:]}" for one in outputs.split()]) == pairs


@pytest.mark.parametrize(
    ("told", "outputs", "pairs"),
    [
        ("", ["a 0 at a 9 0 1 0", "a 0 at a 9 1 1 20", "a 1 at a 9 0 1 21 at a 9 1 1 21"], [(20, 21)]),
        ("attempt", ["f1 0 put a 1 0", "f2 0 put a 1 20", "f3 1 put a 1 21"], [(20, 21)]),
        ("attempt", ["a 0 put a 1 0", "a 0", "a 1 put a 1 21", "a 2 put a 1 22"], [(21, 22)]),
        ("by_io", ["a 0 put a 1 0", "b 0", "b 0", "a 1 put a 1 21", "a 2 put a 1 22"], [(21, 22)]),
        (
            "part",
            ["a 0 put a 1 0", "a 0", "a 1 put a 1 1", "a 1 put b 1 9", "a 2 put a 1 2"],
            [(0, 1), (1, 2)],
        ),
        ("", ["a 0 put b 1 9", "a 0 put a 1 0", "b 1", "a 1 put a 1 1"], [(0, 1)]),
    ],
    ids=[
        "in another place",
        "the first, with an IO for each file",
        "with nothing",
        "in an IO of which this rank has nothing",
        "or is only a further frame",
        "or had nothing of the kind before",
    ],
)
def test_a_step_that_is_done_again_leaves_the_first_attempt_no_target(rig, told, outputs, pairs):
    assert pairs_of(rig, told, outputs) == pairs


@pytest.mark.parametrize(
    ("told", "again"),
    [
        *[("", again) for again in ("a 0", "a 0 put b 1 0", "new 0", "new 0 at a 9 1 1 0")],
        ("part", "a 0 at a 9 0 1 0"),
    ],
)
def test_a_step_that_comes_again_is_never_guessed_at(rig, told, again):
    ios, calls, closing = as_outputs(told, ["a 0 at a 9 0 1 0", again])
    assert "`repeated_step`" in refusal(rig, ios.pop("output"), f"{calls} {closing}", **ios)


def test_a_rare_output_that_comes_again_after_a_rewind_is_no_further_attempt(rig):
    ios = {
        name: {"step": "n", f"kinds.{name}.tile": "1, 1024", f"kinds.{name}.target_after": every}
        for name, every in [("output", "1"), ("rare", "2")]
    }
    calls = [
        f"io {io} begin integer n {value % 10} put a 1 {value} end"
        for value in (1, 2, 11, 12, 13, 14)
        for io in list(ios)[: 2 - value % 2]
    ]
    pairs = [("output", 1, 2), ("output", 1, 12), ("output", 2, 13), ("output", 3, 14), ("rare", 2, 14)]
    assert run_ios(rig, ios, " ".join(calls), "io rare close io output", rewinds=1) == pairs


def test_pairs_are_not_made_of_counted_steps_unasked(rig):
    assert "set it to @count" in refusal(rig, ROW | {"kinds.k.target_after": "1"}, "begin put a 1 0 end")


def test_a_scalar_holds_in_the_kinds_other_ios_unless_they_write_their_own(rig):
    ios = dict.fromkeys(["output", "b", "c"], ROW | {"step": "n", "kinds.k.scalars": "t"})
    scalars = {("output", 0): "scalar t 5", ("output", 1): "scalar t 6", ("c", 0): "scalar t 9"}
    calls = [
        f"io {io} begin integer n {step} {scalars.get((io, step), '')} put a 1 0 end"
        for step in (0, 1)
        for io in ios
    ]
    had = run_ios(rig, ios, " ".join(calls), "close io b close io output")
    assert [one[1:] for one in had] == [(0, 5), (0, 5), (0, 9), (1, 6), (1, 6), (1, 9)]


def test_a_kind_that_another_io_cuts_otherwise_is_refused(rig):
    rig.directory.mkdir(0o700)
    create_run(rig.directory, {})
    own = ROW | {"step": "n"}
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=own, b=own | {"kinds.k.ghosts": "1, 0"}))
    writer.write(
        line="begin integer n 0 put a 1 0 end io b begin integer n 0 put a 3 0 end close io output ack"
    )
    assert "Cut and pair it alike in every IO" in writer.close()


def test_a_span_that_there_is_no_time_to_fill_has_its_first_value_all_the_same(rig):
    rig.directory.mkdir(0o700)
    create_run(rig.directory, {"simulation": {"deadline_ms": 1}})
    writer = rig.rank(
        0, rig.built / "calls", rig.xml(0, output={"kinds.k.tile": "1024"}), MALLOC_MMAP_MAX_="0"
    )
    writer.write(line="begin filled a 9000001 7 end begin filled a 9000001 8 end ack")
    assert writer.close() == 2 * "filled lazily"


def test_a_slab_of_boxes_is_searched_for_overlaps_in_time(rig):
    rig.directory.mkdir(0o700)
    create_run(rig.directory, {"simulation": {"deadline_ms": 1}})
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output={"kinds.k.tile": "1, 1, 1"}))
    writer.write(line="begin slab a 130 end ack")
    assert writer.close() == "" and not read_overruns(rig.directory)


def test_iterations_stream_though_their_files_stay_open(rig):
    """The last two are flushed together. openPMD-api flushes and closes files in the order of their names."""
    ios = dict.fromkeys(["output", "7", "8", "9", "10"], ROW)
    calls = " ".join(f"io {step} series {iteration(step)} perform" for step in (7, 8, 10, 9))
    had = run_ios(rig, ios, f"close {calls}", "io 10 close io 7 close io 8 close io 9")
    assert had == [("k", step, step) for step in (7, 8, 9, 10)]


def test_a_file_may_be_returned_to_if_its_flushed_iteration_is_kept(rig):
    ios = dict.fromkeys(["output", "1", "2"], ROW | {"keep_flushed": "true"})
    calls = " ".join(f"io {step} series {iteration(step)} perform" for step in (1, 2))
    had = run_ios(rig, ios, f"close {calls} io 1 at /data/1/meshes/a 1 0 1 7 close io 2")
    assert had == [("k", 1, 7), ("k", 2, 2)]


@pytest.mark.parametrize(("flushed_every", "ending"), [(1, "perform"), (1, "end"), (4, "perform")])
def test_two_series_at_different_intervals_are_no_rewind(rig, flushed_every, ending):
    ios = {
        name: {f"kinds.{name}.tile": "1, 1024", f"kinds.{name}.target_after": every}
        for name, every in [("output", "1"), ("rare", "2")]
    }
    calls = []
    for first in range(0, 8, flushed_every):
        steps = range(first, first + flushed_every)
        calls += ["io output series", *map(iteration, steps), ending]
        calls += ["io rare series", *(iteration(step) for step in steps if step % 2 == 0), "perform"]
    pairs = [("output", step, step + 1) for step in range(7)] + [("rare", n, n + 2) for n in (0, 2, 4)]
    assert run_ios(rig, ios, " ".join(calls), "io output close io rare") == pairs


def test_a_step_arrives_that_is_ended_as_the_program_exits(rig):
    running = rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=ROW))
    writer.write(line="begin put a 1 0 end begin put a 1 1 ack leave")
    assert writer.close() == ""
    assert list(rig.finish(running).endings().values()) == ["finished"]
    assert sorted((sample.step, sample.fields["a"].max()) for sample in rig.samples("k")) == [(0, 0), (1, 1)]


def test_an_iteration_that_has_gone_in_cannot_be_added_to(rig):
    rig.serve(1)
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=ROW))
    calls = " ".join(
        f"at /data/{path} 1 0 1 0 perform" for path in ("1/meshes/a", "2/meshes/a", "1/meshes/b")
    )
    writer.write(line=f"series begin {calls} ack")
    assert "Write all of an iteration before the next is flushed" in writer.close()


def refusal(rig, parameters, calls, settings=None, **other_ios):
    """What the plugin says. It needs a run to say it of, but none of the run's processes."""
    rig.directory.mkdir(0o700)
    create_run(rig.directory, settings or {})
    writer = rig.rank(0, rig.built / "calls", rig.xml(0, output=parameters, **other_ios))
    writer.write(line=f"{calls} ack")
    return writer.close()


@pytest.mark.parametrize(
    ("start", "name", "array"),
    [
        ("", "gridSpacing", "a"),
        ("", "mesh/unit", "a"),
        ("series", "/data/{}/timeUnitSI", "/data/{}/meshes/a"),
    ],
)
def test_a_change_of_the_streams_own_unit_is_refused(rig, start, name, array):
    steps = [
        f"begin attribute {name} {unit} at {array} 1 0 1 0 end".format(at, at)
        for at, unit in enumerate("112")
    ]
    assert "at step 2. Keep steady" in refusal(rig, ROW, " ".join([start, *steps]))


def test_a_unit_that_is_a_scalar_may_change_and_so_may_a_time(rig):
    calls = " ".join(f"begin attribute unit {step} attribute t {step} put a 1 0 end" for step in range(2))
    assert run_calls(rig, ROW | {"kinds.k.scalars": "unit"}, calls, "t") == [(0, 0, 0), (1, 0, 1)]


def test_a_rewind_to_a_step_with_no_block_pairs_no_two_histories(rig):
    steps = [(0, 1, 0), (2, 1, 1), (1, 0, 100), (4, 1, 102), (6, 1, 103)]
    calls = " ".join(f"begin at /data/{step}/meshes/a 1 0 {rows} {value} end" for step, rows, value in steps)
    assert run_calls(rig, ROW | {"kinds.k.target_after": "2"}, f"series {calls}") == [
        (0, 0, 1),
        (4, 102, 103),
    ]


def test_a_rewind_to_a_step_with_no_array_at_all_pairs_no_two_histories(rig):
    steps = [(0, "put a 1 0"), (2, "put a 1 1"), (1, ""), (4, "put a 1 102"), (6, "put a 1 103")]
    calls = " ".join(f"begin integer cycle {step} {put} end" for step, put in steps)
    kind = ROW | {"step": "cycle", "kinds.k.target_after": "2"}
    assert run_calls(rig, kind, calls) == [(0, 0, 1), (4, 102, 103)]


def test_a_window_in_fortran_order_lists_its_fastest_axis_first(rig):
    path = "/data/0/meshes/a"
    mesh = f"text {path}/dataOrder F pair {path}/gridSpacing 0.25 0.5 pair {path}/gridGlobalOffset 1 8"
    run_calls(rig, ROW | {"kinds.k.moving": "true"}, f"series begin {mesh} {iteration(0)} end")
    assert [list(sample.position) for sample in rig.samples("k")] == [[16, 4]]


def test_a_scalar_that_is_put_as_a_span_is_refused(rig):
    calls = "begin cell t 0 1 put a 1 0 end begin span t 2 put a 1 0 end"
    assert "Put 't' as a value" in refusal(rig, ROW | {"kinds.k.scalars": "t"}, calls)


def test_a_window_that_moves_by_less_than_a_cell_has_no_target(rig):
    steps = [
        f"begin attribute {path}/gridSpacing 1 attribute {path}/gridGlobalOffset {offset} "
        f"at {path} 1 0 1 {step} end"
        for step, offset in enumerate([0, -0.0, 0.25, 0.5, 0.5])
        for path in [f"/data/{step}/meshes/a"]
    ]
    kind = ROW | {"kinds.k.moving": "true", "kinds.k.target_after": "1"}
    assert run_calls(rig, kind, " ".join(["series", *steps])) == [(0, 0, 1), (3, 3, 4)]


@pytest.mark.parametrize(
    ("kinds", "calls", "advice"),
    [
        ({"kinds.k.take": "p"}, "local p 1", "'p' is a single value"),
        ({"kinds.k.take": "probes"}, "local probes/p 1", "'probes/p' is a single value"),
        ({"kinds.k.take": "probes"}, "scalar probes/p 1", "'probes/p' is a single value"),
        ({"kinds.k.take": "a, p"}, "put a 1 0 scalar p 1", "'p' is a single value"),
        ({"kinds.k.take": "p", "kinds.other.scalars": "p"}, "put a 1 0 cell p 0 1", "of the kind 'k'"),
        ({"kinds.k.take": "p", "kinds.k.scalars": "p"}, "local p 1", "Name an array in kinds.k.take"),
    ],
)
def test_a_single_value_that_is_taken_as_an_array_is_refused(rig, kinds, calls, advice):
    assert advice in refusal(rig, kinds, f"begin {calls} end")


def test_a_group_gives_its_arrays_though_it_has_a_global_value_too(rig):
    calls = "begin scalar ions/count 9 put ions/x 1 1 end"
    assert run_calls(rig, ROW | {"kinds.k.take": "ions"}, calls) == [(0, 1)]


def test_a_name_that_only_spells_unit_may_change(rig):
    calls = " ".join(f"begin attribute immunity {step} put a 1 0 end" for step in range(2))
    assert run_calls(rig, ROW, calls, "immunity") == [(0, 0), (1, 0)]


def test_a_single_value_that_is_taken_arrives_if_it_is_a_scalar_too(rig):
    kind = ROW | {"kinds.k.take": "a, t", "kinds.k.scalars": "t"}
    assert run_calls(rig, kind, "begin put a 1 1 scalar t 7 scalar other 9 end") == [(0, 1, 7)]


@pytest.mark.parametrize(
    ("kind", "axis", "advice"),
    [
        (ROW | {"kinds.k.halo": "1, 0"}, 0, "Give `ghosts` as wide as the `halo`"),
        (ROW | {"kinds.k.halo": "0, 1"}, 1, "Give `ghosts` as wide as the `halo`"),
        ({"kinds.k.take": "a"}, 1, "Give a `tile` that cuts more axes"),
    ],
)
def test_nothing_is_made_up_at_the_seams_of_a_joined_array(rig, kind, axis, advice):
    assert advice in refusal(rig, kind, f"begin join a {axis} 1 1 join a {axis} 1 2 end")


@pytest.mark.parametrize(("axis", "second"), [(0, [1, 0]), (1, [0, 1024])])
def test_joined_blocks_lie_along_their_axis(rig, axis, second):
    assert run_calls(rig, ROW, f"begin join a {axis} 1 1 join a {axis} 1 2 end") == [(0, 1), (0, 2)]
    places = {sample.fields["a"].max(): list(sample.position) for sample in rig.samples("k")}
    assert places == {1: [0, 0], 2: second}


@pytest.mark.parametrize(
    ("rank", "local", "is_refused"), [(1, "false", True), (1, "true", False), (2, "false", False)]
)
def test_only_a_members_first_rank_knows_its_place_in_a_joined_array(rig, rank, local, is_refused):
    rig.serve(4, ranks_per_member=2)
    writer = rig.rank(rank, rig.built / "calls", rig.xml(rank, output=ROW | {"kinds.k.local": local}))
    writer.write(line="begin join a 0 1 7 end ack")
    if is_refused:
        assert "Set kinds.k.local to true" in writer.close()
        return
    until(lambda: rig.notes.read("sample"))
    assert writer.close() == ""
    assert [(sample.fields["a"].max(), list(sample.position)) for sample in rig.samples("k")] == [(7, [0, 0])]


@pytest.mark.parametrize(
    ("word", "text"),
    [
        *[("take", "a,"), ("take", ",a"), ("scalars", "t, "), ("tile", "1,"), ("periodic", "true,")],
        *[("bunch", "4,"), ("species", "ions,"), ("match", "id,"), ("edge", "repeat,"), ("rename", "a = b,")],
        *[("rename", "a="), ("rename", "a = b c = d"), ("rename", "a = b, a = c")],
    ],
)
def test_a_value_that_was_cut_short_is_refused(rig, word, text):
    """A program may pass on only the first word of a list that is not in quotes."""
    said = refusal(rig, ROW | {f"kinds.k.{word}": text}, "begin put a 1 0 end")
    assert f"Give the parameter kinds.k.{word} as" in said


def test_a_local_blocks_halo_is_refused_unless_it_may_repeat_the_edge(rig):
    assert "Say what the `halo` has" in refusal(rig, ROW | {"kinds.k.halo": "1"}, "begin put a 1 0 end")


@pytest.mark.parametrize("other", [ROW, {"kinds.p.bunch": "4"}, {"kinds.p.bunch": "4", "step": "cycle"}])
def test_steps_are_not_counted_beside_another_io(rig, other):
    calls = (
        "io other begin integer cycle 0 put a 1 0 end io output begin put a 1 0 end io other close io output"
    )
    assert "several IOs use the plugin" in refusal(rig, ROW, calls, other=other)


@pytest.mark.parametrize("step", [{}, {"step": "cycle"}])
def test_steps_are_not_counted_in_a_run_that_holds_some_out(rig, step):
    settings = {"training": {"held_out_share": 0.1}}
    said = refusal(rig, ROW | step, "begin integer cycle 0 put a 1 0 end", settings)
    assert said == "" if step else "the run holds steps out" in said


@pytest.mark.parametrize(
    ("other", "steps", "is_refused"),
    [
        ("rare", "output 0, other 0, output 9, other 5", True),
        ("rare", "output 4, other 0", True),
        ("k", "output 0, other 0, output 9, other 5", True),
        ("rare", "output 5, other 5, output 9, other 5, output 5, output 10, other 10", False),
        ("rare", "output 10, other 10, output 3, output 5, other 5", False),
    ],
)
def test_a_series_that_only_lags_behind_another_is_no_rewind(rig, other, steps, is_refused):
    turns = map(str.split, steps.split(", "))
    calls = " ".join(f"io {io} series begin {iteration(step)} end" for io, step in turns)
    said = refusal(rig, ROW, f"{calls} io other close io output", other={f"kinds.{other}.tile": "1, 1024"})
    assert "Close each iteration" in said if is_refused else said == ""


def test_a_rank_of_a_series_that_writes_no_attributes_is_refused(rig):
    calls = f"attribute __openPMD_internal/useModifiableAttributes 0 begin {iteration(0)} end"
    assert "leave out `attribute_writing_ranks`" in refusal(rig, ROW, calls)


def test_a_rank_follows_the_attributes_of_steps_in_which_it_puts_nothing(rig):
    """Or it would have a `dt` where its neighbours have None, and never share a batch with them."""
    steps = [f"begin attribute /data/{n}/dt {min(n, 9)} {iteration(n) * (n == 11)} end" for n in range(8, 12)]
    assert run_calls(rig, ROW, " ".join(["series", *steps]), "dt") == [(11, 11)]
    assert rig.samples("k")[0].attributes["/"]["dt"] is None
