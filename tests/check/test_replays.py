"""The check's replays: which seeds have them, their files, and the judge's rules on written records."""

import pytest

from check.clients import saved
from check.judge import replaying
from check.judge.evidence import Evidence, Record
from check.mix import PLAIN, draw_mix
from headrace.replay.service import Replay, ReplayOptions

STEPS, KINDS = [3, 4], ["probes", "mesh"]
WHOLE = [(step, kind) for _ in range(2) for step in STEPS for kind in KINDS]


def test_two_seeds_in_eleven_replay_and_none_that_is_plain():
    drawn = {seed: way for seed in range(1, 34) if (way := draw_mix(seed, {})["replay"])}
    assert drawn == dict.fromkeys((10, 21, 32), "paced") | dict.fromkeys((11, 22, 33), "lossless")
    assert not draw_mix(11, PLAIN)["replay"]
    assert draw_mix(11, {})["settings"]["staging"]["stock"] == "memory"


@pytest.mark.parametrize("suffix", ["h5", "npz"])
def test_the_files_have_every_kind_and_replay_reads_them(tmp_path, suffix):
    every = {
        "rich": True,
        "by_id": suffix == "h5",
        "ghosts": True,
        "fields": ["field", "whole"],
        "targets": 3,
    }
    mix = draw_mix(1, PLAIN | every)
    for step in range(12):
        saved.write_step(tmp_path / f"{step}.{suffix}", puts := saved.puts(mix, 0, 5, 6, step))
    saved.write_kinds(tmp_path / "kinds.toml", mix, puts)
    replay = Replay(ReplayOptions(files=[f"{tmp_path}/%T.{suffix}"], declare=tmp_path / "kinds.toml"))
    kinds = ["probes", "mesh", "parts", "ghosted", "field", "whole"]
    assert [list(each) for each in replay.dry_run()] == [kinds] * 12


def evidence(puts=WHOLE, reason="no_target", events=(), ends="closed"):
    """A put every 10 s. `reason` is that of the first."""
    rank = [{"e": "files", "t": 0, "steps": STEPS, "kinds": KINDS, "epochs": 2}]
    for at, (step, kind) in enumerate(puts):
        name = {"rank": 0, "inc": at // 4, "step": step, "kind": kind, "first": 0}
        rank.append({"e": "put", "t": 10 * at, "n": 1} | name)
    fates = [[[0, 0, 3, "probes"], [[["dropped", reason], [0]]]]]
    final = {"closed": True, "export": {"tally": [[0, 1.0]]}, "fates": fates, "unrecorded": []}
    lives = {"rank-0.1": [*rank, {"e": ends, "t": 99}], "cluster": list(events)}
    return Evidence(Record({"replay": "lossless", "place": ""}, lives, {"final": final}))


def shown(t, lost):
    return {"e": "status", "t": t, "live": True, "phase": "running", "samples": {"dropped": {"lost": lost}}}


@pytest.mark.parametrize(
    ("case", "broken"),
    [
        ({}, set()),
        ({"puts": WHOLE[:2] + WHOLE[4:]}, {"Z1"}),
        ({"puts": WHOLE[:4]}, {"Z1"}),
        ({"puts": WHOLE[:4], "events": [{"e": "ending", "t": 35, "stop": True}]}, set()),
        ({"reason": "buffer_full"}, {"Z2"}),
        ({"reason": "lost", "events": [shown(1, 0), shown(5, 1)]}, {"Z3"}),
        ({"reason": "lost", "events": [shown(1, 0), shown(5, 1)], "ends": "aborted"}, set()),
        ({"reason": "lost", "events": [shown(1, 0), shown(69, 1)]}, set()),
    ],
)
def test_a_replay_that_skips_sheds_or_hides_a_loss_is_caught(case, broken):
    replaying.judge(ev := evidence(**case))
    assert set(ev.found) == broken


@pytest.mark.parametrize(
    ("said", "reason", "is_true"),
    [
        ("Samples were dropped as lost: see", "lost", True),
        ("Samples were dropped as lost: see", "no_target", False),
        ("Samples were dropped as no_target: see", "no_target", False),
        ("Samples may have been dropped as lost: see", "no_target", False),
        ("The trainers have gone before the replay's end", "lost", False),
        ("Step 3 lost samples as keep_rate: give", "keep_rate", False),
    ],
)
def test_a_replay_may_fail_only_for_what_the_records_show(said, reason, is_true):
    exit = {"life": "rank-0.1", "t": 99, "last": [said]}
    assert replaying.is_true_failure(evidence(reason=reason), exit) == is_true


def test_a_loss_of_what_was_put_later_explains_no_failure():
    exit = {"life": "rank-1.1", "t": -1, "last": ["Samples were dropped as lost: see"]}
    assert not replaying.is_true_failure(evidence(reason="lost"), exit)


@pytest.mark.parametrize(
    ("role", "updated_at", "is_true"),
    [("trainer", 5, True), ("stager", 5, True), ("trainer", 50, False), ("feeder", 5, False)],
)
def test_the_trainers_have_gone_only_if_none_trained(role, updated_at, is_true):
    events = [
        {"e": "exit", "t": 10, "life": f"{role}-0.1", "node": "n"},
        {"e": "spawn", "t": 120, "life": f"{role}-0.2", "node": "n"},
        {"e": "version", "t": updated_at, "how": "update"},
    ]
    exit = {"life": "rank-0.1", "t": 99, "last": ["The trainers have gone before the replay's end"]}
    assert replaying.is_true_failure(evidence(events=events), exit) == is_true


@pytest.mark.parametrize(
    ("reason", "is_shed", "explains"), [("no_feeder", False, True), ("ring_full", True, False)]
)
def test_puts_that_were_only_counted_are_judged_by_their_reason(reason, is_shed, explains):
    for ends, hidden in ("closed", {"Z3"}), ("aborted", set()):
        ev = evidence(ends=ends)
        ev.final["unrecorded"] = [[0, 1, 3, 4, 2, reason]]
        replaying.judge(ev)
        assert set(ev.found) == hidden | ({"Z2"} if is_shed else set())
    exit = {"life": "rank-0.2", "t": 99, "last": ["Samples were dropped as no_feeder: see"]}
    assert replaying.is_true_failure(ev, exit) == explains
    assert not replaying.is_true_failure(ev, exit | {"t": 39})  # that start had yet to put
