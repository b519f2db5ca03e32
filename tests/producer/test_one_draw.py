"""Whatever thins a step keeps the targets of what it keeps, and tells its odds."""

from collections import Counter
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace.core.stored.records import Dropped, Offered
from headrace.producer.budget import Stopwatch
from tests.clients.build import ROOT, need, run
from tests.producer.rig import World, each_client
from tests.producer.test_ring import drained

pytestmark = each_client
TICK_S = 50e-6
HEAVY = {f"f{n}": np.ones(4, "u1") for n in range(39)}  # each field takes a tick
LIGHT = {"id": np.arange(4)}
TILES, BY_ID = {"tile": (4,)}, {"bunch": 4, "target_after": 1, "match": "id"}
BOXES = {"plain": 32, "other": 8}  # all of the second fit a step
PAIRS = TILES | {"target_after": 1}


def ids(box):
    return {"id": np.arange(4) + 4 * box}


def build_ticking(tmp_path_factory, tick_s):
    need("cc")
    library, c = tmp_path_factory.mktemp("ticking") / "libticking.so", ROOT / "clients/c"
    options = f"-shared -fPIC -Wl,-Bsymbolic -D_GNU_SOURCE -DXXH_INLINE_ALL -DTICK_NS={tick_s * 1e9:.0f}"
    sources = *c.glob("src/*.c"), ROOT / "tests/clients/ticking.c"
    run("cc", *options.split(), f"-I{c}/include", *sources, "-o", library, "-lcrypto", "-lm")
    return library


@pytest.fixture(scope="module")
def ticking_library(tmp_path_factory):
    return build_ticking(tmp_path_factory, TICK_S)


@pytest.fixture(scope="module")
def timeless_library(tmp_path_factory):
    return build_ticking(tmp_path_factory, 0)


@pytest.fixture
def timeless_rank(tmp_path, client, request, monkeypatch):
    """No put of it takes any time, so only the ring's records thin a step, however slow the machine is."""
    monkeypatch.setattr("headrace.producer.producer.Stopwatch", lambda *_: Stopwatch(lambda: 0.0))
    monkeypatch.setattr("headrace.producer.producer.Random", lambda: Random(0))
    world = World(tmp_path, library=request.getfixturevalue("timeless_library") if client == "c" else None)
    yield drained(world)
    world.close()


@pytest.fixture
def make_rank(tmp_path, client, request, monkeypatch):
    stopwatch, worlds = Stopwatch(count(1.0, TICK_S).__next__), []
    monkeypatch.setattr("headrace.producer.producer.Stopwatch", lambda *_: stopwatch)
    monkeypatch.setattr("headrace.producer.producer.Random", lambda: Random(0))

    def make(settings):
        library = request.getfixturevalue("ticking_library") if client == "c" else None
        worlds.append(World(tmp_path, f"[simulation]\n{settings}", library=library))
        worlds[-1].feeder()  # which never runs, but spares each put the search for one
        return drained(worlds[-1])

    yield make
    for world in worlds:
        world.close()


def play(out, drain, steps, puts, numbered=()):
    """`puts` gives a step's kinds, boxes and fields. Returns each block's put and chance, and the drops."""
    sent, dropped = [], Counter()
    for step in range(steps):
        for kind, box, fields in puts(step):
            out.put(step, kind, origin=(4 * box,), **fields, **({"part": box} if kind in numbered else {}))
        for block in drain.blocks():
            sent.append((block.span.put, block.put.chance))
            block.put.answered(block, 5, taken=True)
        drops = [row for row in drain() if isinstance(row, Dropped) and row.span.put.step >= 3]
        dropped.update((row.span.put.kind, str(row.reason)) for row in drops)
    return sent, dropped


@pytest.mark.parametrize(
    ("settings", "how", "is_shuffled"),
    [
        *(("deadline_ms = 60", how, False) for how in (TILES, PAIRS, PAIRS | {"targets": 2}, BY_ID)),
        ("deadline_ms = 60", PAIRS, True),
        ("ring_mb = 0.06", TILES, False),
    ],
)
def test_kinds_keep_like_parts_with_their_targets_and_true_chances(make_rank, settings, how, is_shuffled):
    (out, drain), random, steps = make_rank(settings), Random(0), range(4, 124)
    out.declare("plain", **TILES)
    out.declare("other", **how)

    def puts(_):
        each = [(kind, box, HEAVY | ids(box)) for kind in BOXES for box in range(BOXES[kind])]
        return random.sample(each, len(each)) if is_shuffled else each

    sent, dropped = play(out, drain, steps.stop + 3, puts, ["other"] * (how == BY_ID))
    kept = []
    for kind, boxes in BOXES.items():
        chances = np.array([chance for put, chance in sent if put.kind == kind and put.step in steps])
        kept.append(len(chances) / boxes / len(steps))
        assert dropped[kind, "target_dropped"] <= 0.02 * len(chances)
        assert sum(1 / chances) == pytest.approx(boxes * len(steps), rel=0.25)
    assert 0.08 < min(kept) <= max(kept) < min(0.6, 1.5 * min(kept))


