"""One replica's optimizer gets other bits than the rest (I3, I12, I18, C1)."""

from headrace.core.messages import Attach, Gradient, Reached, Saved, Verdict
from headrace.core.messages.status import Ballot
from tests.protocol.machines import OneRound, Trainer
from tests.protocol.rig import STATE, Leader, sealed, status
from tests.protocol.script import story

WRONG = 666


def test_a_round_in_which_only_that_replica_submits_still_ends():
    """Seed 2943 found it waiting for ever: the gradient could not count, and nothing told its trainer so."""
    with story() as run:
        for idle in "trainer-1", "trainer-2":
            run.withhold_batches(idle)
        run.until("they are out", lambda: run.contributors(run.version) == {"trainer-0"})
        replica = run.loop("trainer-0").replica
        replica.bias = 0.5
        run.until("it steps wrongly, twice", lambda: run.site.truth.wrong)
        replica.bias = 0.0
        number = run.next(Gradient, sender="trainer-0").message.number

        verdict = run.next(Verdict, to="trainer-0", within_s=1.0).message
        assert (verdict.number, verdict.version) == (number, 0)
        run.train(2)
        assert run.restores == []


def test_its_partial_sum_is_in_no_plan():
    leader, stray = OneRound(3), sealed(3)
    stray.gradients.partials[0].state = WRONG
    assert leader.at(0.5, sealed(1), sealed(2), stray) == ("SUMMING", [1, 2])


def test_it_does_not_build_on_its_weights_when_the_next_update_comes():
    trainer = Trainer(version=1)
    trainer.update(2, base_state=WRONG)
    assert trainer.sent[-1] == Reached(-1, STATE, answers=True)


def test_nor_does_a_trainer_skip_a_version_that_happens_to_have_its_state():
    """A restore gives a later version an earlier one's state."""
    trainer = Trainer(version=1)
    trainer.update(5, base_state=STATE)
    assert trainer.sent[-1] == Reached(-1, STATE, answers=True)


def test_it_cannot_win_a_new_leaders_vote_once_the_digest_is_on_record():
    dissenters = [status(n, working=0, ballots=[Ballot(WRONG, is_repeated=True)]) for n in (2, 3)]
    assert Leader(3).at(0.5, sealed(1), *dissenters) == ("SUMMING", [1])


def test_a_snapshot_that_it_saved_before_the_vote_is_not_given_to_a_joiner():
    with story(compute_s=0.4) as run:
        run.wait(2.0)  # until no stager has the snapshot that the run began with
        joining = run.hold(Attach)
        joiner = run.add_trainer(stager=0)
        run.until("a joiner is at the door", lambda: joining.caught)
        run.spoil_next_update("trainer-0")
        joining.release()
        vote = run.catch_swap()
        run.next(Saved, sender="trainer-0")
        vote.release()

        run.until("the joiner contributes", lambda: joiner in run.contributors(run.version))
