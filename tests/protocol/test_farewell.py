"""A stager that is asked to end hands on what it holds."""

import re
from contextlib import contextmanager
from functools import partial
from unittest.mock import patch

import pytest

from headrace.core.messages import Answer, Assignment, Begin, Expelled, Inherited, PastBlock
from headrace.core.stored.records import Phase
from headrace.stager.past import bequest
from tests.protocol.script import KEEPERS, Run, story

ROOMY = {"staging": {"reservoir_mb": 50, "held_out_mb": 50}, "waits": {"held_out_share": 0.2}}


def end_politely(run: Run, *names: str) -> float:
    """Returns how long that took."""
    began, ready = run.now, []
    for name in names:
        run.site.posts[name].program.leave(partial(ready.append, name))
    for _ in names:
        run.until("a stager is ready to end", lambda: ready, within_s=6)
        run.kill(ready.pop())
    return run.now - began


def remembered(run: Run) -> set:
    """Every sample in a live stager's two reservoirs."""
    shufflers = [post.program._shuffler for post in run.site.of("stager") if post.alive]
    return {
        (block.span.put, block.span.lo + at)
        for each in shufflers
        for block in (*each.buffer.reservoir.walk(), *each.eval_buffer.reservoir.walk())
        for lo, hi in block.seen
        for at in range(lo, hi)
    }


@pytest.mark.parametrize(("homes", "group_size"), [((0, 1), 8), ((0, 0, 1, 2), 8), ((0, 1, 2, 3), 2)])
@pytest.mark.parametrize("put_samples", [12, 200])
def test_a_rolling_restart_loses_and_forgets_nothing(homes, group_size, put_samples):
    with story(homes=homes, group_size=group_size, put_samples=put_samples, **ROOMY) as run:
        run.wait(4)
        for post in run.site.of("stager"):
            before = remembered(run)
            assert end_politely(run, post.name) < 3
            assert before <= remembered(run)
            run.start(post.name)
            run.wait(3)
        dropped = run.close_and_audit().ledger.totals()["dropped"]
        assert dropped.keys() <= {"keep_rate", "thinned", "buffer_full", "run_ended"}


def test_arrears_are_handed_over_too_though_the_others_have_stock_enough():
    with story(homes=(0, 1), put_samples=200, staging={"unseen_mb": 50.0}) as run:
        run.wait(3)
        buffer = run.site.posts["stager-1"].program._shuffler.buffer
        buffer.set_apart(run.now)
        assert buffer.arrears_bytes
        assert end_politely(run, "stager-1") < 2 and not buffer.ready


def test_a_trainer_that_stands_with_a_batch_does_not_hold_it_up():
    with story() as run:
        run.keep_busy("trainer-1", 20.0, "during")
        assert end_politely(run, "stager-1") < 3
        run.start("stager-1")
        run.wait(20)
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_it_waits_no_longer_than_lost_after_s_for_stagers_that_take_nothing():
    with story(put_samples=200) as run:
        run.next(Begin)
        run.pause("stager-0", "stager-2")
        assert end_politely(run, "stager-1") < 5.3


@pytest.mark.parametrize("fill", [0.6, 1.0])
def test_a_crowded_taker_is_not_waited_for(fill):
    with story(homes=(0, 1), put_samples=200) as run:
        taker, giver = (post.program._shuffler.buffer for post in run.site.of("stager"))
        with patch.object(type(taker), "fill", property(lambda each: fill if each is taker else 0.3)):
            run.until("it has a stock", lambda: giver.ready > 50)
            assert end_politely(run, "stager-1") < 2
        run.start("stager-1")
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


@pytest.mark.parametrize("put_samples", [12, 200])
def test_it_loses_nothing_if_the_leader_ends_with_it(put_samples):
    with story(put_samples=put_samples, **ROOMY) as run:
        run.wait(3)
        before = remembered(run)
        run.kill(run.leader)
        assert end_politely(run, "stager-1") < 4 and before <= remembered(run)
        run.start("stager-1")
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_it_hands_on_its_samples_though_no_keeper_is_left():
    with story(put_samples=200, **ROOMY) as run:
        run.wait(3)
        before, shuffler = remembered(run), run.site.posts["stager-1"].program._shuffler
        run.kill(*KEEPERS)
        assert shuffler.held_samples and end_politely(run, "stager-1") < 5.3
        assert not shuffler.held_samples and before <= remembered(run)


def test_it_waits_for_keepers_that_are_starting_again():
    with story(put_samples=200) as run:
        run.wait(3)
        run.kill(*KEEPERS)
        run.site.world.after(1.5, lambda: run.start(*KEEPERS))
        end_politely(run, "stager-1")
        run.start("stager-1")
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_a_row_that_ends_as_a_whole_hands_its_samples_to_another():
    with story(homes=(0, 1, 2, 3), group_size=2, put_samples=200) as run:
        run.wait(3)
        mates = run.site.posts["stager-1"].program.view.assignment.samples.demand_weights
        names = [post.name for post in run.site.of("stager") if post.program.view.me in mates]
        end_politely(run, *names)
        run.start(*names)
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


def test_it_ends_at_once_when_everything_does():
    with story(put_samples=200) as run:
        run.kill(*KEEPERS)
        assert end_politely(run, "stager-0", "stager-1", "stager-2") < 0.11


def test_a_lone_stager_waits_for_no_taker():
    with story(homes=(0,), put_samples=200) as run:
        assert end_politely(run, "stager-0") < 2


@contextmanager
def at_rest(**options):
    """The reservoirs have samples, and nothing is unseen."""
    with story(**ROOMY | options) as run:
        run.wait(3)
        run.pause("rank-0")
        run.wait(1)
        run.until("all are used", lambda: not any(shuffler_of(p).held_samples for p in run.site.of("stager")))
        yield run


