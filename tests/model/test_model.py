import re

import pytest

from tests.model.cases import BUGS, SMALL, planted
from tests.model.tlc import HERE, violated

each_module = pytest.mark.parametrize(
    "module",
    sorted(path.stem for path in HERE.glob("*.tla")),
)


def bugs_of(module):
    return {bug: invariant for bug, (case, invariant) in BUGS.items() if case.module == module}


@each_module
def test_every_invariant_holds_in_the_small_instances(module):
    every = [*SMALL.values(), *(case for case, _ in BUGS.values())]
    cases = [case for n, case in enumerate(every) if case.module == module and case not in every[:n]]
    assert [(case, name) for case, name in zip(cases, violated(cases), strict=True) if name] == []


@each_module
def test_without_any_one_guard_an_invariant_breaks(module):
    expected = bugs_of(module)
    assert dict(zip(expected, violated([planted(bug) for bug in expected]), strict=True)) == expected


@each_module
def test_every_guard_and_every_invariant_has_a_planted_bug(module):
    model, bugs = (HERE / f"{module}.tla").read_text(), bugs_of(module)
    assert set(re.findall(r'(?:Guard\(|Bug [=#] )"(\w+_\w+)"', model)) == bugs.keys()
    assert set(BUGS[next(iter(bugs))][0].invariants) == set(bugs.values())
