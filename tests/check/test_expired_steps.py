"""A feeder may drop a held-out step as too old. A stager does so only with samples that are for training."""

import pytest

from check.judge import held_out
from check.judge.evidence import Evidence, Record


@pytest.mark.parametrize("is_staged", [False, True])
def test_an_expired_step_splits_a_held_out_stretch_only_if_it_had_reached_a_stager(is_staged):
    fates = [["used"], ["held_out"], ["dropped", "too_old"], ["used"]]
    rank = [{"e": "start", "t": 0, "rank": 0}]
    rank += [
        {"e": "put", "t": 1, "rank": 0, "inc": 7, "step": step, "kind": "rows", "first": 0, "n": 1}
        for step in range(4)
    ]
    rank += [{"e": "staged", "t": 2, "puts": [[7, 2, "rows", 0]]}] * is_staged
    final = {
        "closed": True,
        "export": {"tally": [[1, 1.0]]},
        "fates": [[[0, 7, step, "rows", 1], [[fate, [0]]]] for step, fate in enumerate(fates)],
    }
    mix = {"attached": 0, "settings": {"training": {"held_out_steps": 2, "held_out_share": 0.5}}}
    held_out._share(ev := Evidence(Record(mix, {"rank-0.1": rank}, {"final": final})))
    assert ev.found["H5"] == ["only a part of the stretches [0] is held out"] * is_staged


@pytest.mark.parametrize("was_taken", [False, True])
def test_a_stretch_that_was_lost_with_a_stager_is_for_training_only_if_a_trainer_took_some(was_taken):
    """Of 20 steps, 10 should be held out. Four are, and six were lost."""
    fates = [["held_out"]] * 4 + [["dropped", "lost", None, "t0"]] * 6 + [["used"]] * 10
    final = {
        "closed": True,
        "export": {"tally": [[1, 1.0]]},
        "fates": [[[0, 7, step, "rows", 1], [[fate, [0]]]] for step, fate in enumerate(fates)],
    }
    took = [{"e": "took", "t": 1, "samples": [[0, 7, step, "rows", 0] for step in range(4, 10)]}] * was_taken
    mix = {"attached": 0, "settings": {"training": {"held_out_steps": 1, "held_out_share": 0.5}}}
    held_out._share(ev := Evidence(Record(mix, {"trainer-0.1": took}, {"final": final})))
    assert len(ev.found["H5"]) == was_taken


@pytest.mark.parametrize(("first", "stop"), [(20, 24), (21, 25), (0, 2), (20, 23), (20, 25), (21, 22)])
def test_a_stretch_may_begin_anywhere_but_has_just_its_length(first, stop):
    held = set(range(first, stop))
    _, split = held_out._stretches(held, set(range(40)) - held, 4)
    assert bool(split) == (first > 0 and stop - first != 4)


def test_stretches_that_are_only_partly_held_out_do_not_make_up_the_share():
    held = {step for first in range(3, 400, 40) for step in range(first, first + 10) if not step % 4}
    fates = [[[0, 7, step, "rows"], [[["held_out" if step in held else "used"], [0]]]] for step in range(400)]
    final = {"closed": True, "export": {"tally": [[1, 1.0]]}, "fates": fates}
    mix = {"attached": 0, "settings": {"training": {"held_out_steps": 10, "held_out_share": 0.25}}}
    held_out._share(ev := Evidence(Record(mix, {}, {"final": final})))
    assert ["only a part" in text for text in ev.found["H5"]] == [True, False]
