"""Samples that span ranks on a running system: an ensemble and an attached run, under TLS."""

import os
import signal
import subprocess
import sys
from collections import Counter

import headrace
from tests.spanning import cases
from tests.spanning.simulate import CASE, STRETCH
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, Rig, samples, until

MEMBERS, TILES = 2, len(cases.corners(CASE))


def command(program, rig):
    return [sys.executable, "-m", f"tests.spanning.{program}", str(rig.notes.directory)]


def members_trained_on(rig, from_step):
    return {seen[0] for note in rig.notes.read("trained") for seen in note.seen if seen[1] >= from_step}


def test_two_runs_get_exact_samples_of_two_members_through_a_feeders_death(tmp_path):
    for name in "first", "second":
        (tmp_path / name).mkdir()
    rigs = first, second = Rig(tmp_path / "first"), Rig(tmp_path / "second")
    with (
        headrace.LocalRun(
            first.directory, simulation=command("simulate", first), training=command("training", first),
            ranks=CASE.ranks, feeders=4, members=MEMBERS, at_once=MEMBERS, env=ENV,
            settings={"run": {"tls": "all"}},
        ) as one,
        headrace.LocalRun(
            second.directory, training=command("training", second), attach=first.directory, env=ENV
        ) as two,
    ):  # fmt: skip
        until(lambda: len(first.notes.read("opened")) == MEMBERS * CASE.ranks)
        until(lambda: all(rig.notes.read("ready") for rig in rigs))
        until(lambda: all(headrace.status(rig.directory)["ranks"] == MEMBERS * CASE.ranks for rig in rigs))
        for stretch in range(2):
            first.notes.flag(f"go-on-{stretch}")
            until(lambda at=stretch * STRETCH: all(len(members_trained_on(r, at)) == MEMBERS for r in rigs))
        dead = one.pid("feeder-1")
        os.kill(dead, signal.SIGKILL)
        until(lambda: all(headrace.status(rig.directory)["lost_processes"] for rig in rigs))
        first.notes.flag("go-on-2")
        one.wait(PATIENCE_S)
        two.wait(PATIENCE_S)
    for rig in rigs:
        ledger = headrace.Ledger.open(rig.directory)
        rig.check_whatever_happened(ledger)
        assert not any(note.wrong for note in rig.notes.read("trained"))
        totals = ledger.totals()
        assert totals["offered"] == MEMBERS * TILES * (2 * STRETCH + 1)
        assert set(totals["dropped"]) <= {"no_target", "lost", "link_lost", "piece_dropped", "piece_missing"}
        trained = {tuple(seen) for note in rig.notes.read("trained") for seen in note.seen}
        used = Counter((rank // CASE.ranks, step) for rank, _, step, _, _ in samples(ledger, "used"))
        assert Counter(seen[:2] for seen in trained) == used


def test_an_overlap_is_named_in_status_and_in_the_audit(tmp_path):
    simulation = """import os, time, numpy as np, headrace
with headrace.Producer() as out:
    out.declare("f", domain=(8, 6), tile=(8, 6))
    out.put(0, "f", origin=(3 * out.rank, 0), u=np.zeros((5, 6)))
    while not os.path.exists(os.environ["HEADRACE_RUN"] + "/end"):
        time.sleep(0.1)
"""
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", simulation], ranks=2, feeders=2):
        (sentence,) = until(lambda: headrace.status(tmp_path)["box_errors"])
        assert "boxes of ranks 0 and 1 overlap in the cell (3, 0)" in sentence
        assert "overlap in the cell (3, 0)" in said("status", tmp_path)
        (tmp_path / "end").touch()
        until(lambda: headrace.status(tmp_path)["phase"] == "closed")
    assert sentence in said("audit", tmp_path)
    assert headrace.Ledger.open(tmp_path).totals()["dropped"] == {"boxes_differ": 1}


def said(verb, directory):
    return " ".join(
        subprocess.run([*HEADRACE, verb, directory], capture_output=True, text=True).stdout.split()
    )
