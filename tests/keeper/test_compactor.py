"""The keeper's hold on its compactor's process."""

import select
import subprocess
import sys

import msgspec
import psutil
import pytest

from headrace.core.stored.records import ArchiveRef, CommitPointer, FileRef
from headrace.keeper import compactor
from headrace.transport.host import RealHost
from tests.ledger.book import Book
from tests.ledger.test_export import stored


def test_a_compactor_that_takes_too_much_memory_is_ended(tmp_path, monkeypatch):
    monkeypatch.setattr(compactor, "MOST_MEMORY_BYTES", 50 << 20)
    run, outcomes = stored(Book(), tmp_path / "run"), []
    host, others = RealHost(run), set(psutil.Process().children())
    process = compactor.CompactorProcess(run, 0, host)
    process._command = [sys.executable, "-c", "import sys; taken = b'x' * (100 << 20); sys.stdin.read()"]
    process.start(CommitPointer(), lambda generation: (outcomes.append(generation), host.stop()))
    host.after(30, host.stop)
    host.run()
    assert outcomes == [None]
    assert not psutil.wait_procs(set(psutil.Process().children()) - others, timeout=30)[1]


@pytest.mark.parametrize(("work", "is_ended"), [("time.sleep(600)", True), ("while True: pass", False)])
def test_a_compactor_that_hangs_is_ended_and_a_slow_one_is_not(tmp_path, monkeypatch, caplog, work, is_ended):
    monkeypatch.setattr(compactor, "STUCK_S", 2.0)
    monkeypatch.setattr(compactor, "LEAST_WORK_S", 0.015)
    run, outcomes = stored(Book(), tmp_path / "run"), []
    process = compactor.CompactorProcess(run, 0, host := RealHost(run))
    process._command = [sys.executable, "-c", f"import time\n{work}"]
    process.start(CommitPointer(), lambda generation: (outcomes.append(generation), host.stop()))
    host.after(60 if is_ended else 5, host.stop)
    host.run()
    process.close()
    assert outcomes == [None] * is_ended and ("has hung" in caplog.text) == is_ended


def test_a_compactor_that_is_not_yet_listening_does_not_outlive_its_keeper(tmp_path):
    run = stored(Book(), tmp_path / "run")
    host, others = RealHost(run), set(psutil.Process().children())
    process = compactor.CompactorProcess(run, 0, host)
    process._command = [sys.executable, "-c", "import time; time.sleep(60)"]
    process.start(CommitPointer(), lambda generation: None)

    def stop_once_it_runs():
        host.stop() if set(psutil.Process().children()) - others else host.after(0.01, stop_once_it_runs)

    host.after(0, stop_once_it_runs)
    host.run()
    process.close()
    assert not set(psutil.Process().children()) - others


KEEPER = """
import sys
from headrace.core.stored.records import CommitPointer
from headrace.core.settings.run import Run
from headrace.keeper.compactor import CompactorProcess
from headrace.transport.host import RealHost

host = RealHost(run := Run.open(sys.argv[1]))
process = CompactorProcess(run, 0, host)
process._command = [sys.executable, "-c", "import sys, time; print(file=sys.stderr); time.sleep(60)"]
process.start(CommitPointer(), lambda generation: None)
host.run()
"""


def test_nor_does_it_outlive_a_keeper_that_is_killed(tmp_path):
    stored(Book(), tmp_path / "run")
    with psutil.Popen([sys.executable, "-c", KEEPER, tmp_path / "run"], stderr=subprocess.PIPE) as keeper:
        assert keeper.stderr.readline() == b"\n"
        assert len(keeper.children()) == 1
        keeper.kill()
        assert select.select([keeper.stderr], [], [], 30)[0]  # the pipe ends when both have let go of it


STAND_IN = """
import json, sys
for line in sys.stdin:
    file = ["archive", 1, 0, int(sys.argv[1])]  # its size is the niceness that was asked for
    print(json.dumps([json.loads(ARCHIVE), [file]]), flush=True)
"""


def test_a_compactor_that_has_fallen_behind_is_no_longer_nice(tmp_path):
    run, generations = stored(Book(), tmp_path / "run"), []
    process = compactor.CompactorProcess(run, 0, host := RealHost(run))
    archive = msgspec.json.encode(ArchiveRef(FileRef("archive", 1, 0, 0), through=5, keep_from=1)).decode()
    process._command = [sys.executable, "-c", f"ARCHIVE = {archive!r}{STAND_IN}"]
    host.after(60, host.stop)
    for last in 5, 6, 6:
        pointer = CommitPointer(segment=FileRef("segment", last, 0, 0))
        process.start(pointer, lambda generation: (generations.append(generation), host.stop()))
        host.run()
    process.close()
    assert [generation.files[0].nbytes for generation in generations] == [10, 10, 0]
