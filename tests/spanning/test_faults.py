"""Samples that span ranks, when feeders fail, rings fill, and boxes do not fit."""

from dataclasses import replace
from itertools import count
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace as replace_in

from headrace.core.attempts import RankAttempt
from headrace.core.census import misfit
from headrace.core.columns import POSITION
from headrace.core.messages import LentPieces, WantMorePieces, WantPieces
from headrace.core.settings.config import Config, SimulationSettings, TrainingSettings
from headrace.core.stored.records import Phase, Reason
from headrace.feeder.borrower import BORROWER_LINKS
from headrace.keeper.flow.atlas import AtlasMaker
from headrace.ring.claims import RingClaims
from tests.spanning import cases
from tests.spanning.cases import CASES, KIND, PAIR, Case, tiles, whole
from tests.spanning.nodes import Nodes, Play

FIELD = Case(whole(32, 32, **PAIR), (2, 2), nodes=4)
TILES = Case(tiles((32, 32), (8, 8), halo=1, periodic=True, **PAIR), (2, 2), nodes=4)
BOTH = pytest.mark.parametrize("case", [FIELD, TILES], ids=["field", "tiles"])


def all_but_the_last(case, steps):
    return {"sent": (steps - 1) * len(cases.corners(case)), "no_target": len(cases.corners(case))}


@BOTH
def test_a_pause_of_two_seconds_drops_nothing(case):
    play = Play(case)
    play.steps(range(10))
    play.nodes.feeders[1].process.pause()
    play.steps(range(10, 30))
    play.nodes.feeders[1].process.resume()
    play.steps(range(30, 35))
    assert play.finish() == all_but_the_last(case, 35)


@BOTH
@pytest.mark.parametrize("away_s", [0.0, 0.3, 2.0])
def test_an_heir_lends_again_and_gathers_again(case, away_s):
    play = Play(case)
    play.steps(range(10))
    play.nodes.run(1)  # so that nothing was sent and not yet recorded
    play.nodes.feeders[2].process.exit()
    play.steps(range(10, 20), away_s / 10)
    play.nodes.replace_feeder(2)
    play.steps(range(20, 25))
    assert play.finish() == all_but_the_last(case, 25)


def test_an_heir_does_not_lend_what_the_rank_has_written_over():
    play = Play(replace(FIELD, declared=whole(32, 32)))
    for feeder in play.nodes.feeders:
        feeder.sources[0].confirm = lambda: None  # as when the ledger lags: freed entries stay unsettled
    play.steps(range(8), 1.0)
    for node in range(4):
        play.nodes.replace_feeder(node)
    play.nodes.leader, play.nodes.reports = AtlasMaker(), {}  # which knows no mark
    play.nodes.run(0.26)
    play.nodes.has_leader = False
    play.nodes.run(0.5)
    for feeder in play.nodes.feeders:
        (loans,) = feeder.spanning._loans.values()
        assert not len(loans.boxes_of(0)) and loans.lack(0) == "piece_dropped"
    play.nodes.has_leader = True
    assert play.finish() == {"sent": 8}


@pytest.mark.parametrize("message", [WantPieces, LentPieces, WantMorePieces])
def test_a_link_that_breaks_in_the_middle_of_a_box_is_made_again(message, monkeypatch):
    monkeypatch.setattr("headrace.feeder.pieces.SLAB_BYTES", 100)
    monkeypatch.setattr("headrace.feeder.lender.PAGE_BYTES", 100)
    play = Play(FIELD)
    play.nodes.network.ambushes[message] = lambda end: end.snap()
    play.steps(range(3))
    assert play.finish() == all_but_the_last(FIELD, 3)
    assert not play.nodes.network.ambushes


