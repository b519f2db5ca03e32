"""Each promise is broken on purpose in a real run, and the check must say so without Headrace's own audit."""

import pytest

from check.clients import native
from check.judge.verdict import examine
from tests.check import rig

pytestmark = rig.needs_namespaces

# Three trainers on two nodes, with a model whose gradients stream.
STREAMED = {"trainers": [[0, "rewrite", 16], [0, "accumulate", 24], [1, "ahead", 16]], "rows": 32}
STREAMED |= {"compute_s": 0.05}


def caught(found, promise, words):
    return any(words in text for text in found[promise])


@pytest.mark.skipif(not native.buildable(), reason="needs CMake and a C compiler")
def test_bugs_that_do_not_meet_are_each_caught_in_one_run(tmp_path):
    due = [
        ("slow put", "B1", "in step 5"),
        ("waiting put", "B1", "in step 9"),
        ("flipped bit", "I1", "x of rows"),
        ("spill", "Q1", "spill"),
        ("stale mesh", "I2", ": u of mesh"),
        ("stale mesh", "I3", "target/u of mesh"),
        ("wrong scalar", "I1", ": at of parts"),
        ("wrong scalar", "I4", "target/at of parts"),
        ("wrong origin", "I2", "position of mesh"),
        ("wrong declaration", "I2", "position of ghosted"),
        ("wrong declaration", "I2", "mesh has the attributes"),
        ("ignored strides", "I2", "u of ghosted is not what rank 0"),
        ("own average", "V13", "another average"),
        ("other weights", "V1", "version 22 is"),
        ("skipped version", "V2", "to version 32 without saying so"),
    ]
    ways = {"c_ranks": [0], "ghosts": True, "boxes": True, "targets": 3, "ema": True}
    plants = ",".join({plant for plant, *_ in due})
    found = examine(rig.record(tmp_path, rig.a_few_versions, plants, **ways)).found
    assert set(found) == {promise for _, promise, _ in due}
    assert [row for row in due if not caught(found, *row[1:])] == []


@pytest.mark.parametrize(
    ("plant", "promise", "words", "mix"),
    [
        ("lost gradient", "F2", "is not in the final model", {}),
        ("applied twice", "G1", "is in versions", {}),
        ("lost slice", "G2", "between slices", {}),
        ("wrong weight", "G3", "of version", {}),
        ("used stays unseen", "F5", "was fresh in 2", {}),
        ("other bits", "V1", "and on trainer", {}),
        ("unstored commit", "C7", "export failed", {}),
        ("partial sum added twice", "G3", "of version", {}),
        ("stale gradient", "G7", "what nobody stepped", STREAMED),
        ("wrong shadow", "V1", "and on trainer", STREAMED | {"rows": 48}),
    ],
)
def test_a_planted_bug_is_caught(tmp_path, plant, promise, words, mix):
    found = examine(rig.record(tmp_path, rig.a_few_versions, plant, **mix)).found
    assert caught(found, promise, words), {promise: texts[:2] for promise, texts in found.items()}


def test_with_nothing_planted_every_style_of_a_streamed_round_contributes(tmp_path):
    ev = examine(rig.record(tmp_path, rig.a_few_versions, "nothing", **STREAMED))
    assert ev.found == {}
    assert {ev.trainers[g["by"]]["style"] for g in ev.applied} == {"rewrite", "accumulate", "ahead"}


def test_no_wrong_step_is_kept_whoever_else_answers_and_a_change_outside_step_raises(tmp_path):
    ev = examine(rig.record(tmp_path, rig.wrong_steps))
    assert ev.found == {}
    assert len(ev.events["glitched"]) == 3 and ev.checked["V15"] == 1


def test_one_follower_with_a_wrong_bit_is_caught_and_so_is_one_that_is_told_of_a_false_commit(tmp_path):
    record = rig.record(tmp_path, rig.a_followed_restore, "followed bit", followers=4, ema=True)
    ev = examine(record)
    assert set(ev.found) == {"W1"} and {text.split()[0] for text in ev.found["W1"]} == {"follower-2.1"}
    assert ev.checked["W1"] > len(ev.found["W1"])
    record.claims["final"]["versions"][ev.events["followed commit"][-1]["v"]]["survives"] = False
    assert caught(examine(record).found, "W2", "and it was undone")


def test_a_commit_that_the_disk_forgot_is_caught(tmp_path):
    assert caught(examine(rig.record(tmp_path, rig.a_lone_keeper_forgets)).found, "C1", "shown as committed")


def test_a_commit_with_no_good_copy_stops_the_run_loudly(tmp_path):
    ev = examine(rig.record(tmp_path, rig.no_good_copy))
    assert any("checkpoint" in (e["error"] or "") for e in ev.events["status"])
    assert ev.events["version"][-1]["t"] < ev.events["spoilt"][0]["t"]
    assert caught(ev.found, "C7", "export failed")


def test_puts_that_are_only_counted_must_be_counted_right(tmp_path):
    record = rig.record(tmp_path, rig.more_puts_than_a_ring_has_records)
    assert examine(record).found == {}
    record.claims["final"]["unrecorded"][0][4] -= 1
    assert caught(examine(record).found, "D2", "unrecorded drops")
