"""New trainers take a run over from a state of the user's choice, in one swap, or not at all.

The invariants are C6, I12, I13 and I20.
"""

from collections import Counter
from contextlib import contextmanager
from itertools import chain

import pytest
from msgspec.structs import replace

from headrace.core.messages import (
    Answer,
    Assignment,
    Attach,
    Collect,
    Dismiss,
    FileChunk,
    Gradient,
    Save,
    Saved,
    Snapshot,
)
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.retraining import AWAITS_RETRAIN_S, CALLED_OFF, awaits_retrain
from headrace.core.stored.records import RetrainRequest, TrainOn
from headrace.protocol.replica.first_weights import REPLACED
from headrace.stager.samples.undone import uses_in
from tests.protocol.script import KEEPERS, story
from tests.protocol.test_farewell import ROOMY, end_politely
from tests.protocol.test_remembering import share_from
from tests.simulator.retraining import retrain
from tests.simulator.training import NO_SOURCE

pytestmark = pytest.mark.long

OLD = "trainer-0", "trainer-1"


@contextmanager
def trained(homes=(0, 1), **options):
    with story(homes=homes, same_start=False, checkpoint_every_s=0.5, **options) as run:
        run.until("there are several checkpoints", lambda: run.pointer.history[-1].number > 3)
        run.train(2)
        yield run
        run.errors[:] = [error for error in run.errors if error != REPLACED]


def begin(run, source, **model):
    run.site.truth.spec = replace(run.site.truth.spec, **model)
    return [post.name for post in retrain(run.site, source)]


def until_training(run, trainers):
    since, posts = run.now, [run.site.posts[name] for name in trainers]
    run.until("they train", lambda: all(p.alive and p.program.contributed_at > since for p in posts), 60)


def requeue(run):
    run.close_and_audit()
    run.until("all have ended", lambda: not run.site.of("keeper", "stager", "trainer"), 30)
    run.site.resume()
    until_training(run, OLD)
    run.site.resuming = False


def landing(run):
    """The pointers on either side of the latest retrain's swap."""
    pointers = run.site.truth.pointers
    at = [each.retrains for each in pointers].index(run.pointer.retrains)
    return pointers[at - 1], pointers[at]


@pytest.mark.parametrize("model", [{}, {"fingerprint": 2}], ids=str)
@pytest.mark.parametrize("source", ["earlier", "latest", "scratch"])
def test_the_chosen_state_is_the_next_version_and_no_held_sample_goes_untrained(source, model):
    with trained() as run:
        earlier, reached = run.pointer.history[1], run.version
        until_training(run, begin(run, earlier.version if source == "earlier" else source, **model))
        before, after = landing(run)
        assert after.commit.file.number == after.decision.version == before.commit.file.number + 1 > reached
        states = {"earlier": {earlier.commit.state}, "latest": {before.state}}
        assert after.state in states.get(source, run.site.truth.initial)
        assert run.errors == [REPLACED, REPLACED]
        assert before.commit.has_updates and after.commit.has_updates is (source != "scratch")
        ledger = run.close_and_audit().ledger
        survives = {each.version: each.survives for each in ledger.versions()}
        assert (survives[earlier.version], survives[reached]) == (source != "scratch", source == "latest")
        assert "rolled_back" not in ledger.totals()["dropped"]
        live = run.site.posts[run.leader].program.leader.commit_log.log_state.figures()["samples"]
        assert (live["used"], live["dropped"]) == (ledger.totals()["used"], ledger.totals()["dropped"])


def test_the_abandoned_checkpoint_outlasts_the_bound_and_can_be_gone_back_to():
    with trained(waits={"checkpoint_history_mb": 0.0}) as run:
        until_training(run, begin(run, "scratch", fingerprint=2, structure=1))
        abandoned, commits = landing(run)[0].commit, run.pointer.history[-1].number
        run.until("more is committed", lambda: run.pointer.history[-1].number > commits + 2)
        assert [each.commit for each in run.pointer.history] == [abandoned, run.pointer.commit]
        until_training(run, begin(run, abandoned.file.number, fingerprint=1, structure=0))
        assert landing(run)[1].state == abandoned.state
        assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


def test_what_is_no_longer_held_is_recorded_as_rolled_back():
    with trained() as run:
        run.restart("stager-0")
        until_training(run, begin(run, "scratch"))
        assert run.close_and_audit().ledger.totals()["dropped"]["rolled_back"]


