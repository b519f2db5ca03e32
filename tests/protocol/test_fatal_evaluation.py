"""One held-out sample kills every trainer that evaluates it (I18)."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.core.messages import EvalBatch, EvalLoss, Gradient
from headrace.stager.samples.blocks import Draw
from headrace.stager.samples.eval_buffer import EvalBuffer
from tests.protocol.script import story
from tests.simulator.training import TrainingLoop

HOLDING_OUT = {"held_out_share": 0.3, "evaluate_every": 1}


def samples_in(parts):
    return {(part.span.put, index) for part in parts for index in range(part.span.lo, part.span.hi)}


def the_oldest(buffer, size):
    """In place of a random draw, which would seldom have the same sample twice."""
    blocks = [block for stratum in buffer.reservoir.strata for block in stratum.blocks]
    return [Draw(block, 0, len(block.span), False) for block in blocks[:4]], 0


@contextmanager
def with_a_killer(homes, most_deaths):
    """Yields the run, that sample, and the samples of each evaluation that it has ended."""
    evaluate, killers, deaths = TrainingLoop._evaluate, set(), []
    dead = set()  # a simulated process goes on to an evaluation's next batch after its exit

    def evaluate_or_die(loop, parts):
        if killers & samples_in(parts) and len(deaths) < most_deaths and loop.id not in dead:
            dead.add(loop.id)
            deaths.append(samples_in(parts))
            loop._process.exit()
        return evaluate(loop, parts)

    with (
        patch.object(EvalBuffer, "draw", the_oldest),
        patch.object(TrainingLoop, "_evaluate", evaluate_or_die),
        story(homes=homes, waits=HOLDING_OUT, put_samples=2, step_s=0.05) as run,
    ):
        evaluations = run.site.truth.evaluations
        run.until("four blocks are evaluated", lambda: evaluations and len(evaluations[-1].parts) == 4)
        killers.add(killer := max(samples_in(evaluations[-1].parts), key=str))
        yield run, killer, deaths


@pytest.mark.parametrize("homes", [(0,), (0, 0, 0)])
def test_it_is_left_out_after_its_trial_and_the_others_are_not(homes):
    with with_a_killer(homes, most_deaths=100) as (run, killer, deaths):
        run.until("it kills alone", lambda: {killer} in deaths, within_s=30)
        evaluations, count = run.site.truth.evaluations, len(deaths)
        evaluations.clear()
        run.wait(10)
        scored = {
            s for each in evaluations if len(samples_in(each.parts)) > 1 for s in samples_in(each.parts)
        }
        assert len(deaths) == count <= max(3, len(homes) + 1)
        assert killer not in scored and (deaths[0] & deaths[1]) - {killer} <= scored


def test_one_that_two_trainers_died_with_by_chance_counts_again():
    with with_a_killer((0,), most_deaths=2) as (run, killer, deaths):
        run.until("the second death", lambda: len(deaths) == 2, within_s=30)
        (evaluations := run.site.truth.evaluations).clear()
        run.until(
            "it is in a score",
            lambda: evaluations and {killer} < samples_in(evaluations[-1].parts),
            within_s=30,
        )


def test_a_trial_is_marked_as_no_part_of_the_loss():
    with with_a_killer((0,), most_deaths=2) as (run, killer, deaths):
        run.until("the second death", lambda: len(deaths) == 2, within_s=30)
        truth = run.site.truth
        run.until(
            "it is tried",
            lambda: any(samples_in(each.parts) == {killer} for each in truth.repeated_evaluations),
            within_s=30,
        )


def test_it_counts_again_though_each_evaluation_outlasts_its_round():
    """So the trial that follows one finds its trainer at the next version."""
    answer = EvalBuffer.answer

    def too_late_after_a_loss(buffer, session, message, schemas):
        lent = answer(buffer, session, message, schemas)
        return None if isinstance(message, EvalLoss) else lent

    with (
        patch.object(EvalBuffer, "answer", too_late_after_a_loss),
        with_a_killer((0,), most_deaths=2) as (run, _, deaths),
    ):
        run.until("the second death", lambda: len(deaths) == 2, within_s=30)
        (evaluations := run.site.truth.evaluations).clear()
        run.until(
            "all are in a score",
            lambda: evaluations and deaths[0] & deaths[1] <= samples_in(evaluations[-1].parts),
            within_s=30,
        )


def test_a_trainer_that_dies_before_its_gradient_is_not_held_against_what_it_was_lent():
    with (
        with_a_killer((0,), most_deaths=0) as (run, _, _),
        patch("headrace.stager.samples.eval_buffer.Death") as death,
    ):
        run.next(Gradient)
        run.next(EvalBatch)
        run.kill("trainer-0")
        run.wait(0.1)
        assert not death.called
