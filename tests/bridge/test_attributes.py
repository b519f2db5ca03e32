"""SST sends attributes once. A bridge that was not there inherits them, or its samples refuse to guess."""

import os
import signal
from copy import deepcopy
from functools import partial

import pytest

import headrace
from headrace.bridge.remembered import RememberedAttributes
from headrace.bridge.step import Step
from headrace.core.columns import EMPTIED, MISSED
from headrace.trainer.loop.attributes import guarded
from tests.bridge.test_skips import NEVER_WAIT, recorded_steps, write_until_one_comes_in
from tests.system.rig import until

KINDS = "step = 'cycle'\n[kinds.mesh]\ntake = ['phi']\ntile = [22, 12]"


def across_a_restart(rig, kinds):
    """The first bridge's sample, and its successor's."""
    writer, run = rig.writer(), rig.launch(rig.bridge(kinds), restart_ranks=True)
    writer.write()
    until(lambda: recorded_steps(rig))
    os.kill(run.pid("rank-0"), signal.SIGKILL)
    until(lambda: "died" in headrace.Ledger.open(rig.directory).endings().values())
    write_until_one_comes_in(rig, writer)
    writer.close()
    rig.finish(run)
    first, *later = sorted(rig.samples("mesh"), key=lambda sample: sample.step)
    assert (first.attributes["phi"]["unit"], first.attributes["/"]["code"]) == ("V", "plain")
    assert later
    return first, later


def test_a_restarted_bridge_has_the_attributes_that_the_first_one_heard(rig):
    first, later = across_a_restart(rig, f"fixed_units = true\n{KINDS}")
    assert all(sample.attributes == first.attributes and not sample.refuses_to_guess for sample in later)
    assert not list(rig.directory.glob("logs/*.attributes"))


def test_a_restarted_bridge_gives_no_attribute_that_may_have_changed_in_between(rig):
    _, later = across_a_restart(rig, KINDS)
    assert all(sample.attributes == {"/": {}, "phi": {}} and sample.refuses_to_guess for sample in later)


def test_a_first_step_that_was_kept_for_a_late_bridge_gives_no_unit(rig):
    writer = rig.writer(**NEVER_WAIT, FirstTimestepPrecious="true")
    writer.write(2)
    run = rig.launch(rig.bridge(KINDS))
    write_until_one_comes_in(rig, writer)
    writer.close()
    rig.finish(run)
    seen = {
        ("code" in s.attributes["/"], "unit" in s.attributes["phi"], s.refuses_to_guess)
        for s in rig.samples("mesh")
    }
    assert seen == {(False, False, True)}


def test_the_samples_of_a_late_bridge_do_not_pass_for_having_no_unit(rig):
    writer = rig.writer(**NEVER_WAIT)
    writer.write()
    run = rig.launch(rig.bridge(KINDS))
    write_until_one_comes_in(rig, writer)
    writer.close()
    rig.finish(run)
    assert {sample.refuses_to_guess for sample in rig.samples("mesh")} == {True}


@pytest.mark.parametrize(
    "ask", [lambda own: own["unit"], lambda own: own.get("unit", 1), lambda own: "unit" in own]
)
def test_only_an_attribute_that_was_heard_can_be_asked_for(ask):
    attributes = guarded({"heard": {"unit": 1000}, "not": {}, MISSED: True})
    assert ask(attributes["heard"]) == ask({"unit": 1000})
    with pytest.raises(headrace.HeadraceError, match="RendezvousReaderCount"):
        ask(attributes["not"])


@pytest.mark.parametrize(
    "ask", [lambda own: own["axes"], lambda own: own.get("axes"), lambda own: "axes" in own]
)
def test_asking_for_a_list_that_sst_emptied_names_the_writers_setting(ask):
    attributes = guarded({"rho": {"unit": 1000, "axes": EMPTIED}})["rho"]
    assert attributes == {"unit": 1000} and attributes.get("other", 7) == 7 and "other" not in attributes
    for each in attributes, deepcopy(attributes):
        with pytest.raises(headrace.HeadraceError, match="MarshalMethod to BP"):
            ask(each)


trusting = partial(RememberedAttributes, fixed_units=True)


class Heard:
    """Stands in for a step."""

    def __init__(self, number, **owners):
        self.number, self.owners, self.inherited = number, owners, {}

    def attributes(self, owner):
        return self.inherited.get(owner, {}) | self.owners.get(owner, {})


def test_a_note_has_the_latest_units_and_serves_only_whole_and_for_its_own_stream(tmp_path):
    first = trusting(note := tmp_path / "note", 7)
    assert first.complete(Heard(0, T={"unit": 1}))
    assert first.complete(Heard(1, T={"unit": 2}))
    assert not trusting(note, 8).complete(Heard(5))
    assert trusting(note, 7).complete(step := Heard(5))
    assert step.inherited == {"T": {"unit": 2}}
    note.write_bytes(note.read_bytes()[:-1])
    assert not trusting(note, 7).complete(Heard(5))


class InSight(Step):
    """A step in which ADIOS2 shows this unit of `T`."""

    def __init__(self, number, unit):
        self.number, self.owners, self.inherited, self.outdated = number, {"T": ["T/unit"]}, {}, {}
        self.attribute, self._empty_text = lambda name: unit, ""


def test_the_unit_of_a_step_that_is_sent_again_does_not_replace_a_newer_one(tmp_path):
    trusting(note := tmp_path / "note", 7).complete(InSight(0, "kV"))
    (second := trusting(note, 7)).pass_over(InSight(0, "V"))
    steps = [InSight(number, unit) for number, unit in enumerate(["V", "V", "mV", "V"], 5)]
    units = [second.complete(step) and step.attributes("T")["unit"] for step in steps]
    assert units == ["kV", "kV", "mV", "V"]


@pytest.mark.parametrize("has_note", [True, False])
def test_a_unit_in_doubt_is_withheld_until_it_is_heard_anew_and_stays_in_the_note(tmp_path, has_note):
    note = tmp_path / "note"
    if has_note:
        assert RememberedAttributes(note, 7, fixed_units=False).complete(InSight(0, "V"))
    (second := RememberedAttributes(note, 7, fixed_units=False)).pass_over(InSight(0, "V"))
    assert not second.complete(step := InSight(5, "V"))
    assert step.attributes("T") == {}
    assert trusting(note, 7).complete(step := Heard(6)) == has_note
    assert step.attributes("T") == ({"unit": "V"} if has_note else {})
    assert not second.complete(step := InSight(6, "kV"))
    assert step.attributes("T") == {"unit": "kV"}


def test_a_note_has_the_latest_of_any_attribute(tmp_path):
    first = trusting(note := tmp_path / "note", 7)
    for number, dt in enumerate([1.0, 0.5]):
        first.complete(Heard(number, T={"dt": dt}))
    trusting(note, 7).complete(step := Heard(5))
    assert step.inherited == {"T": {"dt": 0.5}}
