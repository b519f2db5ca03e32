"""The small workload on real processes, and then its evidence falsified, to see each check fail."""

import copy
import json
import subprocess
import sys
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from benchmarks.goodput import summarize
from benchmarks.harness.drive import ROOT, run_workload
from benchmarks.harness.faults import Strike
from benchmarks.harness.figures import goodput_bytes_s, version_gaps_ms
from benchmarks.harness.workload import WORKLOADS, load_workload
from check.judge.measured import failures

SMALL = WORKLOADS / "small.toml"


def test_the_command_ends_with_its_figures(tmp_path):
    command = [sys.executable, "-m", "benchmarks", "goodput", "--workload", SMALL, "--no-peer"]
    command += ["--under", tmp_path, "--watched", "--trace"]
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True)
    result = json.loads(done.stdout.splitlines()[-1])
    assert result["failures"] == []
    assert result["promises_held"] is True
    assert result["faults"] == 1
    assert result["looks"] > 0
    assert result["offered_mb_s"] == pytest.approx(3 * result["ideal_mb_s"], rel=0.05)
    assert 0 < result["goodput_share"] <= 1
    assert result["goodput_mb_s"] == pytest.approx(result["goodput_share"] * result["ideal_mb_s"], abs=0.02)
    assert 0 < result["max_block_ms"] <= result["max_block_raw_ms"]
    assert result["max_version_gap_ms"] > 0
    assert result["max_sockets"] >= 3
    assert result["peak_memory_mb"] > 100
    assert "next Begin" in done.stdout
    assert [path.name for path in tmp_path.iterdir()] == ["goodput.json"]


def lose_a_drop(evidence):
    evidence.claims.dropped = evidence.claims.dropped[1:]


def drop_a_used_sample(evidence):
    evidence.claims.dropped = np.append(evidence.claims.dropped, evidence.claims.used[0])


def swap_a_used_sample_for_a_dropped_one(evidence):
    used, dropped = evidence.claims.used, evidence.claims.dropped
    used[0], dropped[0] = dropped[0], used[0]


def misplace_a_used_sample(evidence):
    evidence.claims.used_in[0] += 1


def pass_replays_off_as_fresh(evidence):
    for offer in evidence.offers:
        offer.fresh = np.ones(offer.size, bool)


def exceed_the_cap(evidence):
    offer, more = evidence.offers[0], evidence.workload.training.batch + 1
    offer.size = more
    offer.keys, offer.incarnations, offer.fresh = (
        np.resize(array, more) for array in (offer.keys, offer.incarnations, offer.fresh)
    )


def apply_a_missed_gradient(evidence):
    evidence.counted()[0].step.status = "missed"


def skip_a_version(evidence):
    moves = max((trainer.moves for trainer in evidence.trainers), key=len)
    del moves[next(i for i in range(1, len(moves)) if moves[i].how == moves[i + 1].how == "update")]


def diverge(evidence):
    weights = evidence.trainers[0].weights
    weights.append(msgspec.structs.replace(weights[0], digest=weights[0].digest ^ 1))


def excuse_missing_commits_by_an_earlier_outage(evidence):
    evidence.claims.commits.clear()
    everybody = [trainer.name for trainer in evidence.trainers]
    evidence.strikes.append(Strike("kill", everybody, evidence.opens_at - 1000, evidence.opens_at))


def commit_other_weights(evidence):
    evidence.claims.checkpoint_digest ^= 1


def block_a_rank(evidence):
    evidence.ranks[0].calls[1].ended += 0.501


def deliver_what_was_shed(evidence):
    for rank in evidence.ranks:
        rank.kept = rank.kept[:0]


def find_a_wrong_byte(evidence):
    evidence.trainers[0].problems.append("tiles.field has a wrong byte")


FALSIFICATIONS = [
    (find_a_wrong_byte, "has a wrong byte"),
    (lose_a_drop, "neither used nor dropped"),
    (drop_a_used_sample, "have two fates"),
    (swap_a_used_sample_for_a_dropped_one, "marked used, but were not applied"),
    (misplace_a_used_sample, "in the wrong version"),
    (pass_replays_off_as_fresh, "applied twice as fresh"),
    (pass_replays_off_as_fresh, "places that were for replayed ones"),
    (exceed_the_cap, "capped at"),
    (apply_a_missed_gradient, "in version None; the ledger has"),
    (skip_a_version, "with no load"),
    (diverge, "different states"),
    (commit_other_weights, "not what the trainers held"),
    (excuse_missing_commits_by_an_earlier_outage, "only 0 commits"),
    (block_a_rank, "was blocked"),
    (deliver_what_was_shed, "no receipt has them as kept"),
]


def test_an_honest_run_passes_and_no_falsified_one_does(tmp_path):
    """One test, because under pytest-xdist a shared fixture would repeat the run in every worker."""
    evidence = run_workload(load_workload(SMALL), tmp_path)
    assert failures(evidence) == []
    assert {"etcd", "keeper", "stager", "feeder", "trainer"} <= set().union(
        *(+s.sockets for s in evidence.sweeps)
    )

    for falsify, complaint in FALSIFICATIONS:
        falsified = copy.deepcopy(evidence)
        falsify(falsified)
        result = summarize(falsified)
        assert not result["promises_held"]
        assert any(complaint in failure for failure in result["failures"]), falsify.__name__

    # Work earns nothing if it ends after the window, or if the final checkpoint leaves it out.
    late = replace(evidence, opens_at=evidence.opens_at - evidence.workload.seconds)
    uncommitted = replace(evidence, claims=replace(evidence.claims, committed=0))
    assert goodput_bytes_s(evidence) > goodput_bytes_s(late) == goodput_bytes_s(uncommitted) == 0

    # A stall that lasts to the window's end is a gap too.
    stalled = replace(evidence, opens_at=evidence.opens_at + 1000)
    assert version_gaps_ms(stalled).max() > 500_000
