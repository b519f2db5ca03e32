"""Work on a reservoir that is larger than a turn, and what can be drawn while it goes on."""

import gc
from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, SampleSet, Span
from headrace.core.stored.eras import Era, Use
from headrace.core.stored.records import Retraining
from headrace.core.stored.undoing import Undone
from headrace.stager.past.choices import FairDraw
from headrace.stager.samples.blocks import LISTED, BlockPool, StoredBlock, count_of
from headrace.stager.samples.chores import BLOCKS_A_TURN
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.samples.non_finite import Strikes
from headrace.stager.samples.put_index import PutIndex
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.spoilt_scores import SPOILT, SpoiltScores
from headrace.stager.samples.undone import UndoneSamples

SCHEMA, BLOCKS = encode_schema([("x", np.dtype("f4"), (), False)]), 4 * BLOCKS_A_TURN


def block_of(step, luck, lo=0, hi=1, value=0.0, rank=0):
    columns = Columns(SCHEMA, hi - lo, np.full(hi - lo, value, "f4").view("u1"))
    return StoredBlock(Span(PutId(rank, 1, step, "k", 1000), lo, hi), columns, 0, 0.0, 0.0, luck, [])


def filled(eras=1):
    """Step n was used in version n."""
    reservoir = Reservoir(Use.REPLAY, 1e9, random := Random(0))
    reservoir.follow([Era(n, n * BLOCKS // eras, (BLOCKS // eras, 0)) for n in range(eras)], 1)
    undone = UndoneSamples(reservoir, 16, random)
    for step in range(BLOCKS):
        block = block_of(step, random.random())
        block.used_in = step
        block.uses.extend((step, 0, 1))
        reservoir.note_seen(block, 0, 1, reservoir.era_of(step))
    return reservoir, undone


def finish(reservoir):
    assert reservoir.chores
    while reservoir.chores:
        reservoir.chores.work()


def steps_of(draws):
    return sorted(draw.span.put.step for draw in draws)


def undoing(first, stop):
    return Undone(retraining=Retraining(undone=((first, stop),)))


def test_nothing_that_a_restore_erased_is_replayed_before_its_sweep_has_ended():
    reservoir, undone = filled()
    undone.erase_after(999, is_sure=True)
    assert reservoir.samples > 1000 and 0 < max(steps_of(reservoir.draw(500, 16, {}))) <= 999
    finish(reservoir)
    assert reservoir.samples == 1000 and not undone.samples


def test_a_second_retrain_and_a_restore_may_come_in_mid_sweep():
    reservoir, undone = filled()
    undone.follow(undoing(0, BLOCKS))
    undone.erase_after(1499, is_sure=True)
    undone.follow(undoing(1000, 1200))
    replays, again = steps_of(reservoir.draw(500, 16, {})), undone.draw(8, {})
    assert replays and not any(1000 <= step < 1200 for step in replays)
    finish(reservoir)
    again += undone.draw(BLOCKS, {})
    assert steps_of(again) == [*range(1000, 1200)]
    assert {block.span.put.step for block in reservoir.walk()} >= {*range(1000), *range(1200, 1500)}


def test_a_draw_for_a_save_has_every_sample_once_while_a_retrain_moves_them():
    reservoir, undone = filled()
    undone.follow(undoing(100, BLOCKS))
    draw = FairDraw((reservoir, HeldOutReservoir(0, Random(0))), ([0], []), (1e9, 0), Random(0), undone)
    labels = [piece.label for pieces in draw.pieces() for piece in pieces]
    assert sorted(label.span.put.step for label in labels) == [*range(BLOCKS)]


def test_blocks_of_merged_eras_can_be_drawn_and_let_go_before_they_are_renumbered():
    reservoir, _ = filled(eras=4)
    reservoir.follow([Era(0, 0, (BLOCKS, 0))], 1)
    reservoir.follow([Era(0, 0, (BLOCKS, 0)), Era(1, BLOCKS)], 1)  # a new leader gives the number again
    assert reservoir.sweeps and count_of(reservoir.draw(100, 16, {})) == 100
    reservoir.capacity = reservoir.nbytes / 2
    reservoir.shrink()
    finish(reservoir)
    assert [each.samples for each in reservoir.strata] == [BLOCKS // 2, 0]
    assert {block.era for block in reservoir.walk()} == {0}


def test_a_merge_with_inherited_samples_does_not_make_a_stagers_own_into_copies():
    reservoir, undone = filled(eras=2)
    heirloom = block_of(BLOCKS, 0.5)
    heirloom.seen, heirloom.worth, heirloom.is_bequeathed = [(0, 1)], 2.0, True
    reservoir.add(heirloom)
    reservoir.follow([Era(0, 0, (BLOCKS, 0))], 1)
    undone.follow(undoing(0, BLOCKS))
    finish(reservoir)
    assert undone.samples == BLOCKS


def test_the_search_for_spoilt_samples_is_one_chore_however_many_ranks_are_guilty():
    (replays, _), held_out, strikes = filled(), HeldOutReservoir(1e9, Random(0)), Strikes()
    for rank in range(100):
        strikes.guilty[rank, "k"] = BLOCKS
        held_out.note_seen(block_of(BLOCKS, 0.5, value=np.nan, rank=rank), 0, 1, 0)
    SpoiltScores(held_out, strikes).sweep(replays)
    for _ in range(BLOCKS // BLOCKS_A_TURN):
        assert SPOILT in held_out.chores
        held_out.chores.work()
    assert not (held_out.chores or held_out.samples)


def test_kept_blocks_give_pythons_collector_nothing_to_walk():
    gc.collect()
    gc.disable()
    try:
        reservoir, undone = filled()
        undone.follow(undoing(0, BLOCKS // 2))
        finish(reservoir)
        assert len(gc.get_objects(0)) < BLOCKS / 4
    finally:
        gc.enable()


def test_a_pool_gives_up_its_blocks_in_order_of_their_keys_whatever_came_and_went():
    pool, random = BlockPool(0, lambda block: block.luck), Random(0)
    for _ in range(4):
        for _ in range(3 * LISTED):
            pool.add(block_of(0, random.random()))
        for block in random.sample(pool.blocks, LISTED):
            pool.remove(block)
        for luck in sorted((block.luck for block in pool.blocks), reverse=True)[: LISTED + 100]:
            assert pool.worst().luck == luck
            pool.remove(pool.worst())


@pytest.mark.parametrize("seed", range(5))
def test_spans_are_found_and_counted_as_sets_of_numbers_would_be(seed):
    random, index, known, blocks, numbers = Random(seed), PutIndex(), SampleSet(), [], set()
    for _ in range(200):
        block = block_of(0, 0.0, lo := random.randrange(500), hi := lo + random.randint(1, 12))
        assert set(index.overlapping(block.span)) == {b for b in blocks if b.span.lo < hi and lo < b.span.hi}
        assert [n for each in known.add(block.span) for n in range(*each)] == sorted(
            {*range(lo, hi)} - numbers
        )
        numbers |= {*range(lo, hi)}
        index.add(block)
        blocks.append(block)
        if random.random() < 0.3:
            index.remove(blocks.pop(random.randrange(len(blocks))))