def test_nothing_is_given_up_while_there_is_no_leader_or_no_stager_or_a_rank_is_slow():
    play = Play(FIELD)
    play.nodes.has_leader = False
    play.steps(range(3), 30)
    play.nodes.has_leader = True
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.steps(range(3, 6), 30)
    for feeder in play.nodes.feeders:
        feeder.is_sending = True
    for ranks in (0, 1, 2), (3,):
        for step in range(6, 12):
            play.put(step, ranks)
        play.nodes.run(60)
    assert play.finish() == all_but_the_last(FIELD, 12)


def test_memory_stays_flat_beside_a_dead_lender():
    play, held = Play(FIELD), []
    play.steps(range(5), 1.0)
    play.nodes.feeders[3].process.exit()
    for step in range(5, 300):
        play.put(step, (0, 1, 2))
        play.nodes.run(0.5)
        held.append(sum(len(f.sources[0].reader.unsettled(1 << 60)) for f in play.nodes.feeders[:3]))
    assert max(held[100:]) <= 3 * (2 * play.nodes.patience_s / 0.5 + 4)
    assert play.nodes.sentences == []
    play.nodes.replace_feeder(3)
    assert set(play.finish()) <= {"sent", "no_target", "piece_missing"}
    assert not any("sent" in fates for step, fates in play.nodes.fates().items() if step >= 4)


def test_a_lender_is_drained_while_an_owner_still_cannot_send():
    """Or the run could never give up the owner's samples, and close."""
    play = Play(replace(FIELD, declared=whole(32, 32)))
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.put(0)
    for rank in play.ranks:
        rank.close("finished")
    play.nodes.run(2)
    assert all(feeder.spanning.is_drained and feeder.spanning.holds_boxes for feeder in play.nodes.feeders)


def test_a_cut_between_two_feeders_costs_only_the_samples_that_cross_it():
    play = Play(replace(FIELD, declared=whole(32, 32)))
    play.nodes.network.cuts.append((frozenset({"sim-0"}), frozenset({"sim-1"})))
    play.steps(range(30))
    totals = play.finish()
    assert set(totals) == {"sent", "piece_missing"} and {put.rank for put in play.nodes.delivered} == {2, 3}
    assert play.nodes.sentences == []


def test_boxes_that_only_others_need_leave_half_of_the_ring_to_the_rank():
    nodes = Nodes(2)
    declared = tiles((64,), (32,))
    slow, other = (nodes.rank(n, n, ring_bytes=(1 << 20, 32768)[n], **declared) for n in range(2))
    nodes.feeders[0].is_sending = False  # so the mark stands still
    for step in range(100):
        slow.put(step, KIND, {"origin": (0,), "u": np.zeros((32, 4))})
        receipt = other.put(step, KIND, {"origin": (32,), "u": np.zeros((32, 4))})
        nodes.run(0.3)
        assert receipt.kept == 1


