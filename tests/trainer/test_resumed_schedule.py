"""A resume is PyTorch's `load_state_dict`. Another schedule is refused, or begins once at the user's word."""

import copy

import pytest
import torch
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError, ProgressLR
from headrace.storage import snapshot
from tests.trainer.test_like_pytorch import Decay, Named, SavingItsGroup, Script, scheduled, settings_of

pytestmark = pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")

SCHEDULES = {
    "cosine": lambda o, x=1: schedules.CosineAnnealingLR(o, 20 * x),
    "one cycle": lambda o, x=1: schedules.OneCycleLR(o, 0.1 * x, total_steps=30),
    "cyclic": lambda o, x=1: schedules.CyclicLR(o, 0.01, 0.1 * x, 8),
    "warm-up": lambda o, x=1: schedules.SequentialLR(
        o, [schedules.LambdaLR(o, lambda n: (1 + n) / 4), schedules.ExponentialLR(o, 0.9 / x)], [3]
    ),
    "own": lambda o, x=1: Decay(o, 0.9 / x),
    "named parts": lambda o, x=1: Named(decay=schedules.ExponentialLR(o, 0.9 / x)),
    "holds its group": lambda o, x=1: SavingItsGroup(o, 0.9 / x, 5),
}
each_schedule = pytest.mark.parametrize("make", SCHEDULES.values(), ids=SCHEDULES)


def saved_after(steps, make, **options):
    script = scheduled(make)
    script.train(range(steps), replica := script.replica(**options))
    return replica.save()


def resume(saved, make, steps, **options):
    script = scheduled(make)
    (replica := script.replica(**options)).load(saved)
    assert replica.save() == saved  # P3
    script.train(steps, replica)
    return script, replica.save()


def as_older(saved, **more):
    """As format 5 noted a scheduler with a function: under a digest that can no longer be worked out."""
    state = snapshot.loads(saved)
    record = state["hyperparameters"]
    record |= {"in_force": {"groups": record["in_force"]["groups"], "scheduler": 1}, **more}
    return snapshot.dumps(state)


@each_schedule
def test_the_same_schedule_goes_on(make):
    resumed, _ = resume(saved_after(5, make), make, range(5, 8))
    (plain := scheduled(make)).train(range(8))
    assert settings_of(resumed) == settings_of(plain)
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())


@each_schedule
def test_another_is_refused_before_the_model_is_touched(make):
    script = scheduled(lambda o: make(o, 2))
    weight = script.model.weight.clone()
    with pytest.raises(HeadraceError, match="restart_schedule=True"):
        script.replica().load(saved_after(5, make))
    assert torch.equal(script.model.weight, weight)


@pytest.mark.parametrize("make", [SCHEDULES["own"], SCHEDULES["warm-up"], schedules.ReduceLROnPlateau])
def test_so_is_another_rate(make):
    def halved(optimizer):
        optimizer.param_groups[0]["lr"] /= 2
        return make(optimizer)

    with pytest.raises(HeadraceError, match="restart_schedule=True"):
        resume(saved_after(5, make), halved, [])


@pytest.mark.parametrize("before", [SCHEDULES["cyclic"], lambda _: None])
@each_schedule
def test_a_restart_begins_it_once_as_built_with_the_runs_weights_and_moments(before, make):
    saved = saved_after(5, before)
    for steps in [5, 6], [], [7], [8]:  # the same script, as at each restart or requeue
        resumed, saved = resume(saved, make, steps, restart_schedule=True)
    resumed, saved = resume(saved, make, [9])
    (first := scheduled(before)).train(range(5))
    (plain := scheduled(make)).model.load_state_dict(first.model.state_dict())
    for new, old in zip(plain.model.parameters(), first.model.parameters(), strict=True):
        plain.optimizer.state[new] = first.optimizer.state[old]
    plain.train(range(5, 10))
    assert settings_of(resumed) == settings_of(plain)
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())


def test_another_number_restarts_it_again_and_a_restore_repeats_the_restart():
    saved, script = saved_after(5, SCHEDULES["cosine"], restart_schedule=True), scheduled(SCHEDULES["cosine"])
    replica, reached = script.replica(restart_schedule=2), set()
    for _ in range(2):
        replica.load(saved)
        script.train([5, 6], replica)
        reached.add((replica.digest(), script.scheduler.last_epoch))
    assert [steps for _, steps in reached] == [2]


@pytest.mark.parametrize("older", [False, True])
@pytest.mark.parametrize("kind", [schedules.LambdaLR, schedules.MultiplicativeLR])
def test_another_function_applies_from_the_next_step_and_is_not_called_ahead(kind, older):
    def factor(step):
        calls.append(step)
        return 0.9

    calls, saved = [], saved_after(5, lambda o: kind(o, lambda _: 0.5))
    resumed, _ = resume(as_older(saved) if older else saved, lambda o: kind(o, factor), [5, 6])
    assert max(calls) == 7
    (plain := scheduled(lambda o: kind(o, lambda _: 0.5))).train(range(5))
    plain.scheduler.lr_lambdas = [factor]
    plain.train([5, 6])
    assert settings_of(resumed) == settings_of(plain)
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())


