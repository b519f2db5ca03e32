"""Ranks name their attempts alike, in C and in Python, whatever was refused and whichever Producer put it."""

from functools import partial

import numpy as np
import pytest

from headrace import Producer
from headrace.ring.layout import PutEntry
from headrace.ring.reader import RingReader
from tests.clients.native import NativeProducer
from tests.spanning.cases import KIND, whole
from tests.spanning.nodes import Nodes
from tests.spanning.others import make_run, with_ring


def names(opener, deeds):
    """Of each put's history. A deed is `open`, or a step, with `/part`, and with `!` if it is refused."""
    found = []
    for deed in ["open", *deeds.split()]:
        if deed == "open":
            out, ring = with_ring(opener)
            out.declare(KIND, **whole(8), max_weight=2)
            reader = RingReader(ring)
            continue
        step, _, part = deed.rstrip("!").partition("/")
        given = {"origin": (4 * int(part or 0),), "u": np.ones(4, "f4")} | (
            {"part": int(part)} if part else {}
        )
        if deed.endswith("!"):
            with pytest.raises(ValueError, match="domain"):
                out.put(int(step), KIND, weight=1, **given | {"origin": (6,)})
            continue
        out.put(int(step), KIND, weight=1, **given)
        while reader.unread:
            found += [entry.box for entry in reader.next() if isinstance(entry, PutEntry)]
    return found


@pytest.mark.parametrize(
    ("usual", "odd", "alike"),  # the last so many puts of both are of the same attempts
    [
        ("1 2 3 2 3 4", "1 2 3 open 2 3 4", 6),
        ("1 2 3 4", "1 2 open 3 4", 4),
        ("1/0 2/0 2/0 3/0", "1/0 2/0! 2/0 3/0", 2),
        ("1/0 1/0 1/0 2/0", "1/0 1/0! 1/0 2/0", 2),
        ("1/0 1/1 1/0 1/1 2/0", "1/0! 1/1 1/0 1/1 2/0", 3),
        ("1/0 1/1 2/0", "1/0 1/1! 1/1 2/0", 3),
        ("1 2 3", "1 2! 2 3", 3),  # with no part, it is put right on that rank alone
        ("1 5 2 3", "1 5 2! 3", 1),
        ("1/0 2/0 2/0 3/0 1/0 2/0", "1/0 2/0 3/0 1/0 2/0", 2),  # it skipped a put, until the next rewind
    ],
)
def test_ranks_agree_on_the_attempt(usual, odd, alike, clients, tmp_path):
    make_run(tmp_path)
    in_c, in_python = partial(NativeProducer, clients.library, tmp_path), partial(Producer, tmp_path)
    ours, theirs = names(partial(in_python, rank=0), usual), names(partial(in_python, rank=1), odd)
    assert ours[-alike:] == theirs[-alike:]
    assert (names(partial(in_c, rank=2), usual), names(partial(in_c, rank=3), odd)) == (ours, theirs)


def test_no_two_attempts_have_one_name(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_START", "1")
    make_run(tmp_path)
    assert len(set(names(partial(Producer, tmp_path, rank=0), "70 9 open 9 8 open 8 open 0 open 0"))) == 7


@pytest.mark.xfail(strict=True, reason="nothing tells two processes of one start apart: see bug 4101")
def test_a_second_process_under_the_same_start_is_another_attempt():
    nodes = Nodes(2)
    first = [nodes.rank(n, n, **whole(8)) for n in range(2)]
    first[0].put(0, KIND, {"origin": (0,), "u": np.zeros(4, "f4")})
    for rank in first:
        rank.close("aborted")
    nodes.run(0.5)
    nodes.rank(1, 1, **whole(8)).put(0, KIND, {"origin": (4,), "u": np.ones(4, "f4")})
    nodes.run(2)
    assert not nodes.delivered