@pytest.mark.parametrize("how", [TILES, PAIRS])
def test_a_crowded_step_keeps_each_part_of_each_kind_alike_with_its_targets_and_odds(timeless_rank, how):
    (out, drain), boxes, steps = timeless_rank, 2400, range(3, 9)
    for kind in "ab":
        out.declare(kind, **how)
    puts = [(kind, box, LIGHT) for kind in "ab" for box in range(boxes)]
    sent, dropped = play(out, drain, steps.stop + 1, lambda _: puts)
    stands_for = Counter()
    for put, chance in sent:
        stands_for[put.kind, put.first * 2 // boxes] += (put.step in steps) / chance
    assert list(stands_for.values()) == pytest.approx([len(steps) * boxes / 2] * 4, rel=0.2)
    assert sum(stands_for.values()) == pytest.approx(len(steps) * len(puts), rel=0.1)
    assert {reason for _, reason in dropped} <= {"ring_full"}


def test_a_crowded_mesh_costs_no_particles_their_targets_and_tells_its_odds(timeless_rank):
    out, drain = timeless_rank
    out.declare("mesh", **TILES)
    for kind in "ions", "electrons":
        out.declare(kind, **BY_ID)
    puts = [("ions", 0, LIGHT), *(("mesh", box, LIGHT) for box in range(4500)), ("electrons", 0, LIGHT)]
    sent, dropped = play(out, drain, 10, lambda _: puts)
    assert {put.kind for put, _ in sent if put.step > 1} == {"mesh", "ions", "electrons"}
    assert {reason for _, reason in dropped} <= {"ring_full"}
    stands_for = sum(1 / odds for put, odds in sent if (put.kind, put.step) == ("mesh", 4))
    assert stands_for == pytest.approx(4500, 0.1)


@pytest.mark.parametrize(
    ("how", "kinds", "ring_mb"), [(TILES, "ab", 0.0175), (TILES, "abc", 0.0175), (BY_ID, "ab", 0.044)]
)
def test_large_arrays_that_do_not_fit_together_tell_their_true_chances(make_rank, how, kinds, ring_mb):
    (out, drain), steps = make_rank(f"ring_mb = {ring_mb}"), range(10, 210)
    for kind in kinds:
        out.declare(kind, **how)
    puts = [(kind, 0, LIGHT | {"x": np.ones((4, 2500), "u1")}) for kind in kinds]
    sent, dropped = play(out, drain, steps.stop + 1, lambda _: puts)
    for kind in kinds:
        stands_for = sum(1 / chance for put, chance in sent if put.kind == kind and put.step in steps)
        assert stands_for == pytest.approx(len(steps), rel=0.12)
    assert {reason for _, reason in dropped} == {"ring_full"}


def test_particles_that_are_only_counted_still_end_the_pairs_that_need_them(timeless_rank):
    out, drain = timeless_rank
    out.declare("mesh", **TILES)
    for kind in "ions", "electrons":
        out.declare(kind, **BY_ID)
    usual = [("ions", 0, LIGHT), ("electrons", 0, LIGHT)]
    crowded = [*usual, *(("mesh", box, LIGHT) for box in range(4100)), ("ions", 1, LIGHT)]
    sent, _ = play(out, drain, 3, lambda step: crowded if step == 1 else usual, ["ions"])
    assert [put.kind for put, _ in sent if not put.step] == ["electrons"]


def test_the_keep_rate_breaks_no_window_whose_box_has_become_empty(world):
    out, drain = drained(world)
    out.declare("beam", **BY_ID, targets=3)

    def puts(step):
        drain.source.steer(keep_rate=float(not step), stopped=False)
        return [("beam", box, {"id": np.arange(4 * (box == step % 4))}) for box in range(4)]

    assert [put.step for put, _ in play(out, drain, 5, puts, ["beam"])[0]] == [0]


def test_after_steps_with_time_for_few_boxes_the_first_are_not_certain(make_rank, client):
    if client != "c":
        pytest.skip("its clock does not go by the bytes: test_late.py has this case")
    out, drain = make_rank("deadline_ms = 60\nring_mb = 500")
    out.declare("mesh", tile=(1 << 16,))
    # A copy reads the clock by its runs of bytes, so the first takes long though it is small.
    slow, quick = (np.ones((1 << 16, 32), "u1")[:, ::stride][:, :12] for stride in (2, 1))
    sent, _ = play(
        out, drain, 7, lambda s: [("mesh", box, {"x": quick if s > 3 else slow}) for box in range(120)]
    )
    later = [chance for put, chance in sent if put.step > 4]
    assert later and max(later) < 1


def test_a_first_step_holds_time_back_to_count_its_later_boxes(make_rank):
    out, drain = make_rank("")
    out.declare("mesh", **TILES)
    kept = [out.put(0, "mesh", **LIGHT).kept for _ in range(2500)]
    spent_ms = [row.blocked_ms for row in drain() if isinstance(row, Offered)]
    assert 190 < spent_ms[kept.index(0)] < 300


@pytest.mark.parametrize("left", [1, 0])
def test_a_step_that_is_shed_in_part_keeps_its_pairs_as_particles_leave(world, left):
    out, drain = drained(world)
    out.declare("ions", **BY_ID)
    for step, box in np.ndindex(3, 2):
        drain.source.steer(float((step, box) != (0, 1)), False)
        out.put(step, "ions", part=box, id=8 * box + np.arange((2, left)[box] if step else 8))
    assert any(not block.span.put.step for block in drain.blocks())


@pytest.mark.parametrize("plain_boxes", [0, 10])
def test_pairs_in_a_small_ring_tell_their_true_chance(make_rank, plain_boxes):
    out, drain = make_rank("ring_mb = 0.008")
    out.declare("plain", **TILES)
    out.declare("pairs", **PAIRS)
    puts = [
        (kind, box, LIGHT) for kind, boxes in [("plain", plain_boxes), ("pairs", 60)] for box in range(boxes)
    ]
    sent, _ = play(out, drain, 62, lambda _: puts)
    chances = np.array([chance for put, chance in sent if put.kind == "pairs" and 10 <= put.step < 60])
    assert len(chances) < 2000 and sum(1 / chances) == pytest.approx(3000, rel=0.15)
