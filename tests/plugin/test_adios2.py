"""Unchanged ADIOS2 programs, in Python and C++, join a run of real processes through their XML files."""

import os
import re
import shlex
import signal
import sys

import pytest

import headrace
from tests.clients.build import ROOT, run
from tests.plugin import truth
from tests.plugin.rig import drops
from tests.system.rig import ENV, HEADRACE, until

PROMISED_MS = 500


def expected(python, cpp):
    found = {}
    for rank, writer in enumerate((python, cpp)):
        for step in writer.written:
            found |= truth.samples(rank, step, with_fortran=writer is cpp)
    return found


def test_every_sample_arrives_exact_however_it_was_put(rig):
    """The writers are two members of an ensemble, of one rank each."""
    running = rig.serve(2, ranks_per_member=1)
    reserving = truth.OUTPUT | {"reserve_mb": "16"}
    writers = rig.python(0), rig.cpp(1, reserving, HEADRACE_MEMBER=1, HEADRACE_RANK=0)
    for writer in writers:
        writer.write(4)
        assert writer.close() == ""
    ledger, written = rig.finish(running), expected(*writers)
    had = rig.check(ledger, written)
    assert written.keys() - had == {key for key in written if key[0] == "window" and key[2] >= 20}
    assert set(ledger.totals()["dropped"]) == {"no_target"}
    assert list(ledger.endings().values()) == ["finished"] * 2
    for sample in rig.samples("mesh"):
        assert sample.attributes == {"temperature": {"unit": 'e"V'}, "u": {}, "/": {"code": "plain"}}
    assert {put.rank for put in ledger.lots(member=1)} == {1}
    assert list(rig.root.glob("*.bp")) == []


def test_a_paused_and_then_killed_feeder_neither_blocks_nor_harms_the_writers(rig):
    running, writers = rig.serve(2, ring_mb=24), (rig.python(0), rig.cpp(1))

    def write(steps):
        for writer in writers:
            writer.write(steps)

    def see_used(step):
        until(
            lambda: {s.rank for s in rig.notes.read("sample") if (s.kind, s.step) == ("mesh", step)} == {0, 1}
        )

    write(1)
    see_used(0)
    os.kill(running.pid("feeder-0"), signal.SIGSTOP)
    write(8)  # more than a ring holds
    os.kill(running.pid("feeder-0"), signal.SIGCONT)
    see_used(10)
    write(1)
    running.hold("feeder-0")
    os.kill(running.pid("feeder-0"), signal.SIGKILL)
    write(2)
    running.release("feeder-0")
    see_used(100)
    write(1)
    see_used(120)
    assert [writer.close() for writer in writers] == ["", ""]

    ledger = rig.finish(running)
    rig.check(ledger, expected(*writers))
    assert drops(ledger)["big", 80] == {"ring_full"}
    assert list(ledger.endings().values()) == ["finished"] * 2
    print("The writers' longest steps, in ms:", [round(max(writer.raw_ms), 1) for writer in writers])
    assert max(ms for writer in writers for ms in writer.unexcused_ms) < PROMISED_MS
    assert ledger.max_block_ms(raw=False) < PROMISED_MS


def test_a_step_too_large_to_gather_in_time_is_dropped_on_the_record(rig):
    """The writer puts `T`, then a GB, then `id` and `big`, and overwrites or unmaps each at once."""
    running = rig.serve(1, deadline_ms=200, ring_mb=4096)
    kinds = {key: value for key, value in truth.OUTPUT.items() if "window" not in key}
    writer = rig.cpp(0, kinds | {"kinds.vast.take": "huge", "kinds.vast.tile": "16384, 16384"})
    writer.write()
    writer.write(line="huge")
    assert writer.close() == ""
    ledger = rig.finish(running)
    written = truth.samples(0, 0, True) | truth.samples(0, 10, True) | {("vast", 0, 10, 0, 0): {}}
    rig.check(ledger, {key: fields for key, fields in written.items() if key[0] != "window"})
    assert [drops(ledger)[kind, 10] for kind in ("vast", "bunches", "rows", "big")] == [{"deadline"}] * 4
    assert ledger.max_block_ms() >= 100  # the time spent on gathering is counted
    assert max(writer.unexcused_ms) < PROMISED_MS


MISTAKES = [
    ({}, "Say what to take"),
    ({"kinds.k.tiles": "4, 6"}, "Correct the parameter kinds.k.tiles"),
    ({"kinds.k.tile": "4 x 6"}, "Give the parameter kinds.k.tile as whole numbers"),
    ({"kinds.k.take": "t"}, "There is no 't', only 'T', 'big'"),
    ({"kinds.k.take": "T, id"}, "Put 'T' and 'id' in the same blocks"),
    ({"kinds.k.take": "u"}, "a block has only a part of 'u' along axis 1"),
    (
        {"kinds.k.take": "T", "kinds.k.tile": "4, 6", "kinds.k.halo": "1", "kinds.k.edge": "repeat"},
        "Give `ghosts` as wide as the `halo`",
    ),
    ({"kinds.k.take": "T", "kinds.k.tile": "8, 6"}, "at step 0. Give a mesh at least as large as its tile"),
    ({"kinds.k.take": "id", "kinds.k.tile": "2, 2"}, "Give a `tile` and `axes` that 'id' has"),
    ({"kinds.k.take": "T", "kinds.k.scalars": "mu"}, "Write 'mu' on every rank"),
    ({"kinds.k.take": "id", "kinds.k.scalars": "T"}, "only a single number, not 'T'"),
    ({"kinds.k.take": "T", "step": "time"}, "Name as `step` an integer"),
    ({"kinds.k.take": "huge"}, "put it from the host's memory"),
]