@pytest.mark.parametrize(("homes", "is_resumed"), [((0, 1), True), ((0, 1, 2), False)])
def test_what_stagers_have_handed_on_as_they_left_is_served_again(homes, is_resumed):
    with trained(homes, staging=ROOMY["staging"] | {"carry_over_mb": 50}) as run:
        if is_resumed:
            requeue(run)
        for post in run.site.of("stager"):
            end_politely(run, post.name)
            run.start(post.name)
            run.wait(3)
        until_training(run, begin(run, "scratch"))
        run.wait(5)
        assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("source", ["scratch", "earlier"])
def test_a_stager_that_leaves_hands_on_what_it_has_yet_to_serve_again(source, is_resumed):
    """One of its two possible heirs has no trainer."""
    with trained(stagers=3, staging=ROOMY["staging"] | {"carry_over_mb": 50}) as run:
        if is_resumed:
            requeue(run)
        new = begin(run, run.pointer.history[1].version if source == "earlier" else source)
        undone = run.site.posts["stager-0"].program._shuffler.buffer.undone
        run.until("samples wait to be served again", lambda: undone.samples, within_s=30)
        end_politely(run, "stager-0")
        assert undone.samples
        run.start("stager-0")
        until_training(run, new)
        run.wait(5)
        assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


@contextmanager
def retrained_after_the_last_put(homes):
    """Yields the first stager's buffer too, which has nothing unseen."""
    with trained(homes, stagers=2, **ROOMY) as run:
        run.pause("rank-0")
        buffer = run.site.posts["stager-0"].program._shuffler.buffer
        run.wait(1)
        run.until("all are used", lambda: not (buffer.ready or buffer.served), within_s=30)
        begin(run, "scratch")
        run.until("samples wait to be served again", lambda: buffer.undone.samples, within_s=30)
        yield run, buffer


def test_a_drain_waits_for_the_last_batch_that_is_served_again():
    with retrained_after_the_last_put((0,)) as (run, buffer):
        run.stop()
        run.resume("rank-0")
        run.until("the last is served", lambda: not buffer.undone.samples, within_s=30)
        hold = run.hold(Gradient)
        run.wait(2)
        hold.release()
        assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


def test_a_stager_that_leaves_hands_on_the_batch_that_it_has_just_served_again():
    with retrained_after_the_last_put((0, 1)) as (run, _):
        run.next(Gradient, to="stager-0")
        end_politely(run, "stager-0")
        run.resume("rank-0")
        run.start("stager-0")
        run.wait(5)
        until_training(run, begin(run, "scratch"))
        assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


def test_what_is_left_of_an_earlier_job_keeps_the_weight_of_all_of_it():
    with trained(staging={"reservoir_mb": 0.02}) as run:
        run.train(100, within_s=60)
        requeue(run)
        truth = run.site.truth
        earlier = set(truth.puts)
        until_training(run, begin(run, "scratch"))
        run.train(60, within_s=60)
        used = [part for *_, parts in truth.applied for part in parts if part.fresh and not part.is_redone]
        replays = [part for *_, parts in truth.applied[-30:] for part in parts if not part.fresh]
        assert share_from(replays, earlier) == pytest.approx(share_from(used, earlier), abs=0.1)
        totals = run.close_and_audit().ledger.totals()
        assert totals["dropped"]["rolled_back"] > totals["used"] / 2


STEPS = {
    "attaching": (Attach, lambda attach: attach.weights.request),
    "saving the old": (Saved, lambda saved: saved.version >= 0),
    "asked to load": (Save, lambda save: save.untrained),
    "saving the new": (Saved, lambda saved: saved.version < 0),
    "describing it": (Snapshot, lambda snapshot: snapshot.version < 0),
}


@pytest.mark.parametrize("leader_changes", [False, True])
def test_the_trainer_of_a_retrain_that_was_called_off_is_dismissed(leader_changes):
    with trained() as run:
        run.site.client.call_off = 5
        run.wait(5)
        run.site.client.call_off = 0
        if leader_changes:
            run.restart(run.leader)
            run.train(5)
        post = run.site.add_trainer("node-0", "retrainer", RetrainRequest(1, "scratch", 5))
        run.until("it is dismissed", lambda: run.errors or run.pointer.retrains)
        post.retired = True
        assert not run.pointer.retrains and run.errors.pop() == CALLED_OFF
        until_training(run, OLD)


def reach(run, step):
    """Returns what lets the retrain go on."""
    commits = run.site.posts[run.leader].program.leader._checkpoints.commits
    if step != "attaching":
        run.until("rounds are paused", lambda: commits.takeover)
    if step in ("in the swap", "after the swap"):
        swap = run.catch_swap(lambda pointer: pointer.retrains)
        if step == "in the swap":
            return swap.release
        swap.release()
        run.until("it is in the pointer", lambda: run.pointer.retrains)
        return lambda: None
    later = {"storing it": (Collect, lambda each: each.file.number > run.version), "dismissing": (Dismiss,)}
    hold = run.hold(*(STEPS | later)[step])
    run.until("it has got that far", lambda: hold.caught)
    return hold.release


