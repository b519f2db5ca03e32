"""A healthy trainer keeps being late, and must not be locked out for good (I11)."""

from headrace.core.messages import StartBy, Verdict
from tests.protocol.machines import OneRound, Trainer
from tests.protocol.rig import computing, sealed
from tests.protocol.script import story

OTHERS = [*range(1, 32)]


def test_one_that_is_half_as_fast_still_contributes_though_its_batches_cannot_shrink():
    with story(homes=(0, 1, 2, 3), batch=2, put_samples=8) as run:
        run.loop("trainer-0").slowness = 2
        for _ in range(3):
            run.train(2)
            run.until("it contributes", lambda: "trainer-0" in run.contributors(run.version))


def test_the_far_slower_of_two_does_not_set_the_pace_and_still_contributes():
    with story(homes=(0, 1), batch=2, put_samples=8, compute_s=0.1) as run:
        run.loop("trainer-0").slowness = 5
        run.wait(3.0)
        first = run.version
        run.wait(5.0)
        assert run.version - first > 2 * 5.0 / 0.5
        assert any("trainer-0" in run.contributors(version) for version in range(first, run.version))


def test_it_does_not_take_a_late_gradient_for_a_sign_that_it_is_in_step():
    """Seed 199. It began at once on each update, and so was late for every round."""
    trainer = Trainer(version=1)
    assert trainer.begins()
    trainer.now = 1.0
    trainer.submits()
    trainer.update(2)  # decided half a second ago, without it
    trainer.step(StartBy(2, time=0.6))
    trainer.step(Verdict(1, version=0, newest=2))
    assert not trainer.begins()


def test_it_sits_out_one_round_but_not_two_in_a_row():
    trainer = Trainer(version=1)
    trainer.now = 1.0
    trainer.step(StartBy(1, time=0.5))
    assert not trainer.begins()
    trainer.update(2)
    trainer.step(StartBy(2, time=0.5))
    assert trainer.begins()


def test_it_does_not_begin_on_a_version_that_its_verdict_says_is_outdated():
    trainer = Trainer(version=1)
    assert trainer.begins()
    trainer.submits()
    trainer.step(Verdict(1, version=0, newest=2))
    assert not trainer.begins()
    trainer.update(2)
    assert trainer.begins()


def test_after_one_miss_it_is_not_left_out_again_for_a_small_gain():
    for misses, phase in (0, "SUMMING"), (1, "COLLECTING"):
        leader = OneRound(32)
        leader.at(0.0, *map(computing, OTHERS), computing(32, misses=misses))
        leader.at(0.5, *map(sealed, OTHERS))
        assert leader.at(0.6)[0] == phase


def test_its_deadline_extension_counts_from_the_first_gradient_of_a_round_that_waited_for_samples():
    """Seed 1899. It counted from the round's opening, which was long past."""
    leader, slow = OneRound(32), computing(32, due_in_s=1.2)
    slow.gradients.extension_s = 1.2
    leader.at(0.0)
    leader.at(10.0, *map(computing, OTHERS), slow)
    leader.at(10.5, *map(sealed, OTHERS))
    assert leader.at(11.15)[0] == "COLLECTING"
    assert leader.at(11.2, sealed(32)) == ("SUMMING", [*OTHERS, 32])
