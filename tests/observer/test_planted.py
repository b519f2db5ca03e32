"""Each promise is broken on purpose in a real run, and the observer must say so."""

import contextlib
import os
import shutil
import socket
from pathlib import Path

import psutil
import pytest

import headrace
from observer import records
from observer.checks import check, judge
from observer.claims import Claims
from observer.history import History
from observer.run import ObservedRun
from observer.workload import Workload


def small_run(directory: Path, plant: str = "", overload: float = 3.0) -> ObservedRun:
    return ObservedRun(
        directory / "run",
        Workload(ranks=2, trainers=2, overload=overload, witnesses=2000, seconds=200),
        feeders=1,
        stagers=2,
        keepers=1,
        env={"PLANT": plant, "PYTHONPATH": str(Path(__file__).parent / "plants")},
    )


def violations(run: ObservedRun) -> dict[str, list[str]]:
    with run.launched():
        run.settle()
        run.advance(40)
        run.finish()
    return run.verdict().violations


def test_with_nothing_planted_nothing_is_found_under_a_light_load(tmp_path):
    assert violations(small_run(tmp_path, overload=0.2)) == {}


def test_a_range_for_unheard_starts_excuses_no_forgotten_incarnation(tmp_path):
    run = small_run(tmp_path)
    assert violations(run) == {}
    history, claims = History.read([run.records]), Claims.read(run.directory, {})
    history.processes[0].events.append(records.Fault("kill stager"))
    claims.counts = {lot: count for lot, count in claims.counts.items() if lot[0] == 0}
    claims.fates = {lot: claims.fates[lot] for lot in claims.counts}
    claims.ended = [life for life in claims.ended if life[0] == 0]
    claims.open_ranges = [(0, 0, 0), (1, 0, 0)]
    found = judge(history, claims).violations["P2"]
    for words in ("no feeder died, yet ranks [0]", "was marked staged", "were used, but the ledger"):
        assert any(words in text for text in found), words


def test_records_that_a_lost_machine_cut_short_raise_no_alarm_once_declared(tmp_path):
    run = small_run(tmp_path)
    assert violations(run) == {}
    for role in ("rank", "trainer"):
        path = next(run.records.glob(f"{role}.*"))
        os.truncate(path, path.stat().st_size // 2)
    assert check([run.records], run.directory).violations.keys() >= {"P2", "P5"}
    assert check([run.records], run.directory, [socket.gethostname()]).violations == {}

    # The allowance for faults must not excuse a report that hides bias.
    claims = Claims.read(run.directory, {})
    claims.used_by_source[0, "tiles"] += 1
    assert judge(History.read([run.records], [socket.gethostname()]), claims).violations.keys() == {
        "unbiased"
    }


@pytest.mark.parametrize(
    ("plant", "promise", "words", "may_also_break"),
    [
        ("slow put", "P1", "was blocked", []),
        ("lost gradient", "P2", "are not in that version's gradient", ["P5"]),
        ("other weights", "P3", "version 12 is", ["P4"]),
        ("skipped version", "P3", "from version 11 to 12 without saying so", []),
        ("applied twice", "P5", "applied more than once", ["P2"]),
        ("lost slice", "P5", "in a part of version", []),
        ("wrong weight", "P5", "weighs", []),
        ("flipped bit", "intact", "['phi'] of tiles", []),
        ("spill", "bounded", "sample bytes reached the disk", []),
    ],
)
def test_a_planted_bug_is_caught(tmp_path, plant, promise, words, may_also_break):
    found = violations(small_run(tmp_path, plant))
    assert any(words in text for text in found.get(promise, [])), found
    assert found.keys() <= {promise, *may_also_break}


def crash_after_more_commits(run: ObservedRun) -> None:
    with run.launched():
        commits = len(run.progress.commits - {-1})
        run.until("three more commits", lambda: len(run.progress.commits - {-1}) >= commits + 3)
        run.recorder.write(records.Fault("crash everything"))
        for name, pid in run.local.pids().items():
            run.local.hold(name)
            for process in [psutil.Process(pid), *psutil.Process(pid).children()]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()


def test_a_commit_that_the_disk_forgot_is_caught(tmp_path):
    run = small_run(tmp_path)
    disk, old = run.directory / "keeper-0", tmp_path / "old"
    crash_after_more_commits(run)
    shutil.copytree(disk, old)
    crash_after_more_commits(run)
    shutil.rmtree(disk)
    shutil.copytree(old, disk)
    (run.directory / "reached-0.json").unlink()  # or the keeper would refuse to go on
    with run.launched():
        run.settle()
        run.finish()
    assert any("which is gone" in text for text in run.verdict().violations["P4"])


def test_a_commit_with_no_good_copy_stops_the_run_loudly(tmp_path):
    run = small_run(tmp_path)
    crash_after_more_commits(run)
    for path in run.directory.glob("keeper-0/checkpoint/*"):
        path.write_bytes(path.read_bytes()[::-1])
    version = run.progress.version
    with pytest.raises(headrace.HeadraceError, match="checkpoint"), run.launched():
        run.local.wait()
    assert run.progress.version <= version + 1  # one may have been recorded as the crash came
    assert any("cannot be read" in text for text in run.verdict().violations["P4"])
