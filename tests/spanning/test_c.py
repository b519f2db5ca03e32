"""The C library: the table of cases, and the same refusals and entries as the Python rank's."""

from collections import deque
from dataclasses import replace
from functools import partial
from random import Random

import numpy as np
import pytest

from headrace import HeadraceError, Producer
from headrace.core.samples import Permutation, PutId
from headrace.core.stored.records import Reason
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring import anchors
from headrace.ring.declaration import declare, read_recipe
from headrace.ring.layout import CUT_REASONS, NO_SLOT, Geometry, PutEntry
from headrace.ring.reader import RingReader
from tests.clients.native import NativeProducer
from tests.meshes.bench import MB
from tests.spanning import cases
from tests.spanning.cases import CASES, KIND, PAIR, WINDOW, tiles, whole
from tests.spanning.others import SEED, Stage, at_once, make_run, with_ring
from tests.spanning.test_declaring import WRONG_BOXES, WRONG_DECLARATIONS


@pytest.fixture
def openers(clients, tmp_path):
    """For C, and for Python."""
    return partial(NativeProducer, clients.library, tmp_path), partial(Producer, tmp_path)


def play(case, config, openers, keep_rate=1.0):
    """The ranks use the openers by turns."""
    stage, outs = Stage(case, config), []
    stage.nodes.keep_rate = keep_rate
    for rank in range(case.ranks):
        out, ring = with_ring(partial(openers[rank % len(openers)], rank=rank))
        out.declare(KIND, **case.declared)
        stage.attach(rank, ring)
        outs.append(out)
    stage.nodes.run(1)

    def put(rank, calls):
        for call in calls:
            assert outs[rank].put(call.step, KIND, origin=call.origin, **call.values).offered == len(
                call.owned
            )

    stage.play(put)
    at_once(out.close for out in outs)
    return stage


@pytest.mark.parametrize("name", CASES)
def test_every_sample_is_as_numpy_cuts_it(name, openers, tmp_path):
    play(CASES[name], make_run(tmp_path), openers[:1]).check_that_all_arrived()


@pytest.mark.parametrize("name", ["coarse-tiles", "channels-first", "ghosts", "moving-whole", "rewinds"])
def test_the_boxes_of_c_and_python_ranks_join(name, openers, tmp_path):
    play(CASES[name], make_run(tmp_path), openers).check_that_all_arrived()


def test_under_a_keep_rate_c_and_python_ranks_keep_the_same_steps(openers, tmp_path):
    case = replace(CASES["moving-whole"], steps=tuple(range(80)))
    stage = play(case, make_run(tmp_path), openers, keep_rate=0.125)
    kept = [step for step in range(74) if anchors.common_draw(SEED, 0, KIND, step) < 0.125]
    assert kept and stage.finish() == {(0, step, (0, 0)) for step in kept}


def test_it_refuses_what_python_does(openers, tmp_path, monkeypatch):
    make_run(tmp_path)
    out = openers[0](rank=3)
    for declared, words in WRONG_DECLARATIONS:
        if np.ndim(declared.get("domain", ())):  # or else C cannot express it
            with pytest.raises(ValueError, match=words):
                out.declare(KIND, **declared | ({"coarsen": -1} if declared.get("coarsen") == 0 else {}))
    out.declare(KIND, **whole(8, 6, coarsen=2))
    for origin, array, words in WRONG_BOXES:
        with pytest.raises(ValueError, match=words):
            out.put(5, KIND, origin=origin, u=array)
    for rows in 0, 4, 0:
        out.put(5, KIND, u=np.zeros((rows, 6)))
    with pytest.raises(ValueError, match="an `origin` of its own"):
        out.put(5, KIND, u=np.zeros((4, 6)))
    with pytest.raises(ValueError, match="before its first put"):
        out.declare(KIND, **whole(8, 6))
    out.declare("ghosts", **whole(8, ghosts=2))
    with pytest.raises(ValueError, match="have their `ghosts`"):
        out.put(5, "ghosts", u=np.zeros(3))

    monkeypatch.delenv("HEADRACE_START")
    with pytest.raises(HeadraceError, match="Set HEADRACE_START"):
        openers[0](rank=4).declare(KIND, **whole(8))
    with (tmp_path / "run.toml").open("a") as file:
        file.write('\n[drops]\npolicy = "weighted"\nrank_weights = {"9" = 2.0}')
    with pytest.raises(ValueError, match="rank_weights"):
        openers[0](rank=5).declare(KIND, **whole(8))


class Twin:
    """A rank's ring, and a feeder that only reads its entries, and settles them when it is told to."""

    def __init__(self, config, ring, put):
        self._config, self._put, self.reader, self._unsettled = config, put, RingReader(ring), deque()

    def put(self, step, **values):
        """Returns all that twins must agree in. Each keeps of its samples as its own permutation says."""
        receipt, reader, entry = self._put(step, values), self.reader, None
        while reader.unread:
            place, entry = reader.next()
            self._unsettled.append(place)
        if not isinstance(entry, PutEntry):
            assert receipt.dropped == ({"ring_full": receipt.offered} if receipt.offered else {})
            return {"samples": receipt.offered, "first": receipt.first, "chunk": "counted"}
        recipe, reason = read_recipe(reader.name(entry)[1]), CUT_REASONS[entry.cut_reason]
        draw = anchors.common_draw(SEED, self._config.simulation.member_of(reader.rank), KIND, step)
        put = PutId(reader.rank, entry.incarnation, step, KIND, entry.samples, entry.first)
        wanted = anchors.wanted_of(recipe.cut, Permutation(SEED, put), entry.keep_share, draw)
        assert entry.wanted == (entry.samples if reason is Reason.RUN_ENDED else wanted)
        chunk = None if entry.first_chunk == NO_SLOT else reader.chunk(entry.first_chunk, place.serial)
        placing = bytes(reader.data(chunk)[: 16 * recipe.cut.axes]) if chunk else b""
        form = "none" if not chunk else "placing" if chunk.nbytes == len(placing) else "copy"
        is_kept = form == "copy" and draw < entry.odds
        assert receipt.kept == entry.kept == entry.wanted * is_kept
        seen = {
            name: getattr(entry, name) for name in ("samples", "first", "nbytes", "keep_share", "odds", "box")
        }
        seen |= {"recipe": recipe, "chunk": form, "placing": placing, "room": chunk and chunk.nbytes}
        return seen | {"reason": None if is_kept else reason}

    def settle(self, but=0):
        while len(self._unsettled) > but:
            self.reader.mark_settled(self._unsettled.popleft(), True)


