"""The planner's model, by what must follow from it whatever its constants are."""

import json
import re
import subprocess
import sys

import pytest
from msgspec.structs import replace

from headrace.cli.plan import describe, predict
from headrace.cli.plan_round import Job, Network
from headrace.core.settings.config import Config, parse_config
from headrace.launch.rundir import create_run

SMALL = Job(64, 1, 6.3e6, 2.0, 65536, 8, 1_000_000, 128, 0.5)
TARGET = Job(4096, 8, 1.46e9, 20.0, 65536, 512, 1_000_000, 128, 0.05)
FAST = Network(3e9, 1e-4)


def test_only_an_overload_drops_anything():
    light = predict(Config(), replace(SMALL, step_bytes=1e5), FAST)
    assert (light.drop_rate, light.goodput_mb_s, light.warnings) == (0, 3.2, [])
    heavy = predict(Config(), SMALL, FAST)
    assert heavy.goodput_mb_s == pytest.approx(8 * 64 * 65536 / heavy.cycle_ms / 1000, rel=0.01)
    assert 2 / 3 < heavy.drop_rate < 0.7


def test_a_large_model_costs_twice_its_size_on_the_wire_at_any_scale():
    for trainers in (32, 128):
        job = replace(SMALL, trainers=trainers, parameters=100_000_000, layers=1)
        slow, fast = (predict(Config(), job, Network(speed, 0)).round_ms for speed in (5e7, 1e8))
        assert (slow - fast) / 1000 * 1e8 == pytest.approx(2 * 400e6, rel=0.05)


def test_two_cards_carry_a_large_models_round_as_one_of_twice_the_rate_does_with_more_sockets():
    two, large = parse_config(b'staging.cards = ["ib0", "ib1"]'), replace(SMALL, parameters=100_000_000)
    striped, doubled = predict(two, large, Network(1e8, 0)), predict(Config(), large, Network(2e8, 0))
    assert striped.round_ms == doubled.round_ms
    assert striped.sockets["stager"] == doubled.sockets["stager"] + 4 + 4  # to its peers; listeners
    assert predict(two, SMALL, Network(1e8, 0)).round_ms == predict(Config(), SMALL, Network(1e8, 0)).round_ms


def test_attached_runs_share_the_feeders_links_and_add_to_their_sockets_and_memory():
    job, thin = replace(SMALL, feeders=1, step_bytes=1e8, compute_s=0.05, parameters=1000), Network(1e7, 0)
    one, four = (predict(Config(), replace(job, runs=runs), thin) for runs in (1, 4))
    assert (one.goodput_mb_s, four.goodput_mb_s, four.limit) == (10, 2.5, "the feeders' links")
    assert four.memory_mb["simulation"] > one.memory_mb["simulation"]
    assert four.sockets.pop("feeder") > 2 * one.sockets.pop("feeder") and four.sockets == one.sockets


def test_bfloat16_shortens_a_round_and_latency_lengthens_it():
    halved = parse_config(b'training.wire_dtype = "bfloat16"')
    job, slow = replace(SMALL, compute_s=0.05), Network(1e8, 1e-4)
    usual = predict(Config(), job, slow).round_ms
    assert predict(halved, job, slow).round_ms < usual < predict(Config(), job, Network(1e8, 0.01)).round_ms


def test_int8_is_advised_only_where_the_links_limit_the_round():
    job, thin = replace(SMALL, parameters=25_000_000, compute_s=0.5), Network(125e6, 1e-4)
    wide, narrow = (predict(c, job, thin) for c in (Config(), parse_config(b'training.wire_dtype = "int8"')))
    assert f'"int8", a version would take {narrow.cycle_ms:,.0f} ms' in describe(wide, job)
    assert narrow.cycle_ms < wide.cycle_ms / 2
    assert narrow.advice == predict(Config(), job, Network(3e9, 1e-4)).advice == []


def test_one_slow_link_sets_the_pace_of_a_large_model():
    job = replace(SMALL, trainers=128, parameters=100_000_000, layers=1)
    all_slow, one_slow, none = (
        predict(Config(), job, network).round_ms
        for network in (Network(5e7, 0), Network(1e8, 0, 5e7), Network(1e8, 0, 2e8))
    )
    assert none == predict(Config(), job, Network(1e8, 0)).round_ms
    assert 1.7 * none < one_slow < all_slow


def test_four_times_the_nodes_need_at_most_twice_the_sockets():
    before = predict(Config(), TARGET, FAST).sockets
    after = predict(Config(), replace(TARGET, feeders=16384, trainers=2048), FAST).sockets
    assert before["stager"] < after["stager"]
    assert all(after[role] <= 2 * count for role, count in before.items())


def test_it_says_whether_a_disk_could_take_what_the_trainers_do(tmp_path):
    create_run(tmp_path, {})
    command = [
        sys.executable,
        "-m",
        "headrace",
        "plan",
        tmp_path,
        "--json",
        "--trainers",
        "20",
        "--disk-gb-s",
    ]
    roomy = json.loads(subprocess.check_output([*command, "1000"]))
    assert f"{roomy['goodput_mb_s'] * 0.0036:,.2f} TB an hour" in roomy["advice"][-1]
    slow = json.loads(subprocess.check_output([*command, str(roomy["goodput_mb_s"] / 4000)]))
    assert "only 25.0% of" in slow["advice"][-1]


def test_one_trainer_can_be_planned():
    assert predict(Config(), replace(SMALL, trainers=1, feeders=1), FAST).groups == 1