def test_a_step_whose_boxes_take_every_slot_does_not_keep_them_for_good():
    nodes = Nodes(1)
    rank = nodes.rank(0, 0, slots=24, **tiles((40,), (1,)))
    for step, boxes in enumerate([40, *[1] * 12]):
        for at in range(0, 40, 40 // boxes):
            receipt = rank.put(step, KIND, {"origin": (at,), "u": np.zeros(40 // boxes)})
        nodes.run(1)
    assert receipt.kept == 40 and nodes.sentences == []


def test_another_kinds_puts_that_find_no_slot_cost_no_joined_sample():
    nodes = Nodes(2)
    ranks = [nodes.rank(n, n, slots=64, **tiles((60,), (30,), halo=1, edge="repeat")) for n in range(2)]
    for step in range(5):
        for rank in ranks:
            assert rank.put(step, KIND, {"origin": (30 * rank.rank,), "u": np.zeros(30)}).kept
            others = [rank.put(step, "other", {POSITION: np.zeros((1, 1), int)}) for _ in range(100)]
            assert any(receipt.dropped for receipt in others)
        nodes.run(2)
    assert sum(put.kind == KIND for put in nodes.delivered) == 10


def test_a_box_that_was_not_copied_drops_what_spans_it_at_once_and_nothing_else():
    nodes, declared = Nodes(3), tiles((90,), (30,), halo=1, edge="repeat")
    ranks = [nodes.rank(n, n, ring_bytes=(1 << 20, 1 << 20, 1024)[n], **declared) for n in range(3)]
    for rank in ranks:
        rank.put(0, KIND, {"origin": (30 * rank.rank,), "u": np.zeros((30, 8))})
    nodes.run(1.5)
    assert nodes.totals() == {"sent": 1, "piece_dropped": 1, "ring_full": 1}
    assert nodes.sentences == []


def test_a_box_that_was_not_copied_is_the_reason_though_the_atlas_cannot_say_whom_to_ask():
    nodes, declared = Nodes(2), tiles((60,), (30,), halo=1, edge="repeat")
    ranks = [nodes.rank(n, n, ring_bytes=(1 << 20, 1024)[n], **declared) for n in range(2)]
    for rank in ranks:
        assert rank.put(0, KIND, {"origin": (30 * rank.rank,), "u": np.zeros((30, 4096))}).kept != rank.rank
        rank.close("finished")
    nodes.run(3 * nodes.patience_s)
    assert nodes.totals() == {"piece_dropped": 1, "ring_full": 1}


def test_a_stop_that_reaches_a_lender_first_is_the_reason():
    play = Play(replace(TILES, declared=tiles((32, 32), (8, 8), halo=1, periodic=True)))
    owner = max(range(4), key=lambda n: len(cases.calls(play.case, n, 0, 0)[0].owned))
    play.put(0, [owner])
    play.nodes.phase = Phase.DRAINING
    play.nodes.run(0.5)
    play.put(0, set(range(4)) - {owner})
    assert play.finish() == {"run_ended": 16}


def test_an_owner_has_few_links_however_many_lend():
    play, most = Play(Case(whole(40, 40), (8, 8), ranks=64, nodes=64)), []
    play.nodes.network.show = lambda end, _: most.append(end.process.sockets())
    play.steps([0])
    assert play.finish() == {"sent": 1} and max(most) == BORROWER_LINKS


def test_a_feeder_borrows_only_so_much_at_a_time_and_waiting_for_that_takes_no_patience(monkeypatch):
    monkeypatch.setattr("headrace.feeder.spanning.ROOM_BYTES", 10_000)
    play = Play(FIELD)
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.steps(range(40))
    play.nodes.run(60)
    assert all(feeder.backlog.load < 3 * 10_000 for feeder in play.nodes.feeders)
    assert sum(feeder.spanning.bytes_due_before(60) for feeder in play.nodes.feeders) > 30 * 8192
    for feeder in play.nodes.feeders:
        feeder.is_sending = True
    assert play.finish() == all_but_the_last(FIELD, 40)


def test_the_atlas_stays_the_same_while_the_boxes_do():
    play, atlases = Play(TILES), set()
    play.steps(range(3), 1.0)
    for step in range(3, 30):
        for rank in range(4):
            play.put(step, [rank])
            play.nodes.run(0.3)
            atlases.add(play.nodes.leader.atlas)
    assert len(atlases) == 1 and b"" not in atlases
    play.finish()
    assert (play.nodes.leader.atlas, play.nodes.leader.marks) == (b"", [])


def test_members_are_kept_apart_and_one_that_has_a_node_to_itself_costs_the_leader_nothing():
    nodes = Nodes(3, Config(simulation=SimulationSettings(ranks_per_member=2)))
    for number, node in enumerate((0, 1, 0, 1, 2, 2)):
        rank = nodes.rank(number, node, **whole(4))
        rank.put(0, KIND, {"origin": (number % 2 * 2,), "u": np.full(2, number)})
    nodes.run(0.9)
    assert [mark.history.member for mark in nodes.leader.marks] == [0, 1]
    got = sorted(np.frombuffer(each[0][1]["u"][2], int).tolist() for each in nodes.delivered.values())
    assert got == [[0, 0, 1, 1], [2, 2, 3, 3], [4, 4, 5, 5]]


def test_ranks_that_rewind_at_different_times_never_mix_their_attempts():
    case = CASES["rewinds"]
    play, lags = Play(case), (0, 3, 1, 5)
    for turn in range(len(case.steps) + max(lags)):
        for rank, lag in enumerate(lags):
            for attempt, step in case.attempts[turn - lag : turn - lag + 1] if turn >= lag else ():
                play.put(step, [rank], attempt)
        play.nodes.run(0.4)
    assert play.finish() == {"sent": 8, "no_target": 3}


def test_a_step_that_is_done_again_is_told_by_its_parts():
    play = Play(FIELD)
    for attempt, step in (0, 0), (0, 1), (1, 1), (1, 2):
        for rank in range(4):
            play.call(rank, *cases.calls(FIELD, rank, attempt, step), part=0)
    assert play.finish() == {"sent": 2, "no_target": 2}


def test_windows_that_are_partly_held_out_are_dropped():
    play = Play(FIELD, Config(training=TrainingSettings(held_out_share=0.3, held_out_steps=4)))
    play.steps(range(60))
    assert set(play.finish()) == {"sent", "held_out_overlap", "no_target"}


@pytest.mark.parametrize(("case", "steps"), [(FIELD, 400), (TILES, 120)], ids=["field", "tiles"])
@pytest.mark.parametrize("keep_rate", [0.03, 0.3])
def test_the_chances_add_up_and_no_kept_sample_lacks_a_box(case, steps, keep_rate):
    play = Play(case)
    play.nodes.keep_rate = keep_rate
    play.nodes.run(1)
    play.steps(range(steps), 0.05)
    totals, offered = play.finish(), steps * len(cases.corners(case))
    assert set(totals) <= {"sent", "keep_rate", "no_target"}
    assert set(play.nodes.chances.values()) == {keep_rate}
    spread = np.sqrt(offered * keep_rate * max(1, keep_rate * len(cases.corners(case))))
    assert abs(totals["sent"] - keep_rate * offered) < 3 * spread


def test_a_lender_whose_keep_rate_is_far_behind_lowers_the_chance():
    play = Play(FIELD)
    play.nodes.keep_rate, behind = 0.8, play.nodes.feeders[3]
    hear = behind.hear
    behind.hear = lambda news: hear(replace_in(news, keep_rate=0.125))
    play.nodes.run(1)
    play.steps(range(500), 0.05)
    assert set(play.finish()) <= {"sent", "keep_rate", "piece_dropped", "no_target"}
    assert set(play.nodes.chances.values()) == {0.125, 0.25}
    assert sum(1 / chance for chance in play.nodes.chances.values()) == pytest.approx(500, rel=0.25)


@BOTH
def test_an_attached_run_with_a_lower_keep_rate_takes_a_part_of_the_same_samples(case):
    play, attached = Play(case), Nodes(4)
    for first, other in zip(play.nodes.feeders, attached.feeders, strict=True):
        other.attach(first.rings[0], RingClaims(first.sources[0].reader).join(7))
    play.nodes.keep_rate, attached.keep_rate = 0.5, 1 / 16
    for step in range(-10, 200):
        if step >= 0:
            play.put(step)
        play.nodes.run(0.05)
        attached.run(0.05)
    for rank in play.ranks:
        rank.close("finished")
    attached.run(10)
    offered = sum(play.finish().values())
    assert set(attached.totals()) <= {"sent", "keep_rate", "no_target"}
    assert set(attached.chances.values()) == {1 / 16}
    assert abs(attached.totals()["sent"] - offered / 16) < 3 * np.sqrt(offered / 16)
    for put, samples in attached.delivered.items():
        assert samples.items() <= play.nodes.delivered[put].items()


def test_a_run_that_is_attached_late_learns_of_the_start_so_that_a_later_one_can_forget_it():
    play, attached = Play(Case(whole(8), (1,), ranks=1, nodes=1)), Nodes(1)
    play.steps(range(3))
    (first,), (other,) = play.nodes.feeders, attached.feeders
    other.attach(first.rings[0], RingClaims(first.sources[0].reader).join(7))
    play.steps(range(3, 6))
    other.sources[0].steer(1.0, False)
    other.sources[0].read()
    assert other.event_buffer.lives.openings == [(0, RankAttempt(1))]


def test_a_feeder_that_must_give_up_a_ring_frees_all_of_it_and_its_borrowers_are_told():
    play = Play(replace(FIELD, declared=whole(32, 32)))
    for step in range(20):
        play.put(step)
    play.nodes.run(0.01)
    feeder = play.nodes.feeders[0]
    feeder.spanning.drop(Reason.LAGGED, feeder.sources[0].reader)
    play.ranks[0].writer.reclaim()
    assert play.ranks[0].writer.extents.in_use == 0
    play.nodes.run(1.5)
    assert set(play.nodes.totals()) == {"lagged", "piece_dropped"}
    play.finish()


def put_boxes(boxes, declared, nodes=3, steps=3, **values):
    """Each box is an origin and its sizes, and has a rank of its own."""
    nodes = Nodes(nodes)
    ranks = [nodes.rank(n, n % len(nodes.feeders), **declared) for n in range(len(boxes))]
    for step in range(steps):
        for rank, (origin, sizes) in zip(ranks, boxes, strict=True):
            own = {name: by_rank[rank.rank] for name, by_rank in values.items()}
            rank.put(step, KIND, {"origin": origin, "u": np.zeros(sizes), **own})
    for rank in ranks:
        rank.close("finished")
    while not (nodes.run(0.1) or all(feeder.spanning.is_drained for feeder in nodes.feeders)):
        assert nodes.world.now < 3 * nodes.patience_s
    nodes.run(0.3)  # for the report that says so
    return nodes


@pytest.mark.parametrize("nodes", [1, 3])
@pytest.mark.parametrize(
    ("boxes", "reason", "words"),
    [
        ([((0, 0), (5, 6)), ((4, 0), (4, 6))], "boxes_differ", "ranks 0 and 1 overlap in the cell (4, 0)"),
        ([((0, 0), (4, 6)), ((0, 0), (4, 6))], "boxes_differ", "ranks 0 and 1 overlap in the cell (0, 0)"),
        (
            [((0, 0), (4, 6)), ((4, 0), (4, 2)), ((4, 3), (4, 3))],
            "piece_missing",
            "no box has the cell (4, 2), beside those of ranks 0, 1 and 2",
        ),
    ],
    ids=["overlap", "no-origins", "gap"],
)
def test_boxes_that_do_not_fit_get_one_sentence(nodes, boxes, reason, words):
    nodes = put_boxes(boxes, whole(8, 6), nodes, steps=6)
    (sentence,) = nodes.sentences
    assert sentence.startswith("At step 0 of the kind 'field', ") and words in sentence
    assert set(nodes.totals()) == {reason}


@pytest.mark.parametrize(
    ("boxes", "tiles_a_step"),
    [([((0,), (12,)), ((8,), (8,))], 5), ([((0,), (2,)), ((2,), (14,)), ((3,), (1,))], 4)],
    ids=["by-its-own-box", "by-another"],
)
def test_a_finished_tile_is_sent_though_a_later_box_of_its_node_overlaps_it(boxes, tiles_a_step):
    assert put_boxes(boxes, tiles((16,), (4,)), nodes=1, steps=2).totals() == {"sent": 2 * tiles_a_step}


def test_a_gap_of_whole_tiles_gets_its_sentence_though_no_sample_needs_it():
    nodes = put_boxes([((0,), (4,)), ((8,), (4,))], tiles((12,), (4,)))
    assert nodes.totals() == {"sent": 6} and "no box has the cell (4,)" in nodes.sentences[0]


def test_scalars_that_differ_are_named():
    nodes = put_boxes([((0,), (4,)), ((4,), (4,))], whole(8), time=(0.5, 0.25), size=(1, 1))
    assert nodes.totals() == {"boxes_differ": 3}
    assert all(
        "rank 0" in each and "rank 1" in each and "values of time:" in each for each in nodes.sentences
    )
    assert nodes.sentences


def test_boxes_of_another_start_or_other_fields_never_join():
    for start, dtype in (2, "f8"), (1, "i8"):
        nodes = Nodes(2)
        ranks = nodes.rank(0, 0, **whole(8)), nodes.rank(1, 1, start=start, **whole(8))
        for step in range(3):
            ranks[0].put(step, KIND, {"u": np.zeros(4)})
            ranks[1].put(step, KIND, {"origin": (4,), "u": np.zeros(4, dtype)})
        for rank in ranks:
            rank.close("finished")
        nodes.run(20)
        assert nodes.totals() == {"piece_missing": 3}
        assert "the same HEADRACE_START, rewinds, declaration and fields" in nodes.sentences[0]


@pytest.mark.parametrize("seed", range(30))
def test_the_cell_that_is_named_is_the_first_that_is_not_in_one_box(seed):
    random = Random(seed)
    case = Case(whole(*(random.randint(3, 6) for _ in range(1 + seed % 4))), (2,) * (1 + seed % 4))
    boxes = [[[c.start, c.stop] for c in cells] for _, cells in cases.boxes(case, 0)]
    assert misfit(case.domain, [(0, *(a for a, _ in box), *(b - a for a, b in box)) for box in boxes]) == ""
    for _ in range(2):
        axis = random.randrange(len(case.domain))
        random.choice(boxes)[axis] = sorted(random.sample(range(case.domain[axis] + 1), 2))
    counts = np.zeros(case.domain, int)
    for box in boxes:
        counts[tuple(slice(*ends) for ends in box)] += 1
    said = misfit(case.domain, [(0, *(a for a, _ in box), *(b - a for a, b in box)) for box in boxes])
    for cell in map(tuple, np.argwhere(counts != 1)[:1].tolist()):
        assert f"{'overlap in' if counts[cell] else 'no box has'} the cell {cell}" in said
    assert bool(said) == (counts != 1).any()


@pytest.mark.parametrize("later", [{}, PAIR], ids=["alone", "pairs"])
def test_ranks_that_can_afford_different_shares_drop_the_same_steps(later):
    """If each of 16 drew for itself, next to no field would be whole."""
    nodes, steps, declared = Nodes(4), 400, whole(16 * 8, **later)
    ranks = [nodes.rank(n, n % 4, **declared) for n in range(16)]
    for rank in ranks:
        kind = rank.draws.begin_kind(KIND, rank.kinds.declared[KIND].cut)
        kind.share = 0.5 + rank.rank / 40
        rank.draws._fitting = lambda *_, share=kind.share: (share, 1.0)
    for step in range(steps):
        for rank in ranks:
            rank.put(step, KIND, {"origin": (8 * rank.rank,), "u": np.zeros(8)})
        nodes.run(0.05)
    nodes.run(2)
    (chance,) = set(nodes.chances.values())
    assert chance == pytest.approx(1 - 0.5**0.5 if later else 0.5)
    assert set(nodes.totals()) <= {"sent", "deadline", "piece_dropped", "waiting"}
    assert nodes.totals()["sent"] / chance == pytest.approx(steps, rel=0.2)


def test_a_rank_that_is_short_of_time_copies_its_box_before_its_other_kinds():
    ticks = count()
    rank = Nodes(1).rank(0, 0, 64 << 20, 4096, now=lambda: 0.002 * next(ticks), **whole(8))
    for step in range(12):
        others = [rank.put(step, "rows", {"x": np.zeros((4, 4))}) for _ in range(60)]
        box = rank.put(step, KIND, {"u": np.zeros(8)})
        assert any("deadline" in each.dropped for each in others) and (box.kept or step < 2)
