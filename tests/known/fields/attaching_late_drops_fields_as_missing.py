"""A run that is attached to a running simulation drops its first joined samples as `piece_missing`, with no fault.

The promise (P1, docs/reference/guarantees.md): "A light load with no faults drops nothing."
docs/guides/several-models.md: a run may be attached "at any time", and "Earlier samples are `not_offered`".
docs/reference/simulation.md: `piece_missing` means that "The boxes have a gap, or a node is dead or cut off".

What happens: three ranks on three feeders put tiles with halos across their seams, and a second run is attached a few
seconds later. Its ledger has about ten samples dropped as `piece_missing`, all in its first steps. The control
attaches before the first put. This may be the `piece_missing` of N372, which is said to need crowded cores.

The cause: each feeder finds the new run by itself, up to half a second apart (feeder/outlets.py, `Outlets._follow`),
and `RingClaims.join` (ring/claims.py) begins at each ring's next step. The earlier feeders offer tiles whose other
boxes lie before where the later ones began, and nothing tells `Spanning._run_patience` that those were never tapped.
"""

import time

import _rig
import numpy as np

RANKS, SLAB, STEPS = 3, 8, 600


def simulate():
    import headrace

    _rig.until(120, (_rig.NOTES / "go").exists, "the word to begin")
    with headrace.Producer() as out:
        out.declare("u", domain=(RANKS * SLAB, 16), tile=(SLAB, 16), halo=1, periodic=True)
        for step in range(STEPS):
            out.put(step, kind="u", origin=(SLAB * out.rank, 0), u=np.full((SLAB, 16), step, "f4"))
            time.sleep(0.03)
            _rig.meet(step, out.rank, RANKS)


def judge(site):
    def launch(name, run, *options):
        command = [*_rig.HEADRACE, "run", run, "--training", " ".join(_rig.TRAIN), *options]
        return site.start(name, command, ONLY="none", COMPUTE_S=0.05)

    go, is_up, other = site.folder / "go", site.folder / "trainer-is-up", _rig.Site(site.folder)
    other.run = site.folder / "other"
    first = launch(
        "first", site.run, "--simulation", " ".join(_rig.SIMULATE), "--ranks", RANKS, "--feeders", RANKS
    )
    _rig.until(120, is_up.exists, "the first trainer")
    is_up.unlink()
    if not _rig.CONTROL:
        go.touch()
        time.sleep(2)
    second = launch("second", other.run, "--attach", site.run)
    _rig.until(120, is_up.exists, "the second trainer")
    time.sleep(2)
    go.touch()
    if first.wait(120) or second.wait(120):
        raise _rig.CannotTell(f"a launcher failed: {site.log('second')[-1000:]}")
    fates = other.fates()
    began = [min(key[2] for key in fates if key[0] == rank) for rank in range(RANKS)]
    return "piece_missing" in fates.values(), (
        f"the attached run began at the ranks' steps {began}, and has {other.counts()}; the first has {site.counts()}."
    )


_rig.main(judge, simulate)