@pytest.mark.parametrize("make", [SCHEDULES["warm-up"], lambda o, x=1: ProgressLR(o, abs, steps=10 * x)])
def test_an_older_runs_scheduler_is_known_by_its_arguments(make):
    saved = as_older(saved_after(5, make))
    assert resume(saved, make, [5])[0].scheduler.last_epoch == 6
    with pytest.raises(HeadraceError, match="restart_schedule=True"):
        resume(saved, lambda o: make(o, 2), [])


@pytest.mark.parametrize("what", ["rate", "optimizer", "scheduler"])
def test_settings_that_are_changed_or_loaded_after_making_the_trainer_are_refused(what):
    (other := scheduled(SCHEDULES["cosine"])).train(range(2))
    replica = (script := scheduled(SCHEDULES["cosine"])).replica()
    if what == "rate":
        script.optimizer.param_groups[0]["lr"] = 0.5
    else:
        getattr(script, what).load_state_dict(getattr(other, what).state_dict())
    with pytest.raises(HeadraceError, match="after making the Trainer"):
        replica.start()


class Annealing(schedules.LRScheduler):
    def __init__(self, optimizer, weights):
        self.weights, self.history = weights, []
        super().__init__(optimizer)

    def get_lr(self):
        self.history.append(self.last_epoch)
        if self.last_epoch == 5:
            self.weights[0] += 1
        return self.base_lrs


@pytest.mark.parametrize("weights", [{0: 0.0}, [0.0], torch.zeros(1), torch.zeros(1).numpy()], ids=type)
def test_annealing_in_place_is_refused_when_it_begins(weights):
    script = scheduled(lambda o: Annealing(o, weights))
    script.train(range(4), replica := script.replica())
    with pytest.raises(HeadraceError, match="`weights` in place"):
        script.train([4], replica)


@pytest.mark.parametrize("noted", [{}, {"unexchanged": ["0/'weights'"]}])
def test_so_is_an_older_run_whose_annealing_is_over(noted):
    weights = {0: 0.0}
    state = snapshot.loads(as_older(saved_after(2, lambda o: Annealing(o, copy.copy(weights))), **noted))
    built = scheduled(lambda o: Annealing(o, weights)).scheduler.state_dict()
    state["hyperparameters"]["in_force"]["scheduler"] = snapshot.digest(["Annealing", built])
    state["scheduler"] |= {"last_epoch": 9, "weights": {0: 1.0}}
    with pytest.raises(HeadraceError, match="`weights` in place"):
        resume(snapshot.dumps(state), lambda o: Annealing(o, weights), [])


def test_a_scheduler_keeps_hold_of_the_models_buffer_through_the_trial_and_a_load():
    first, joiner = scripts = Script(), Script()
    for script in scripts:
        script.model.register_buffer("ramp", torch.zeros(1))
        script.scheduler = Annealing(script.optimizer, script.model.ramp)
    first.train(range(3), replica := first.replica())
    (later := joiner.replica()).load(replica.save())
    for script, each in (first, replica), (joiner, later):
        script.train(range(3, 6), each)
    assert first.model.ramp == joiner.model.ramp == 1 and later.digest() == replica.digest()


@each_schedule
def test_nothing_of_a_schedule_outlasts_a_resume_with_none(make):
    resumed, _ = resume(saved_after(5, make), lambda _: None, [5])
    assert settings_of(resumed) == settings_of(scheduled(lambda _: None))


def test_a_script_that_loads_its_own_checkpoint_of_the_same_version_takes_no_step_twice():
    first, resumed, plain = (scheduled(SCHEDULES["cosine"]) for _ in range(3))
    first.train(range(5), replica := first.replica())
    resumed.optimizer.load_state_dict(copy.deepcopy(first.optimizer.state_dict()))
    resumed.scheduler.load_state_dict(copy.deepcopy(first.scheduler.state_dict()))
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    plain.train(range(6))
    assert settings_of(resumed) == settings_of(plain) and resumed.scheduler.last_epoch == 6


def test_moments_that_a_script_loads_from_the_optimizer_itself_outlast_the_trial_steps():
    script = Script()
    optimizer = script.optimizer = torch.optim.Adagrad(script.model.parameters(), initial_accumulator_value=3)
    replica = script.replica()
    optimizer.load_state_dict(optimizer.state_dict())  # this copies no tensor
    replica.start()
    state = optimizer.state[script.model.weight]
    assert state["step"] == 0 and (state["sum"] == 3).all()