def test_a_backward_pass_hides_the_exchange_and_stepping_ahead_hides_the_optimizer():
    job, slow = replace(SMALL, parameters=25_000_000, compute_s=4.0), Network(1e8, 0)
    hidden, bare = (predict(Config(), replace(job, layers=n), slow).round_ms for n in (24, 1))
    assert hidden < 0.2 * bare
    general, ahead = (predict(Config(), replace(job, step_ahead=a), FAST) for a in (False, True))
    assert ahead.round_ms < 0.7 * general.round_ms
    assert ahead.model_copies == general.model_copies + 3


@pytest.mark.parametrize("parameters", [10**6, 10**8])
@pytest.mark.parametrize("batch", [128, 512, 4096])
def test_with_the_defaults_no_buffer_limits_the_target(parameters, batch):
    found = predict(Config(), replace(TARGET, parameters=parameters, batch=batch), FAST)
    assert not found.warnings and not found.limit.endswith("_mb")
    assert found.memory_mb["trainer"] < 0.6 * 256e3


def test_a_model_that_cannot_fit_is_named():
    (warning,) = predict(Config(), replace(SMALL, parameters=10**9, node_bytes=16e9), FAST).warnings[:1]
    assert "smaller model" in warning


@pytest.mark.parametrize(
    "settings",
    [
        {"staging.unseen_mb": 256, "simulation.ring_mb": 8},
        {"staging.memory_mb": 999, "simulation.memory_mb": 128},
    ],
)
def test_doing_what_the_warnings_say_ends_them(settings):
    def predict_with(pairs):
        lines = [f"{key} = {value}" for key, value in [("staging.reservoir_mb", 256), *pairs]]
        return predict(parse_config("\n".join(lines).encode()), TARGET, FAST)

    cramped = predict_with(settings.items())
    advice = [
        re.search(r"raise (\S+) from \S+ to at least (\d+)", text).groups() for text in cramped.warnings
    ]
    assert {setting for setting, _ in advice} == settings.keys()
    roomy = predict_with(advice)
    assert (roomy.warnings, roomy.limit) == ([], "what the trainers take")
    assert roomy.drop_rate < cramped.drop_rate
    assert roomy.memory_mb["trainer"] > cramped.memory_mb["trainer"]


def test_the_command_reads_the_run_and_its_options(tmp_path):
    create_run(tmp_path, {"staging": {"group_size": 5, "unseen_mb": 1}})
    command = [sys.executable, "-m", "headrace", "plan", tmp_path, "--trainers", "20"]
    found = json.loads(subprocess.check_output([*command, "--json"]))
    assert (found["groups"], found["width"], found["limit"]) == (4, 5, "staging.unseen_mb")
    assert found["warnings"][0] in subprocess.check_output(command, text=True)


def test_a_simulation_node_holds_whole_steps_until_their_last_target_however_little_is_kept():
    """Such a rank's ring was measured at 1,007 MB."""
    job = Job(1, 1, 201e6, 4.0, 1966e3, 1, 12, 1, 0.1, targets=4)
    assert 1007 <= predict(Config(), job, FAST).memory_mb["simulation"] <= 1.25 * 1007
    assert predict(Config(), replace(job, targets=0), FAST).memory_mb["simulation"] > 201
    assert predict(Config(), replace(job, targets=0, is_whole=False), FAST).memory_mb["simulation"] < 201
    assert any(
        "simulation.memory_mb" in text
        for text in predict(Config(), replace(job, node_bytes=3e9), FAST).warnings
    )


def test_matching_by_id_holds_one_step_more():
    job = Job(1, 1, 200e6, 4.0, 1966e3, 1, 12, 1, 0.1, targets=1)
    by_row, by_id = (predict(Config(), replace(job, matches_ids=each), FAST) for each in (False, True))
    assert by_id.memory_mb["simulation"] - by_row.memory_mb["simulation"] == pytest.approx(200, abs=1)


LARGE = replace(SMALL, parameters=10**9, compute_s=1.0, batch=1)


def test_trainers_that_share_a_node_share_its_stager_and_add_to_its_memory():
    apart, together = (
        predict(Config(), replace(LARGE, trainers=8 * n, trainers_per_node=n), FAST) for n in (1, 4)
    )
    assert (together.groups, together.width) == (apart.groups, apart.width)
    assert together.sockets["stager"] == apart.sockets["stager"] + 3
    assert together.memory_mb["trainer"] > apart.memory_mb["trainer"] + 3 * 16_000


def test_a_team_divides_a_replica_among_its_gpus_and_gives_its_stager_one_gradient():
    job = replace(LARGE, on_gpus=True)
    team = predict(Config(), replace(job, team=8), FAST)
    eight = predict(Config(), replace(job, trainers=64, trainers_per_node=8), FAST)
    assert (team.gpu_mb, eight.gpu_mb) == (4000, 32_000)
    assert team.model_copies == eight.model_copies - 7 * (1 + 3)  # a gradient, and a copy of the state
    on_cpus = predict(Config(), replace(LARGE, team=8), FAST)
    assert (on_cpus.gpu_mb, on_cpus.memory_mb["trainer"] - team.memory_mb["trainer"]) == (0, 16_000)
    assert "each GPU 4,000 MB" in describe(team, job)


def test_checkpoints_cost_less_goodput_the_rarer_they_are_and_the_advice_holds():
    def every(seconds):
        return predict(
            parse_config(b"training.checkpoint_every_s = %d" % seconds), replace(LARGE, batch=64), FAST
        )

    often = every(50)
    rare = every(int(re.search(r"checkpoint_every_s = (\d+)", often.advice[0])[1]))
    assert rare.checkpoint_share <= 0.03 < often.checkpoint_share
    assert rare.goodput_mb_s > often.goodput_mb_s and rare.checkpoint_mb_s < often.checkpoint_mb_s == 240
    assert not any("checkpoint" in text for text in rare.advice)
    assert often.checkpoint_s > 12e9 / FAST.link_bytes_s