@pytest.mark.parametrize("victims", ["leader", "stagers", "old", "new", "all"])
@pytest.mark.parametrize("step", [*STEPS, "storing it", "in the swap", "after the swap", "dismissing"])
def test_anybody_may_crash_at_any_step(step, victims):
    with trained() as run:
        earlier = run.pointer.history[1]
        new = begin(run, earlier.version)
        go_on = reach(run, step)
        run.until("both have started", lambda: all(run.site.posts[name].alive for name in new))
        names = {"leader": [run.leader], "stagers": ["stager-0", "stager-1"], "old": OLD, "new": new}
        run.restart(*names.get(victims, [*KEEPERS, *names["stagers"], *OLD, *new]))
        go_on()
        until_training(run, new)
        assert run.pointer.retrains == 1 and landing(run)[1].state == earlier.commit.state
        run.close_and_audit()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_old_training_goes_on_whole_if_the_new_trainers_fail_first(fault):
    with trained() as run:
        new = begin(run, "scratch")
        go_on = reach(run, "asked to load")
        getattr(run, fault)(*new)
        go_on()
        until_training(run, OLD)
        run.kill(*new)
        versions = run.close_and_audit().ledger.versions()
        assert not run.pointer.retrains and not run.errors and all(each.survives for each in versions)


def test_a_version_that_is_not_kept_is_not_taken_for_another():
    with trained() as run:
        begin(run, 10**6)
        run.until("both have failed", lambda: run.errors == [NO_SOURCE, NO_SOURCE])
        run.errors.clear()
        until_training(run, OLD)
        assert not run.pointer.retrains


def test_a_node_that_sleeps_through_two_retrains_replays_nothing_that_they_undid():
    with trained(homes=(0, 1, 2), lost_after_s=60.0) as run:  # of two nodes, the commits would wait for it
        run.pause("stager-1")
        for source in run.pointer.history[1].version, "latest":
            new = begin(run, source)
            until_training(run, new[:1])
        run.resume("stager-1")
        until_training(run, new)
        run.close_and_audit()


def test_a_snapshot_that_was_on_its_way_to_an_old_trainer_goes_to_no_new_one():
    with trained() as run:
        chunks = run.hold(FileChunk, to="stager-1")
        run.restart("trainer-1")
        run.until("a snapshot is on its way", lambda: chunks.caught)
        new = begin(run, run.pointer.history[1].version)
        run.next(Assignment, lambda assignment: assignment.joining.weights.retraining.version, to="stager-1")
        chunks.release()
        until_training(run, new)


def test_the_user_may_go_back_past_a_latest_checkpoint_that_is_damaged_everywhere():
    with trained() as run:
        run.kill(*OLD)
        run.wait(0.5)
        for disk in run.site.platters:
            disk.files[run.pointer.commit.file] = b"rot"
        run.site.truth.damaged, earlier = list(run.site.platters), run.pointer.history[1]
        run.start("trainer-0")
        run.until("it is turned away", lambda: run.errors, 30)
        assert "headrace retrain" in run.errors.pop() and not run.pointer.is_saved
        until_training(run, begin(run, earlier.version))
        assert landing(run)[1].state == earlier.commit.state
        run.close_and_audit()


@pytest.mark.parametrize("is_retrained", [True, False])
def test_a_run_with_no_state_stays_open_a_while_for_a_retrain(is_retrained):
    def error():
        return run.seen(Answer)[-1].message.status["error"]

    with trained() as run:
        run.kill(*OLD)
        run.wait(0.5)
        for disk in run.site.platters:
            disk.files[run.pointer.commit.file] = b"rot"
        run.site.truth.damaged = list(run.site.platters)
        run.start("trainer-0")
        run.until("status says so", lambda: run.errors and awaits_retrain(error()), 30)
        run.errors.clear()
        run.wait(AWAITS_RETRAIN_S - 5)
        assert awaits_retrain(error())
        if is_retrained:
            until_training(run, begin(run, run.pointer.history[1].version))
        run.wait(10)
        assert not awaits_retrain(error()) and bool(error()) != is_retrained


def test_what_a_retrain_undoes_does_not_hide_what_is_used_after_it():
    with trained() as run:
        run.wait(15)
        until_training(run, begin(run, "scratch"))
        run.wait(2)
        history = MetricsHistory.unpack(run.site.posts[run.leader].program.leader._metrics.pack())
        assert history.current.lately.counts["used"] > 0


