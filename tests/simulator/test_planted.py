"""A bug is planted in a production machine, and the checker of the promise that it breaks must say so.

The ledger's own audit does not count here, and the invariants, which would stop a run sooner, are not
checked: these are the checks against the ground truth.
"""

from copy import copy

import pytest
from msgspec.structs import replace

from headrace.core.messages import Verdict
from headrace.core.stored.event_buffer import EventBuffer
from headrace.core.stored.records import Reason
from headrace.keeper.peers import PeerLinks
from headrace.ledger import fates
from headrace.producer.budget import TimeBudget
from headrace.protocol.log.swap import Swap, SwapAnswered
from headrace.protocol.recovery import replays
from headrace.protocol.recovery.donor import SharePhase, SnapshotDonor
from headrace.protocol.replica.replica import ReplicaMachine
from headrace.protocol.replica.replica_events import GradientWritten
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.run.membership import Membership
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.training import reducer
from tests.simulator.story import simulate

SEEDS = 150
PLANTS = []


def plant(promise, words, first_seed=0):
    """`first_seed` only saves time: it skips runs in which the bug has no occasion to show."""

    def register(function):
        PLANTS.append(pytest.param(function, promise, words, first_seed, id=function.__name__))
        return function

    return register


def wrap(patch, owner, name, wrapper):
    original = getattr(owner, name)
    patch.setattr(owner, name, lambda *arguments, **options: wrapper(original, *arguments, **options))


@plant("P1", "blocked", first_seed=89)
def a_put_ignores_its_deadline(patch):
    patch.setattr(TimeBudget, "spare_s", lambda self: 100.0)


@plant("P1", "unaccounted")
def evictions_are_not_written_down(patch):
    shed = Reason.BUFFER_FULL, Reason.THINNED
    wrap(patch, EventBuffer, "drop", lambda drop, *args: args[-1] in shed or drop(*args))


@plant("P1", "untrue")
def evictions_are_blamed_on_the_keep_rate(patch):
    wrap(
        patch,
        EventBuffer,
        "drop",
        lambda drop, self, span, nbytes, _: drop(self, span, nbytes, Reason.KEEP_RATE),
    )


@plant("P1", "in no open range", first_seed=116)
def no_rank_is_ever_in_doubt(patch):
    patch.setattr(fates.Fates, "_ranks_in_doubt", lambda *_: set())


@plant("P1", "all their starts are on record", first_seed=10)
def any_loss_puts_every_rank_in_doubt(patch):
    def in_doubt(original, self, declared):
        summary = self._summary
        return original(self, declared) | {rank for rank, _ in summary.incarnations if summary.lost}

    wrap(patch, fates.Fates, "_ranks_in_doubt", in_doubt)


@plant("P1", "light load")
def a_buffer_evicts_when_it_has_room(patch):
    def add(original, self, *block):
        self._unseen.capacity = 4096
        original(self, *block)

    wrap(patch, ReplayBuffer, "add", add)


@plant("P2", "were trained on", first_seed=12)
def rolled_back_samples_are_replayed(patch):
    """Hardly anything is rolled back while lost versions can be made again."""
    patch.setattr(replays, "MOST_REPLAYS", 0)
    patch.setattr(ReplayBuffer, "forget_used_after", lambda self, *version: None)


@plant("P2", "as fresh")
def used_samples_go_back_among_the_unseen(patch):
    def mark_used(original, self, draws, version):
        return self.give_back(draws) if version == 2 else original(self, draws, version)

    wrap(patch, ReplayBuffer, "mark_used", mark_used)


@plant("P2", "not those that were put")
def a_batch_is_freed_while_its_trainer_may_read_it(patch):
    def on_served(original, self, served, run):
        for draw in served.batch.draws:
            draw.block.columns.data = draw.block.columns.data[:0].copy()
        return original(self, served, run)

    wrap(patch, TrainerSession, "_on_served", on_served)


@plant("P3", "tampered")
def a_replica_is_not_checked_after_user_code(patch):
    patch.setattr(ReplicaMachine, "_needs_check", lambda self, event: False)


@plant("P5", "weighted mean", first_seed=13)
def a_replica_is_not_checked_before_it_submits(patch):
    """Its hooks may have sent the gradient by then, so this check is all that keeps that out of a version."""

    def needs_check(original, self, event):
        return not isinstance(event, GradientWritten) and original(self, event)

    wrap(patch, ReplicaMachine, "_needs_check", needs_check)


@plant("P3", "not decided")
def a_swap_that_timed_out_is_taken_for_done(patch):
    def step(original, self, event, now):
        timed_out = event == SwapAnswered(None)
        return original(self, SwapAnswered(self.request.revision + 1) if timed_out else event, now)

    wrap(patch, Swap, "step", step)


@plant("P4", "before enough disks")
def a_commit_is_published_before_it_is_noted(patch):
    patch.setattr(PeerLinks, "when_noted", lambda self, pointer, action: self._host.after(0, action))


@plant("P4", "not that version's state")
def a_checkpoint_gets_the_number_of_the_version_before(patch):
    def check_records(original, self, *arguments):
        effects = original(self, *arguments)
        for held in self._held:
            if held.phase is not SharePhase.UNCONFIRMED and held.snapshot.version == 9:
                held.answers = copy(held).answers
                held.snapshot = replace(held.snapshot, version=8, file=replace(held.snapshot.file, number=8))
        return effects

    wrap(patch, SnapshotDonor, "_check_records", check_records)


@plant("P5", "weighted mean")
def one_slice_counts_a_gradient_twice(patch):
    wrap(patch, reducer, "adding", lambda add, terms, *rest: add(terms + terms[2:3], *rest))


@plant("P5", "told 0")
def an_applied_gradient_is_called_missed(patch):
    def on_judged(original, self, judged, run):
        return [Verdict(judged.gradient.number, 0)] * judged.applied + original(self, judged, run)

    wrap(patch, TrainerSession, "_on_judged", on_judged)


@plant("Recovery", "without a fault")
def a_dead_stager_is_never_declared_lost(patch):
    patch.setattr(Membership, "_expel", lambda self, stager: [])


@pytest.mark.parametrize(("bug", "promise", "words", "first_seed"), PLANTS)
def test_a_planted_bug_is_caught(monkeypatch, bug, promise, words, first_seed):
    bug(monkeypatch)
    found = (
        violation
        for seed in range(first_seed, first_seed + SEEDS)
        for violation in simulate(seed, check_invariants=False).violations
    )
    assert any(name == promise and words in sentence for name, sentence in found)