def in_c(config, opener, declared):
    out, ring = with_ring(opener)
    out.declare(KIND, **declared)
    return out, Twin(config, ring, lambda step, values: out.put(step, KIND, **values))


class Twins:
    """The Python rank's clock stands still, or it would be short of time long before C."""

    def __init__(self, config, opener, declared):
        (self.out, c), geometry, room = (
            in_c(config, opener, declared),
            Geometry(),
            int(config.simulation.ring_mb * MB),
        )
        ring = bytearray(geometry.data_at + room)
        rank = Rank(config, c.reader.rank, ring, geometry, Stopwatch(lambda: 0.0), Random(0))
        rank.writer.note_start(1)
        rank.declare(KIND, declare(**declared))
        self.both, self.seen = [c, Twin(config, ring, lambda step, values: rank.put(step, KIND, values))], []

    def put(self, step, **values):
        c, python = (twin.put(step, **values) for twin in self.both)
        assert c == python, f"at step {step}"
        self.seen.append(c)

    def steer(self, keep_rate, stopped=False, unsettled=0):
        for twin in self.both:
            twin.reader.steer(keep_rate, stopped)
            twin.settle(unsettled)

    def all_of(self, name):
        return {each.get(name) for each in self.seen}


@pytest.mark.parametrize(
    "name", ["coarse-tiles", "ghosts", "moving-whole", "ranks-with-no-box", "moving-tiles"]
)
def test_the_entries_are_pythons_at_any_keep_rate_and_through_rewinds(name, openers, tmp_path):
    weights = '[drops]\npolicy = "weighted"\nkind_weights = {field = 1.5}'
    config = make_run(tmp_path, f"ring_mb = 32\nranks_per_member = 8\n{weights}")
    case, random, step = replace(CASES[name], moves_every=3), Random(name), 0
    twins = Twins(config, partial(openers[0], rank=1, member=2), case.declared)
    for number in range(300):
        step = max(0, step + random.choice([1] * 20 + [2, 0, -3]))
        for part, call in enumerate(cases.calls(case, 1, 0, step)):
            keep_rate = random.choice([0, 0.001, 0.01, 0.01, 0.03, *[0.1, 1] * (number > 150)])
            twins.steer(keep_rate, stopped=number > 290)
            twins.put(step, origin=call.origin, part=part, **call.values)
    assert twins.all_of("chunk") >= {"copy", "placing"} and len(twins.all_of("box")) > 10


@pytest.mark.parametrize("later", [{}, PAIR, WINDOW], ids=["alone", "pair", "window"])
@pytest.mark.parametrize("keep_rate", [1.0, 0.25])
def test_so_they_are_when_room_is_short(later, keep_rate, openers, tmp_path):
    """The last steps are too large for any window."""
    twins = Twins(make_run(tmp_path, "ring_mb = 1"), partial(openers[0], rank=0), whole(1 << 20, **later))
    for step in range(120):
        twins.steer(keep_rate, unsettled=60 if step < 90 else 0)
        for box in range(2):
            twins.put(step, origin=box << 19, u=np.zeros(7_000 if step < 110 else 70_000))
    assert len(twins.all_of("odds")) > 5 and 0 in twins.all_of("odds")


def test_and_when_slots_are(openers, tmp_path):
    twins = Twins(make_run(tmp_path), partial(openers[0], rank=0), tiles((20_000,), (7,), **PAIR))
    for step, boxes in enumerate([1200] * 8 + [1600, 1600, 3, 3]):
        twins.steer(1.0, unsettled=3000 * (step < 8))
        for box in range(boxes):
            twins.put(step, origin=5 * box, u=np.zeros(5))
    assert twins.all_of("chunk") == {"copy", "placing", "counted"} and twins.all_of("odds") > {None, 0, 1}


def test_a_rank_that_is_short_of_time_goes_by_the_common_draw(openers, tmp_path):
    """No core copies 128 MB in a millisecond. `Twin` holds each put against the draw."""
    config, box = make_run(tmp_path, "deadline_ms = 1\nring_mb = 512"), np.ones(2 * MB, "u1")
    (_, twin), seen = in_c(config, partial(openers[0], rank=0), tiles((128 * MB,), (1 << 16,))), []
    for step in range(12):
        twin.settle()
        seen += [twin.put(step, origin=at * len(box), u=box) for at in range(64)]
        assert len({each["odds"] for each in seen[-64:]}) == 1
    assert {each["reason"] for each in seen} - {None} == {Reason.DEADLINE}
    assert {each["chunk"] for each in seen} - {"copy"} == {"placing"}
    assert 0 < min(each["odds"] for each in seen) < 1
