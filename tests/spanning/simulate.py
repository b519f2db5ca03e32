"""A rank that goes through a case, a stretch of steps at each flag. Each member has values of its own."""

import sys
import time

import headrace
from tests.spanning import cases
from tests.spanning.cases import KIND, Case, tiles
from tests.system.notes import Notes

CASE = Case(
    tiles((48, 36), (24, 18), halo=2, periodic=(True, False), edge="repeat", coarsen=2, target_after=1),
    (3, 2),
    ranks=3,
    order="mixed",
    moves_every=7,
)

STRETCH = 30

if __name__ == "__main__":
    notes = Notes(sys.argv[1])
    with headrace.Producer() as out:
        out.declare(KIND, **CASE.declared)
        notes.write("opened")
        for step in range(2 * STRETCH + 1):
            while not notes.raised(f"go-on-{step // STRETCH}"):
                time.sleep(0.01)
            for call in cases.calls(CASE, out.rank, out.member, step):
                out.put(step, KIND, origin=call.origin, **call.values)
            time.sleep(0.05)
