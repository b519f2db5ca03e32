"""A plain ADIOS2 program, which knows nothing of Headrace. It makes one step for each line that it reads.

A line may name something to get wrong. The wheel has no MPI, so this one process puts the blocks that several
writers would.
"""

import atexit
import json
import sys

sys.modules["torch"] = None  # adios2 would spend seconds on importing it

import adios2  # noqa: E402
import numpy as np  # noqa: E402

from tests.bridge.truth import BLOCK_ROWS, MESH, values  # noqa: E402

QUARTERS = [(rows, columns) for rows in ((0, 9), (9, 22)) for columns in ((0, 7), (7, 12))]


def write_global(stream, name, array, quarters=QUARTERS):
    for (top, bottom), (left, right) in quarters:
        block = np.ascontiguousarray(array[top:bottom, left:right])
        stream.write(name, block, list(array.shape), [top, left] + [0] * (array.ndim - 2), list(block.shape))


def write_local(stream, name, array, rows):
    for block in np.split(array, np.cumsum(rows)[:-1]):
        stream.write(name, block, [], [], list(block.shape))


library = adios2.Adios()
io = library.declare_io("output")
io.set_engine("SST")
io.set_parameters(json.loads(sys.argv[2]))
with adios2.Stream(io, sys.argv[1], "w") as stream:
    for number, line in enumerate(sys.stdin):
        step, mistake = 100 + 5 * number, line.strip()
        if mistake == "diverge slowly":
            atexit.register(sys.stdin.read)
        if mistake.startswith("diverge"):
            raise FloatingPointError
        stream.begin_step()
        stream.write("cycle", np.array(step))
        write_global(stream, "phi", values("phi", step, MESH, "f4"))
        write_global(stream, "flow/u", values("u", step, (*MESH, 3), "c16"))
        write_local(stream, "xv", values("xv", step, (sum(BLOCK_ROWS), 6)), BLOCK_ROWS)
        write_local(stream, "kind", values("kind", step, sum(BLOCK_ROWS), "i1"), BLOCK_ROWS)
        write_local(stream, "patch", values("patch", step, (4 * 10, 6), "u1"), [0, 10, 10, 0, 10, 10])
        write_global(stream, "mask", values("mask", step, MESH, "u1"), QUARTERS + QUARTERS[:1])
        stream.write("void", np.zeros((0, 6)), [0, 6], [0, 0], [0, 6])
        if mistake != "missing":  # a hole that the blocks' sizes do not give away, since one comes twice
            quarters = QUARTERS[:3] + QUARTERS[2:3] if mistake == "holed" else QUARTERS
            write_global(stream, "n", values("n", step, MESH), quarters)
        if mistake.startswith("openPMD "):
            stream.write_attribute("/openPMD", mistake.split()[1])
            if "snapshot" in mistake:
                stream.write_attribute("/data/snapshot", np.array([number], np.uint64))
        if number == 0:
            stream.write("title", "a string")
            stream.write_attribute("unit", "V", "phi")
            stream.write_attribute("spacing", np.array([0.1, 1 / 3]), "phi")
            stream.write_attribute("coordinates", values("x", 0, 5000), "phi")
            stream.write_attribute("code", "plain")
            stream.write_attribute("input", "x" * 70_000)
        stream.end_step()
        print(step, flush=True)
