"""The check's own instruments, without Headrace."""

import os

import pytest

from check import records
from check.clients.model import Model, decode
from check.judge import buffers, gradients, pace
from check.judge.evidence import Evidence, Record
from check.mix import draw_mix


def gradient_of(weights):
    model = Model(rows=3, columns=512)
    sum(weight * model(column, 0) for column, weight in weights.items()).backward()
    return [layer.grad for layer in model.layers]


def evidence(lives, mix=None, **final):
    return Evidence(Record(mix or {}, lives, {"final": {"export": {"tally": [[1, 1]]}} | final}))


def test_a_mean_gives_each_gradients_share():
    weights = {16: 0.7, 300: 0.298, 511: 0.002}
    shares, uneven = decode(gradient_of(weights))
    assert dict(shares) == pytest.approx(weights) and uneven == 0


@pytest.mark.parametrize("where", [(0, 0, 0), (1, 2, 77), (2, 2, 511)])
def test_one_wrong_coordinate_anywhere_is_seen(where):
    layers = gradient_of({16: 0.5, 17: 0.5})
    layers[where[0]][where[1:]] += 0.01
    assert decode(layers)[1] > 0.004


def test_bfloat16_rounding_hides_not_even_one_sample_in_200():
    summed = [layer.bfloat16() for layer in gradient_of({16: 18, 17: 180, 18: 1})]
    shares = dict(decode([(layer / 199).float() for layer in summed])[0])
    tolerance = gradients.tolerance(evidence({}, {"bf16": True}))
    assert shares == pytest.approx({16: 18 / 199, 17: 180 / 199, 18: 1 / 199}, rel=tolerance)
    assert shares[16] != pytest.approx(19 / 200, rel=tolerance)


def test_a_torn_last_record_is_left_out(tmp_path):
    record = records.Recorder(path := tmp_path / "life")
    record("first")
    record("second")
    os.truncate(path, path.stat().st_size - 3)
    assert [event["e"] for event in records.read(path)] == ["first"]


@pytest.mark.parametrize(
    ("frozen_s", "waited_s", "blocked"), [(0, 0, True), (1.1, 0, False), (0, 1.1, False), (0.6, 0, True)]
)
def test_a_rank_is_excused_its_freezes_once_and_its_waits_for_a_core(frozen_s, waited_s, blocked):
    signal = {"e": "signal", "began": 10, "lives": ["rank-0.1"], "nodes": ["s0"]}
    cluster = [signal | {"t": 10, "signal": "SIGSTOP"}, signal | {"t": 10 + frozen_s, "signal": "SIGCONT"}]
    rank = [{"e": "step", "t": 12, "step": 0, "spent": [[10, 11.5, waited_s]]}]
    rank.append({"e": "stood still", "began": 10, "t": 10 + frozen_s})
    pace.judge(ev := evidence({"cluster": cluster, "rank-0.1": rank}))
    assert ("B1" in ev.found) == blocked


@pytest.mark.parametrize(
    ("burst", "dropped", "keep_rate", "fill", "struck", "words"),
    [
        (2400, 1500, 0.4, 0.1, "k0", None),
        (2400, 2300, 0.4, 0.1, "k0", "which left"),
        (2400, 2300, 0.4, 0.1, "t0", None),
        (2400, 1500, 1.0, 0.1, "t0", "no limit but memory"),
        (300, 10, 0.4, 0.1, "k0", "from a stock of at most"),
        (9000, 100, 1.0, 0.9, "k0", None),
        (300, 100, 1.0, 0.9, "k0", "no limit but memory"),
    ],
)
@pytest.mark.parametrize("reason", ["thinned", "buffer_full"])
def test_shedding_needs_a_buffer_at_its_limit(burst, dropped, keep_rate, fill, struck, words, reason):
    """Steps come every 8 s, trainers take 100 samples a second, and a node dies just after step 1."""
    sizes, rank, trainer, fates = [800, burst, 0], [], [], []
    for step, n in enumerate(sizes):
        put = {"rank": 0, "inc": 1, "step": step, "kind": "rows", "first": 0, "n": n, "dropped": {}}
        rank += [put | {"e": "put", "t": 8 * step}, {"e": "step", "t": 8 * step}]
        used = n - dropped * (step == 1)
        trainer += [
            {"e": "took", "t": 8 * step + i / 100, "samples": [[0, 1, step, "rows", i]]} for i in range(used)
        ]
        fates.append([[0, 1, step, "rows"], [[["used"], range(used)], [["dropped", reason], range(used, n)]]])
    status = {
        "e": "status",
        "live": True,
        "phase": "running",
        "keep_rate": keep_rate,
        "groups": [[{"fill": fill}]],
    }
    watch = [
        status | {"t": t, "asked": t, "samples": {"dropped": {reason: dropped * (t > 8.5)}}}
        for t in (8.4, 8.6)
    ]
    cluster = [
        {"e": "spawn", "t": 0, "life": "rank-0.1", "node": "s0"},
        {"e": "signal", "t": 8.3, "signal": "SIGKILL", "nodes": [struck]},
    ]
    lives = {"rank-0.1": rank, "trainer-0.1": trainer, "watch": watch, "cluster": cluster}
    buffers.judge(ev := evidence(lives, draw_mix(5, {}), closed=True, fates=fates))
    assert ev.checked["D13"]
    if reason == "buffer_full" and keep_rate < 1:  # a limit in steps does not excuse it
        words = "some as buffer_full"
    assert words in ev.found["D13"][0] if words else not ev.found
