"""What `python -m benchmarks mutants` makes of a guard, and what it counts as a kill."""

import pytest

from benchmarks.mutants import main
from benchmarks.mutants.guards import NotRemovable, find_guards, without

MODULE = """
def admit(items, limit, log):
    if limit < 0:  # I1: an `if` that refuses
        return None
    log.append(limit)  # I2: a statement
    return [
        item
        for item in items
        # I3: one condition of several,
        # with more to say.
        if item <= limit
    ]
"""


def mutants(tmp_path, text):
    (tmp_path / "module.py").write_text(text)
    for guard in find_guards(tmp_path):
        exec(without(guard, tmp_path), names := {})
        yield guard, names["admit"]


def test_each_mutant_lacks_its_own_guard_and_no_other(tmp_path):
    found = {}
    for guard, admit in mutants(tmp_path, MODULE):
        log = []
        found[guard.invariant] = admit([], -1, []), admit([1, 9], 5, log), log
    assert found == {"I1": ([], [1], [5]), "I2": (None, [1], []), "I3": (None, [1, 9], [5])}


@pytest.mark.parametrize("line", ["return limit", "first = limit"])
def test_a_citation_beside_what_cannot_be_left_out_is_refused(tmp_path, line):
    with pytest.raises(NotRemovable):
        list(mutants(tmp_path, f"def admit(limit):\n    {line}  # I1: why\n"))


def test_only_an_assertion_or_an_invariant_kills(tmp_path):
    (scenario := tmp_path / "test_story.py").write_text(
        "from headrace.protocol.invariants import require\n"
        "from headrace.transport.frames import Inbox\n"
        "def test_name_error(): nothing\n"
        "def test_assert_in_the_package(): Inbox()._filled(memoryview(b''), 0)\n"
        "def test_invariant(): require('I1', False, 'broken')\n"
        "def test_not_reached(): pass\n"
    )
    result = main.run_scenarios([scenario])
    assert result["killed_by"].endswith("test_invariant")
    assert (len(result["errors"]), result["passed"]) == (2, 0)