def shuffler_of(post):
    return post.program._shuffler


def originals(run: Run) -> list:
    buffers = [shuffler_of(post).buffer for post in run.site.of("stager") if post.alive]
    blocks = (block for each in buffers for block in each.reservoir.walk() if not block.is_copy)
    return [(b.span.put, b.span.lo + at) for b in blocks for lo, hi in b.seen for at in range(lo, hi)]


def test_a_bequest_is_not_bounded_as_a_joiners_copies_are():
    with at_rest(homes=(0, 1)) as run, patch("headrace.stager.past.sharing.MOST_BLOCKS", 2):
        before = remembered(run)
        end_politely(run, "stager-1")
        assert before == remembered(run)


def test_a_bequest_goes_on_for_as_long_as_it_moves():
    with at_rest(homes=(0, 1), lost_after_s=1.0) as run, patch.object(bequest, "WINDOW_BLOCKS", 1):
        before, ready = remembered(run), []
        run.site.posts["stager-1"].program.leave(lambda: ready.append(True))
        for _ in range(10):
            hold = run.hold(Inherited)
            run.wait(0.3)
            hold.release()
            run.next(Inherited)
        assert not ready
        run.until("it is ready to end", lambda: ready)
        run.kill("stager-1")
        assert before == remembered(run)


def test_a_row_with_nothing_unseen_finds_heirs_in_another():
    with at_rest(homes=(0, 1, 2, 3), group_size=2) as run:
        before, mates = (
            remembered(run),
            run.site.posts["stager-1"].program.view.assignment.samples.demand_weights,
        )
        end_politely(run, *(post.name for post in run.site.of("stager") if post.program.view.me in mates))
        assert before == remembered(run)


def test_it_waits_for_a_taker_that_is_starting_again():
    with story(homes=(0, 1), put_samples=200, **ROOMY) as run:
        run.wait(3)
        before = remembered(run)
        end_politely(run, "stager-0")
        run.site.world.after(1.5, lambda: run.start("stager-0"))
        end_politely(run, "stager-1")
        assert before <= remembered(run)
        run.start("stager-1")
        assert "lost" not in run.close_and_audit().ledger.totals()["dropped"]


@pytest.mark.parametrize("fault", ["leaves", "is cut off"])
def test_another_heir_gets_the_rest_and_no_sample_has_two_originals(fault):
    with at_rest() as run, patch.object(bequest, "WINDOW_BLOCKS", 4):
        before, own, ready = remembered(run), originals(run), []
        run.site.posts["stager-1"].program.leave(lambda: ready.append(True))
        heir = run.next(PastBlock, sender="stager-1").receiver
        if fault == "leaves":
            end_politely(run, heir)
        else:
            run.break_links(heir)
        run.until("it is ready to end", lambda: ready)
        run.kill("stager-1")
        assert before == remembered(run) and len(after := originals(run)) == len(set(after))
        assert fault != "leaves" or set(after) == set(own)


def test_a_restore_sorts_a_bequest_that_is_under_way():
    with at_rest(homes=(0, 1), checkpoint_every_s=600.0) as run, patch.object(bequest, "WINDOW_BLOCKS", 1):
        held_out, ready = remembered(run) - set(originals(run)), []
        run.site.posts["stager-1"].program.leave(lambda: ready.append(True))
        run.next(PastBlock)
        hold = run.hold(PastBlock)
        run.outvote("trainer-0", "trainer-1")
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.next(Assignment, lambda each: each.recovery.restore[0], to="stager-0")
        hold.release()
        run.until("it is ready to end", lambda: ready)
        run.kill("stager-1")
        assert remembered(run) == held_out


def test_what_nobody_takes_is_reported():
    with at_rest(homes=(0, 1)) as run:
        count = len(remembered(run))
        end_politely(run, "stager-0", "stager-1")
        run.wait(1)
        told = run.seen(Answer)[-1].message.status["carry_over_errors"]
        assert sum(int(re.search(r"ended with (\d+) used", each)[1]) for each in told) == count


def test_one_that_has_handed_everything_on_is_not_called_lost():
    with story(**ROOMY) as run:
        end_politely(run, "stager-1")
        run.until(
            "it is out of the layout", lambda: len(run.site.posts["stager-0"].program.view.members) == 2, 10
        )
        run.wait(2)
        assert run.seen(Answer)[-1].message.status["lost_processes"] == 0


def test_it_finishes_a_save_that_is_under_way():
    with story(homes=(0,), **ROOMY) as run:
        run.wait(2)
        run.stop()
        carry_over = run.site.posts["stager-0"].program._carry_over
        run.until("it begins to save", lambda: carry_over._save, within_s=30)
        end_politely(run, "stager-0")
        assert carry_over._files.is_whole and run.pointer.phase is Phase.CLOSED


@pytest.mark.parametrize("put_samples", [12, 200])
def test_one_that_hears_meanwhile_that_it_was_declared_lost_still_hands_its_reservoirs_on(put_samples):
    with story(homes=(0, 1), put_samples=put_samples, lost_after_s=2.0, **ROOMY) as run:
        run.wait(3)
        stager, other, ready = *(run.site.posts[f"stager-{at}"].program for at in (1, 0)), []
        run.pause("stager-1")
        run.break_links("stager-1")
        run.until("it is lost", lambda: stager.view.me not in other.view.members, 10)
        before, hold = remembered(run), run.hold(PastBlock)
        run.resume("stager-1")
        stager.leave(lambda: ready.append(True))
        run.next(Expelled)
        run.wait(0.1)
        hold.release()
        run.until("it ends", lambda: ready or stager._ended, 10)
        run.kill("stager-1")
        assert before <= remembered(run)
        run.start("stager-1")
        run.close_and_audit()
