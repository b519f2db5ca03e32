"""Windows from ranks in Python, C and Fortran, on a running system that holds some steps out."""

import os
import signal
import sys
from collections import Counter
from pathlib import Path

import headrace
from headrace.core.samples import Holdout, PutId
from headrace.core.settings.config import Config, TrainingSettings
from tests.clients.build import installed, need, run
from tests.system.rig import ENV, PATIENCE_S, Rig, until
from tests.windows.simulate import AFTER, PASSES, TARGETS

HERE = Path(__file__).parent
HELD_OUT = {"held_out_share": 0.25, "held_out_steps": 24}
SETTINGS = {
    "training": HELD_OUT | {"evaluate_every": 2, "replay_share": 0.0},
    "staging": {"stock": "memory"},  # or a trainer that is 30 s behind would have its samples thinned
}
# A rank starts at the first flag, and goes back at the second: it must not end while it has no feeder.
GATES = """flag() { until [ -e "$0/$1" ] || ! kill -0 $$; do sleep 0.1; done; }
flag go-on; exec "$@" < <(flag fed-again; echo)"""


def due(rank, step, steps):
    """The fate of a window, if nothing fails. `steps` are those that its incarnation puts."""
    holdout, its_steps = Holdout(Config(training=TrainingSettings(**HELD_OUT))), range(0, TARGETS + 1)
    held_out = {PutId(rank, 1, step + later * AFTER, "state", 6) in holdout for later in its_steps}
    if len(held_out) == 2:
        return "held_out_overlap"
    if any(step + later * AFTER not in steps for later in its_steps):
        return "no_target"
    return "held_out" if True in held_out else "used"


def test_windows_from_three_languages_are_exact_and_kept_apart_through_a_feeders_death(
    tmp_path, tmp_path_factory
):
    need("gfortran", "pkg-config")
    clients, rig = installed(tmp_path_factory), Rig(tmp_path)
    run("cc", HERE / "simulate.c", "-o", tmp_path / "rank-1", *clients.flags("headrace"))
    run("gfortran", HERE / "simulate.f90", "-o", tmp_path / "rank-2", *clients.flags("headrace-fortran"))
    gate = ["bash", "-c", GATES, str(rig.notes.directory)]
    programs = {f"rank-{rank}": [str(tmp_path / f"rank-{rank}")] for rank in (1, 2)}
    with headrace.LocalRun(
        rig.directory, simulation=[sys.executable, "-m", "tests.windows.simulate"], ranks=3,
        training=[sys.executable, "-m", "tests.windows.training", str(rig.notes.directory)],
        wrap=lambda name, argv: [*gate, *programs.get(name, argv)] if name.startswith("rank") else argv,
        settings=SETTINGS, env=ENV,
    ) as running:  # fmt: skip
        until(lambda: rig.notes.read("ready"))
        rig.notes.flag("go-on")
        until(lambda: {rank for note in rig.notes.read("trained") for rank, _ in note.states} == {0, 1, 2})
        os.kill(running.pid("feeder-0"), signal.SIGKILL)
        until(lambda: (seen := headrace.status(rig.directory))["lost_processes"] and seen["open_feeders"])
        rig.notes.flag("fed-again")
        running.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(rig.directory)
    rig.check_whatever_happened(ledger)

    puts, fates = ledger.lots(), Counter()
    assert Counter(put.rank for put in puts) == dict.fromkeys(range(3), sum(map(len, PASSES)))
    first_pass = {put.incarnation for put in puts if put.step == 0}
    for put in puts:
        for fate, indices in ledger.fates(put):
            name = fate.reason or fate.state
            assert name in (due(put.rank, put.step, PASSES[put.incarnation not in first_pass]), "lost"), put
            fates[put.rank, name] += len(indices)
    for rank in range(3):
        assert all(fates[rank, name] for name in ("used", "held_out", "held_out_overlap", "no_target"))

    trained, scored = (
        {tuple(state) for note in rig.notes.read(use) for state in note.states}
        for use in ("trained", "scored")
    )
    assert scored and not trained & scored
    assert not any(note.wrong for note in rig.notes.read("scored-wrong"))
