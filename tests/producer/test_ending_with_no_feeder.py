"""A rank that closes while its node has no feeder (bug 753)."""

import numpy as np
import pytest

from headrace.core.records import Ended, Offered, RankClosed
from headrace.ring.endings import endings_of_node
from tests.producer.rig import each_client

pytestmark = each_client


def notes(world):
    return endings_of_node(world.run, "node")


@pytest.mark.parametrize("how, news", [("finished", "finished"), ("aborted", "failed")])
def test_the_next_feeder_tells_how_it_ended_and_keeps_the_note_until_that_is_filed(world, how, news):
    feeder = world.spawn()
    out = world.producer()
    receipt = out.put(0, x=np.ones(3))
    world.until(lambda: receipt.staged)
    feeder.kill()
    feeder.wait()
    out.__exit__(*((None,) * 3 if how == "finished" else (RuntimeError, RuntimeError(), None)))
    world.keeper.confirming = False
    world.feeder()
    world.until(lambda: world.keeper.of(Ended))
    assert world.keeper.of(Ended) == [Ended(0, out.incarnation, how)] and not world.keeper.of(RankClosed)
    opened, *_, ended = world.keeper.sightings
    assert (ended.news, ended.began_ns, ended.continues) == (news, opened.began_ns, True)
    assert 0 < opened.began_ns / 1e9 <= opened.at < ended.at and notes(world)
    world.keeper.confirming = True
    world.until(lambda: not notes(world))


def test_an_ending_from_before_a_resume_does_not_end_the_new_stream(world):
    world.producer().close()
    assert notes(world)
    world.keeper.assignment.resumes = 1
    world.feeder()
    with world.producer(rank=1) as out:
        out.put(0, x=np.ones(3))
        world.until(lambda: world.keeper.of(Offered) and not notes(world))
    assert not world.keeper.of(Ended)


def test_a_rank_with_a_feeder_leaves_no_note(world):
    world.feeder()
    world.producer().close()
    assert not notes(world)