def test_a_new_model_in_a_later_job_is_trained_on_the_samples_that_were_carried_over():
    with trained() as run:
        requeue(run)
        begin(run, "scratch", fingerprint=2, structure=1)
        go_on = reach(run, "asked to load")
        held = Counter(
            (block.span.put, block.span.lo + at)
            for post in run.site.of("stager")
            for block in post.program._shuffler.buffer.reservoir.walk()
            for at in chain(*(range(*each) for each in block.seen if block.is_carried))
        )
        go_on()
        run.until("they have taken over", lambda: run.pointer.retrains)
        run.close_and_audit()
        spans = (part.span for *_, parts in run.site.truth.applied for part in parts if part.is_carried)
        assert held and held == Counter((span.put, at) for span in spans for at in range(span.lo, span.hi))


def test_status_does_not_miss_the_trainers_that_were_replaced():
    def gone():
        run.wait(3.0)
        history = MetricsHistory.unpack(run.site.posts[run.leader].program.leader._metrics.pack())
        return [each.trainer.name for each in history.current.gone.values()]

    with trained() as run:
        run.wait(3.0)
        saving = run.hold(Saved)  # so that the leader sees the new trainers beside the old
        new = begin(run, "scratch")
        run.wait(3.0)
        saving.release()
        until_training(run, new)
        assert gone() == []
        run.kill(new[0])
        assert len(gone()) == 1


@pytest.mark.parametrize("sources", [["scratch"], ["latest"], ["early"], ["scratch", "abandoned"]], ids=str)
def test_training_on_counts_only_the_versions_in_the_history(sources):
    with trained() as run:
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=120))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from)
        _, began = log_state.training_on_from
        run.train(40, within_s=60)
        for source in sources:
            known = {
                "early": next(each.version for each in run.pointer.history if each.version > began),
                "abandoned": max(run.pointer.commit.retraining.abandoned, default=0),
            }
            until_training(run, begin(run, known.get(source, source)))
        versions = run.close_and_audit().ledger.versions()[began + 1 :]
        assert sum(each.survives and each.loss is not None for each in versions) == 120


def test_a_retrain_that_fails_takes_no_room_from_the_buffers():
    def room():
        return [post.program.view.budget for post in run.site.of("stager")]

    with trained(staging={"memory_mb": 256, "reservoir_mb": 0}) as run:
        before, new = room(), begin(run, "scratch")
        go_on = reach(run, "asked to load")
        assert room() == before
        run.kill(*new)
        go_on()
        until_training(run, OLD)
        assert room() == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2139: a retrain lets every copy go")
def test_copies_are_served_again_once_their_givers_have_gone():
    with trained(**ROOMY) as run:
        for stager in "stager-0", "stager-1":
            run.restart(stager)
            until_training(run, OLD)
            run.wait(3.0)
        reservoirs = [post.program._shuffler.buffer.reservoir for post in run.site.of("stager")]
        held = {b.span.put for each in reservoirs for b in each.walk()}
        assert any(b.is_copy for each in reservoirs for b in each.walk())
        since = len(run.site.truth.applied)
        until_training(run, begin(run, "scratch"))
        run.close_and_audit()
        assert held <= {
            p.span.put for *_, parts in run.site.truth.applied[since:] for p in parts if p.is_redone
        }


def test_a_saved_copy_knows_which_of_its_samples_were_used_before_a_checkpoint():
    with trained(put_samples=200) as run:
        for stager in "stager-0", "stager-1":
            run.restart(stager)
            until_training(run, OLD)
            run.wait(1.0)
        requeue(run)
        blocks = [b for post in run.site.of("stager") for b in post.program._shuffler.buffer.reservoir.walk()]
        used_in = {
            (part.span.put, at): version
            for version, step in run.site.truth.updates.items()
            for part in chain.from_iterable(gradient.parts for gradient in step.gradients)
            for at in range(part.span.lo, part.span.hi if part.fresh else 0)
        }
        for block in blocks:
            for version, lo, hi in uses_in(block):
                assert {used_in[block.span.put, block.span.lo + at] for at in range(lo, hi)} == {version}


def test_replace_weights_takes_the_scripts_own_though_its_trainer_was_started_for_a_retrain():
    with trained() as run:
        until_training(run, trainers := begin(run, run.pointer.history[1].version))
        run.site.truth.replacement = 1
        for post in (run.site.posts[name] for name in trainers):
            post.process.exit()
            run.site.restart(post)
        until_training(run, trainers)
        replaced = next(p for p in run.site.truth.pointers if p.commit and p.commit.first_weights.replacement)
        assert replaced.state in run.site.truth.initial and NO_SOURCE not in run.errors
