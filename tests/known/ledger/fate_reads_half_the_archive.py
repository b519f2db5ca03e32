"""If ranks do not keep in step, one sample's fate reads a share of the whole archive, so its cost grows with the run.

Promised (docs/reference/guarantees.md): "asking a sample's fate cost about the same after a day as after a minute".
`headrace ledger fate --help`: "this takes no longer for a long run than for a short one". journal/compaction.md admits this
under "What is left"; the guarantees and journal/bugs.md do not.

What happens: two ranks that are not coupled, and one's steps go up twice as fast as the other's. Each part of the archive then
spans the steps from the slow rank's to the fast one's, a range that widens for ever. A recent sample of the slow rank lies
within the range of every part of the run's second half, and each of those is read whole and checked, or fetched from a keeper,
though one or two hold the sample. Ranks that drift apart by a tenth make it a tenth of the archive, which at the target's
9 GB an hour is some 20 GB after a day.

Cause: ledger/facts.py, `Facts.select`, chooses parts by one range of steps and one of ranks (`ArchivePart`), and `Facts._path`
has each of them read through (`Source._on_disk`) before DuckDB may look at its statistics.

With `control`, the two ranks' steps go up alike.
"""

import sys

from _rig import CONTROL, CannotTell, main, until

import headrace

PUTS, ENOUGH_PUTS = 300, 100_000


def check(rig):
    settings = {"ledger": {"compact_after_mb": 0.03}}
    env = {"PUTS": PUTS, "SAMPLES": 1, "BATCH": 1024, "STEP_S": 0.2, "STRIDE": 1 if CONTROL else 2}
    with rig.launch(settings, ranks=2, env=env) as run:
        until(lambda: run.status().get("samples", {}).get("staged", 0) > ENOUGH_PUTS, "a large archive", 120)
        rig.finish()
        run.wait(40)
    slow, fast = rig.steps(0), rig.steps(1)
    if abs(len(slow) - len(fast)) > len(slow) / 10:
        raise CannotTell("the ranks drifted apart by themselves")
    parts = {
        path.name for path in (rig.run / "keeper-0/archive").iterdir() if path.read_bytes()[:4] == b"PAR1"
    }
    if len(parts) < 30:
        raise CannotTell(f"the archive has only {len(parts)} parts")

    opened = set()
    sys.addaudithook(
        lambda event, given: opened.add(str(given[0]).rpartition("/")[2]) if event == "open" else None
    )
    put = slow[len(slow) * 9 // 10]
    fate = headrace.Ledger.open(rig.run).fate((0, put["incarnation"], put["step"], "default", 0))
    read = len(parts & opened)
    return read > len(
        parts
    ) / 4, f"one sample's fate ({fate.state}) read {read} of the archive's {len(parts)} parts whole"


main(check)
