"""Runs that earlier releases stored open whole: see make.py."""

import json
import os
import sys
import tarfile
from contextlib import contextmanager
from pathlib import Path

import pyarrow.parquet
import pytest
import torch
from typer.testing import CliRunner

import headrace
from headrace.cli.main import app
from headrace.core.settings.run import Run
from headrace.launch.rundir import free_keepers
from headrace.ledger import reading
from tests.needs import needs_pytorch
from tests.stored.make import END_STEP, FIRST_STEP, account_of, past_of, plain

HERE = Path(__file__).parent
RUNS = sorted(path.name.removesuffix(".tar.xz") for path in (HERE / "packed").iterdir())


def unpack(name, place):
    with tarfile.open(HERE / "packed" / f"{name}.tar.xz") as tar:
        tar.extractall(place, filter="tar")
    (place / "run/secret").write_text(os.urandom(32).hex())  # other tests may be running copies of it
    return place / "run", json.loads((place / "said.json").read_text())


def command(*words):
    result = CliRunner().invoke(app, [*map(str, words)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def files_in(directory):
    return {path: (path.stat().st_mtime_ns, path.stat().st_size) for path in directory.rglob("*")}


@contextmanager
def resumed(directory, **options):
    """On free ports. The simulation puts the same steps again."""
    needs_pytorch("2.9", "The stored schedulers' form")
    with free_keepers(1) as (address,):
        command("move", directory, "--keepers", address)
        with headrace.LocalRun(
            directory,
            simulation=[sys.executable, str(HERE / "simulate.py"), str(FIRST_STEP), str(END_STEP), "0.02"],
            training=[sys.executable, str(HERE / "train.py"), str(directory.with_name("first.pt"))],
            ranks=2,
            **options,
        ) as run:
            yield run
            run.wait(120)


def check_has_its_past(directory, before):
    now = past_of(directory)
    assert before["saved"] and before["scores"] and any(each["undone"] for each in before["checkpoints"])
    assert (now["saved"], now["scores"]) == (before["saved"], before["scores"])
    (best,) = [each for each in now["checkpoints"] if each["best"]]
    assert not best["undone"]
    was_marked = any(each["best"] for each in before["checkpoints"])  # format 8 marked none after a resume
    for ours, theirs in zip(now["checkpoints"], before["checkpoints"], strict=True):
        assert {key: ours[key] for key in theirs} == (
            theirs if was_marked else theirs | {"best": ours is best}
        )


def check_went_on(directory, said):
    ledger, before = headrace.Ledger.open(directory), said["ledger"]
    now = account_of(ledger)
    assert ledger.closed and now["violations"] == []
    assert {lot: now["fates"][lot] for lot in before["fates"]} == before["fates"]
    assert now["commits"][: len(before["commits"])] == before["commits"] != now["commits"]
    assert plain(torch.load(directory.with_name("first.pt"))) == said["state"]
    if "past" in said:  # all of it fits in the next save
        saved = past_of(directory)["saved"]
        assert [sample for sample in said["past"]["saved"] if sample not in saved] == []

    sides = {}  # by rank and step: whether each of its puts was held out
    for lot in ledger.lots():
        states = {fate.state for fate, _ in ledger.fates(lot)} & {"used", "held_out"}
        sides.setdefault((lot.rank, lot.step), []).extend(states)
    assert all(len(set(states)) <= 1 for states in sides.values())
    assert ["held_out", "held_out"] in sides.values() and ["used", "used"] in sides.values()


@pytest.mark.parametrize("name", RUNS)
def test_it_reads_as_its_own_release_read_it_and_stays_unchanged(name, tmp_path, monkeypatch):
    directory, said = unpack(name, tmp_path)
    with free_keepers(1) as (address,):  # readers call the keepers, and another test may have the old port
        settings, (former,) = directory / "run.toml", Run.open(directory).config.run.keepers
        settings.write_text(settings.read_text().replace(former, address))
        before, totals = files_in(directory), said["ledger"]["totals"]
        assert totals["held_out"] and totals["dropped"]["lost"]
        assert account_of(headrace.Ledger.open(directory)) == said["ledger"]
        assert "The audit passed" in command("audit", directory)
        if "past" in said:
            check_has_its_past(directory, said["past"])

        command("export", directory, "--optimizer", "-o", tmp_path / "model.pt")
        exported = plain(torch.load(tmp_path / "model.pt"))
        assert {part: exported[part] for part in said["state"]} == said["state"]
        command("ledger", "export", directory, "-o", tmp_path / "tables")
        assert len(pyarrow.parquet.read_table(tmp_path / "tables/samples.parquet")) == totals["offered"]

        seen = headrace.overview(directory)
        assert seen["samples"] == totals and seen["curves"]["training"]
        assert seen["succeeded"] == ("closed" in name or None)
        monkeypatch.setattr(reading, "_is_small", lambda *_: False)
        seen = headrace.status(directory)
        assert not seen["exact"] and seen["samples"]["dropped"]["lost"] is None and seen["lost_processes"]
        assert seen["samples"]["held_out"] == totals["held_out"]
    assert files_in(directory) == before


@pytest.mark.parametrize("name", RUNS)
def test_it_resumes_with_its_weights_moments_fates_and_held_out_steps(name, tmp_path):
    directory, said = unpack(name, tmp_path)
    with resumed(directory):
        pass
    check_went_on(directory, said)


# It dies just before and just after each of its first swaps, and then lives.
DYING_KEEPER = """
import os, sys
from pathlib import Path
from headrace.cli.main import main
from headrace.keeper.log_writer import SwapRunner

deaths = Path(sys.argv.pop(1))
left, begin = deaths.stat().st_size, SwapRunner.__init__

def may_die():
    global left
    if (left := left - 1) == -1 and deaths.stat().st_size < 4:
        deaths.write_bytes(deaths.read_bytes() + b".")
        os.kill(os.getpid(), 9)

def swap(self, host, store, request, ended):
    may_die()
    begin(self, host, store, request, lambda event: (may_die(), ended(event)))

SwapRunner.__init__ = swap
main()
"""


def test_a_keeper_that_is_killed_as_it_takes_the_run_over_loses_nothing(tmp_path):
    directory, said = unpack("format-1-closed", tmp_path)
    (deaths := tmp_path / "deaths").touch()

    def dying(name, argv):
        is_keeper = name.startswith("keeper")
        return (
            [sys.executable, "-c", DYING_KEEPER, str(deaths), *argv[argv.index("keeper") :]]
            if is_keeper
            else argv
        )

    with resumed(directory, wrap=dying):
        pass
    assert deaths.read_text() == "...."
    check_went_on(directory, said)


def test_a_machine_that_would_hold_out_other_steps_cannot_join(tmp_path):
    directory, _ = unpack("format-4-closed", tmp_path)
    (far := tmp_path / "far").mkdir()
    os.link(directory / "secret", far / "secret")
    (far / "run.toml").write_text(settings := (directory / "run.toml").read_text())
    assert Run.open(far).link_key != Run.open(directory).link_key
    (far / "run.toml").write_text(settings.replace("[training]", '[training]\nheld_out_draw = "dealt"'))
    assert Run.open(far).link_key == Run.open(directory).link_key
