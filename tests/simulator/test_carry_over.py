"""Seeds in which stagers die as they save and load, disks fail, and files are damaged between two jobs."""

from msgspec.structs import replace

from headrace.core.stored.eras import Use
from headrace.stager.past.carry_over import CarryOver
from headrace.stager.past.heir import Heir
from tests.simulator.scenario import CARRYING
from tests.simulator.story import check_seeds, simulate


def test_every_promise_holds_through_faults_in_the_save_and_the_load():
    faults = [f"{fault}_in_{part}" for fault in ("kill", "fail") for part in ("save", "load")]
    check_seeds(CARRYING[:30], must_see=(*faults, "damaged_saves", "scores"))


def first_violation(promise):
    return next(text for seed in CARRYING[:30] for name, text in simulate(seed).violations if name == promise)


def test_a_save_before_the_close_is_caught(monkeypatch):
    def tick(self, has_trainers):
        if self._reservoirs[0].samples:
            self.save()

    monkeypatch.setattr(CarryOver, "tick", tick)
    assert "before the last commit" in first_violation("No disk")


def test_a_held_out_sample_that_is_loaded_for_replay_is_caught(monkeypatch):
    take = Heir.take
    monkeypatch.setattr(
        Heir, "take", lambda self, label, data: take(self, replace(label, use=Use.REPLAY), data)
    )
    assert any(simulate(seed).violations for seed in CARRYING[:30])
