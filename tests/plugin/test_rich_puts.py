"""The cases of tests/puts that a configuration can say: shared arrays, and a weight for a whole box."""

import os
import subprocess
from contextlib import ExitStack

import numpy as np
import pytest

from tests.plugin.rig import build, write_xml
from tests.puts import cases
from tests.puts.cases import CASES, KIND, MESH
from tests.puts.play import Feeders, judge
from tests.spanning.others import at_once, make_run, rings_of
from tests.system.rig import PATIENCE_S

SAYABLE = [
    name for name, case in CASES.items() if not (case.asks or case["particles"] or case.weight == "each")
]


def block(name, array, shape, start):
    words = [
        "put",
        name,
        array.dtype.str[1:],
        *(n for a in (shape, start, array.shape) for n in (len(a), *a)),
        "",
    ]
    return " ".join(map(str, words)).encode() + array.tobytes()


def write(case, tmp_path, built, has_shared=True):
    """Returns the feeders, and what the writers said."""
    rules = case.declared | {"take": "u"} | ({"weight": "burst"} if case.weight else {})
    texts = {
        f"kinds.{KIND}.{name}": ", ".join(map(str, np.ravel(rule))).lower() for name, rule in rules.items()
    }
    xml = write_xml(tmp_path / "adios2.xml", output={"step": "cycle"} | texts)
    feeders = Feeders(min(2, case.ranks), make_run(tmp_path))
    feeders.keep_rate = case.keep_rate
    with ExitStack() as stack:
        writers, pipes = [], dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        for rank in range(case.ranks):
            where = {"HEADRACE_RUN": tmp_path, "HEADRACE_RANK": rank, "HEADRACE_START": 1}
            env = os.environ | {k: str(v) for k, v in (where | {"ADIOS2_PLUGIN_PATH": built / "lib"}).items()}
            writers.append(
                stack.enter_context(subprocess.Popen([built / "boxes", xml, "C"], env=env, **pipes))
            )
            assert writers[-1].stdout.readline() == b"open\n"
            (ring,) = rings_of(writers[-1].pid).values()
            feeders.feeders[rank % 2].attach(np.memmap(ring))
        feeders.run(1)
        for step in range(case.steps):
            for rank, writer in enumerate(writers):
                put = cases.put(case, rank, step)
                lines = [f"integer cycle {step} real burst {put.get('weight', 1)}".encode()]
                lines.append(block("u", put["u"], MESH, put.get("origin", (0, 0))))
                lines += [block("p", put["p"], put["p"].shape, (0, 0))] if "p" in put and has_shared else []
                writer.stdin.write(b"\n".join([*lines, b"end\n"]))
                writer.stdin.flush()
                assert writer.stdout.readline() == b"ended\n"
            feeders.run(0.05)
        said = at_once(lambda each=each: each.communicate(timeout=PATIENCE_S)[1] for each in writers)
    return feeders, b"".join(said).decode()


@pytest.mark.parametrize("name", SAYABLE)
def test_each_sample_is_exact_and_has_its_true_chance(name, tmp_path, tmp_path_factory):
    feeders, said = write(CASES[name], tmp_path, build(tmp_path_factory))
    assert said == ""
    judge(CASES[name], feeders)


def test_a_shared_array_that_is_not_written_is_named(tmp_path, tmp_path_factory):
    assert "There is no 'p'" in write(CASES["shared"], tmp_path, build(tmp_path_factory), has_shared=False)[1]