def test_a_mistake_is_said_once_and_ends_the_rank_in_the_ledger_but_not_the_program(rig):
    running = rig.serve(len(MISTAKES) + 1)
    for rank, (parameters, advice) in enumerate(MISTAKES):
        writer = rig.rank(
            rank, rig.built / "writer", rig.xml(rank, output=parameters, fortran=truth.FORTRAN), 0
        )
        writer.write(2, "unreadable")
        (said,) = writer.close().splitlines()
        assert said.startswith("headrace: ") and advice in said
    failing = rig.rank(
        len(MISTAKES), rig.built / "writer", rig.xml("failing", output=truth.OUTPUT, fortran=truth.FORTRAN), 0
    )
    failing.write()
    print("fail", file=failing.process.stdin)
    failing.close(exit_code=3)
    until(lambda: len(headrace.Ledger.open(rig.directory).endings()) == len(MISTAKES) + 1)
    ledger = headrace.Ledger.open(rig.directory)
    assert set(ledger.endings().values()) == {"aborted"}
    assert {put.rank for put in ledger.lots()} == {len(MISTAKES)}
    assert not running.closed


@pytest.mark.parametrize("has_run", [False, True])
def test_a_writer_runs_to_its_end_with_no_run_or_no_feeder(rig, has_run):
    if has_run:
        run(*HEADRACE, "init", rig.directory)
    writer = rig.cpp(0)
    writer.write(3)
    said = writer.close()
    assert said == "" if has_run else "headrace init" in said
    assert max(writer.unexcused_ms) < PROMISED_MS


def test_the_guides_example_trains(rig):
    guide = (ROOT / "docs/guides/adios2-and-openpmd.md").read_text()
    for name in ("heat.py", "adios2.xml", "learn.py"):
        (rig.root / name).write_text(re.search(rf"`{name}`.*?```\w+\n(.*?)```", guide, re.DOTALL)[1])
    programs = ["--simulation", f"{sys.executable} heat.py", "--training", f"{sys.executable} learn.py"]
    run(*HEADRACE, "run", rig.directory, *programs, cwd=rig.root, env=os.environ | ENV | rig.variables)
    ledger = headrace.Ledger.open(rig.directory)
    assert ledger.audit() == []
    assert (ledger.totals()["used"], ledger.totals()["dropped"]) == (19 * 16, {"no_target": 16})


DRIVER = """
import os, sys, adios2, numpy as np
def write(stream, value):
    stream.begin_step()
    stream.write("T", np.full(4, value, "f4"), [4], [0], [4])
    stream.end_step()
opened = []
for member in range(2):
    os.environ["HEADRACE_MEMBER"] = str(member)
    adios = adios2.Adios(sys.argv[1])
    opened.append((adios, stream := adios2.Stream(adios.declare_io("output"), f"{member}.bp", "w")))
    for step in range(3):
        write(stream, 10 * member + step)
    if sys.argv[2] == "in turn":
        stream.close()
if sys.argv[2] == "mixed":
    write(opened[0][1], 3)
"""


@pytest.mark.parametrize(("how", "members_finish"), [("in turn", "true"), ("mixed", "false")])
def test_a_driver_runs_one_member_after_another_in_one_process(rig, how, members_finish):
    running = rig.serve(2, ranks_per_member=1)
    told = {"step": "@count", "members_finish": members_finish}
    xml = rig.xml(0, output={"kinds.k.tile": "4", "kinds.k.target_after": "1"} | told)
    said = rig.rank(0, sys.executable, "-c", DRIVER, xml, how).close()
    assert ("Close each of a member's files" in said) == (how == "mixed")
    until(lambda: running.status()["samples"]["used"] == 4)
    headrace.stop(rig.directory)
    endings = [ending for _, ending in sorted(rig.finish(running).endings().items())]
    assert endings == (["unknown", "aborted"] if how == "mixed" else ["finished", "finished"])
    states = [member.state for member in headrace.Ledger.open(rig.directory).members()]
    assert states == [ending.replace("aborted", "failed") for ending in endings]
    pairs = sorted((s.rank, s.step, s.fields["T"][0], s.fields["target/T"][0]) for s in rig.samples("k"))
    assert pairs == [(0, 0, 0, 1), (0, 1, 1, 2), (1, 0, 10, 11), (1, 1, 11, 12)]


LEAVING = """
import os, sys, adios2, numpy as np
adios = adios2.Adios(sys.argv[1])
stream = adios2.Stream(adios.declare_io("output"), "out.bp", "w")
stream.begin_step()
stream.write("T", np.ones(4, "f4"), [4], [0], [4])
stream.end_step()
if sys.argv[2] == "unknown":
    stream.close()
os._exit(0)
"""


@pytest.mark.parametrize("ending", ["unknown", "died"])
def test_a_rank_that_leaves_unseen_has_died_only_if_it_had_a_file_open(rig, ending):
    """A forked child of `multiprocessing` leaves so. The launcher has the status, which was 0."""
    xml = rig.xml(0, output={"kinds.k.tile": "4"})
    simulation = shlex.join([sys.executable, "-c", LEAVING, str(xml), ending])
    training = f"{sys.executable} -m tests.bridge.training {rig.notes.directory}"
    programs = ["--simulation", simulation, "--training", training]
    run(*HEADRACE, "run", rig.directory, *programs, cwd=rig.root, env=os.environ | ENV | rig.variables)
    assert list(headrace.Ledger.open(rig.directory).endings().values()) == [ending]
