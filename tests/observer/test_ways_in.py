"""Whole arrays, the C library, a held-out share and the export: a sound run passes, and each check can fail.

One real run is recorded. Each defect is then planted in a copy of what it left behind.
"""

import copy
import dataclasses
from pathlib import Path

import pyarrow
import pytest

from observer import native, records
from observer.checks import judge
from observer.claims import Claims, Fate, exported_tables
from observer.history import History
from observer.run import ObservedRun
from observer.workload import Workload

pytestmark = pytest.mark.skipif(not native.buildable(), reason="needs CMake and a C compiler")


def observe(directory: Path, plant: str = "") -> ObservedRun:
    library = str(native.build(directory / "clients"))
    ways = {"meshes": True, "held_out_share": 0.3, "c_ranks": (0,), "c_library": library}
    run = ObservedRun(
        directory / "run",
        Workload(ranks=2, trainers=2, witnesses=2000, seconds=200, unseen_mb=1, **ways),
        feeders=1,
        stagers=2,
        keepers=1,
        env={"PLANT": plant, "PYTHONPATH": str(Path(__file__).parent / "plants")},
    )
    with run.launched():
        run.settle()
        run.advance(150)
        run.finish()
    return run


def relabel(claims: Claims, kind: str, old: str, new: Fate) -> None:
    for lot, fates in claims.fates.items():
        if lot[3] == kind:
            fates[:] = [(new if old in (fate.state, fate.reason) else fate, i) for fate, i in fates]


def a_target_is_overlooked(history, claims):
    relabel(claims, "pairs", "used", Fate("dropped", "no_target", None, None))


def a_copied_target_is_called_dropped(history, claims):
    relabel(claims, "pairs", "used", Fate("dropped", "target_dropped", None, None))


def a_pair_is_made_up(history, claims):
    last = max(lot for lot in history.puts if lot[3] == "pairs")
    next(iter(history.offers.values())).offered.fresh.append((*last, 0))


def a_mesh_is_half_copied(history, claims):
    put = next(put for _, put in history.of(records.Put) if put.lot[3] == "mesh" and put.kept)
    put.dropped["deadline"] = 1


def a_neighbour_is_trained_on(history, claims):
    rank, incarnation, step, *_ = next(history.of(records.Evaluated))[1].samples[0]
    next(iter(history.offers.values())).offered.replayed.append((rank, incarnation + 1, step, "mesh", 0))


def scored_samples_are_called_dropped(history, claims):
    relabel(claims, "tiles", "held_out", Fate("dropped", "buffer_full", None, None))


def the_share_is_ignored(history, claims):
    history.setup.held_out_share = 0.9


def a_loss_is_off(history, claims):
    version, (loss, samples) = claims.held_out_losses.popitem()
    claims.held_out_losses[version] = loss * 1.001, samples


def the_export_loses_a_row(name):
    def plant(history, claims):
        claims.tables[name] = claims.tables[name].slice(1)

    return plant


def the_export_shifts_versions(history, claims):
    table = claims.tables["samples"]
    shifted = pyarrow.array([version and version + 1000 for version in table["version"].to_pylist()])
    claims.tables["samples"] = table.drop_columns("version").append_column("version", shifted)


PLANTS = [
    (a_target_is_overlooked, "declared", "the target was put"),
    (a_copied_target_is_called_dropped, "declared", "the target was copied"),
    (a_pair_is_made_up, "declared", "which had no target"),
    (a_mesh_is_half_copied, "declared", "is whole arrays, yet"),
    (a_neighbour_is_trained_on, "held out", "whose steps are held out"),
    (scored_samples_are_called_dropped, "held out", "were scored, but"),
    (the_share_is_ignored, "held out", "where the share is"),
    (a_loss_is_off, "held out", "has a held-out loss of"),
    (the_export_loses_a_row("samples"), "exported", "table of samples differs"),
    (the_export_loses_a_row("spans"), "exported", "table of spans differs"),
    (the_export_loses_a_row("contributions"), "exported", "contributions differ"),
    (the_export_shifts_versions, "exported", "table of samples differs"),
]


def test_a_sound_run_passes_and_each_defect_in_its_records_is_caught(tmp_path):
    run = observe(tmp_path)
    verdict = run.verdict()
    assert verdict.violations == {}
    assert verdict.figures["used_by_kind"].keys() == {"tiles", "particles", "mesh", "bunches", "pairs"}
    assert verdict.figures["held_out_losses"] > 0

    sound, tables = Claims.read(run.directory, {}), exported_tables(run.directory)
    for plant, promise, words in PLANTS:
        history = History.read([run.records])
        claims = dataclasses.replace(copy.deepcopy(sound), tables=dict(tables))
        plant(history, claims)
        found = judge(history, claims).violations.get(promise, [])
        assert any(words in text for text in found), (words, found[:3])


def test_wrong_cells_positions_and_attributes_are_caught_from_either_library(tmp_path):
    found = observe(tmp_path, "wrong meshes").verdict().violations
    for words in ("'target/u', 'u'] of pairs", "['position'] of mesh", "['attributes'] of bunches"):
        assert any(words in text for text in found["intact"]), found["intact"][:5]
    assert any("['u'] of mesh among [(0, " in text for text in found["intact"]), "the rank on the C library"
