"""One case of the sweep: damage a copy of a run, start its keepers by hand, and judge what comes of it."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

import headrace
from benchmarks.disks.damage import SAMPLES, SHARED, full_disk, spoil
from benchmarks.disks.originals import Original, copy
from headrace.client.close_detector import latest_pointer
from headrace.core.columns import checksum
from headrace.core.errors import INCOMPLETE, HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.core.stored.archive import Manifest
from headrace.core.stored.records import Commit, Phase
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import Source
from headrace.storage.disk import KINDS, list_files, read_pointer
from headrace.transport.keepers import ask
from tests.system.rig import ENV, HEADRACE, Rig

PATIENCE_S = 60.0  # for each thing that is waited for
DELAYS_S = (0, 0, 0, 0.3, 1, 3, 7)  # the last two outlast the roll call's waits
REFUSED = 2  # the status of a command that has said what is wrong

T = TypeVar("T")


class Case(NamedTuple):
    keepers: int
    end: str
    kind: str
    damage: str
    seed: int
    trains: bool = False  # a trainer loads the checkpoint too, which costs more than all the rest

    def __str__(self) -> str:
        return ":".join(map(str, (*self[:5], int(self.trains))))


class Violation(Exception):
    pass


class Refusal(Exception):
    """The system has said why it does not go on."""


class Trial:
    def __init__(
        self, case: Case, original: Original, stranger: Path, directory: Path, close: int = 0
    ) -> None:
        """`stranger` is another run, from which a lone keeper gets its foreign copies.

        The keepers are told to open `close`, or else the latest.
        """
        self._case, self._original, self._stranger = case, original, stranger
        self._rng, self._rig = random.Random(str(case[:5])), Rig(directory)
        self._directory, self._victim = self._rig.directory, self._rng.randrange(case.keepers)
        self._processes: dict[str, subprocess.Popen] = {}
        self._keepers = [f"keeper-{index}" for index in range(case.keepers)]
        pointer = latest_pointer(Run.open(original.directory))
        assert pointer and pointer.commit
        self._commit, self._closes = pointer.commit, close or pointer.closes
        self._may_refuse = (case.keepers == 1 and case.kind != SAMPLES) or case.kind in SHARED

    def perform(self) -> dict[str, str]:
        """Its `outcome` is "resumed", "refused", "violation" or, if there is no such file, "skipped"."""
        case, other = self._case, (self._victim + 1) % self._case.keepers
        copy(self._original.directory, self._directory)
        is_only_copy = self._may_refuse or case.kind == SAMPLES
        donor = (self._stranger, 0) if is_only_copy else (self._original.directory, other)
        donor = (self._original.earlier, self._victim) if case.damage == "old" else donor
        if not (done := spoil(self._directory, case.kind, self._victim, case.damage, donor, self._rng)):
            return {"outcome": "skipped"}
        good = self._good_files()
        try:
            try:
                with contextlib.ExitStack() as exits:
                    if case.damage == "full":
                        folder = "carry-over" if case.kind == SAMPLES else self._keepers[self._victim]
                        (own := self._directory / folder).mkdir(exist_ok=True)
                        exits.enter_context(full_disk(own))
                    exits.callback(self._end_all)
                    self._resume()
            except (Refusal, HeadraceError) as refusal:
                if not self._may_refuse:
                    raise Violation(f"one damaged keeper stopped the run: {refusal}") from None
                self._check_nothing_destroyed(good)
                return {"outcome": "refused", "damaged": done, "said": str(refusal)}
        except Violation as violation:
            return {"outcome": "violation", "damaged": done, "said": str(violation)}
        return {"outcome": "resumed", "damaged": done}

    def _resume(self) -> None:
        for index in self._rng.sample(range(self._case.keepers), self._case.keepers):
            time.sleep(self._rng.choice(DELAYS_S) if self._processes else 0)
            self._start(f"keeper-{index}", "keeper", f"--index={index}", f"--resume={self._closes}")
        run = Run.open(self._directory)
        self._until("a keeper to lead", lambda: self._leads(run))
        commit = self._check_checkpoint(Source.with_records(run))
        is_spoilt = _saves(self._directory) != _saves(self._original.directory)
        if self._case.trains or self._case.kind == SAMPLES:
            self._check_trainer(run, commit)
        if is_spoilt:
            self._until("the loss of samples to be reported", self._carry_over_errors)
        self._until("every keeper to be up", lambda: all(map(self._is_up, range(self._case.keepers))))
        headrace.stop(self._directory, 0, wait=False)
        self._until("the keepers to exit", lambda: self._have_exited(run))
        for name in self._keepers:
            if self._processes[name].returncode == 0:
                self._check_whole(name, commit)
            elif self._may_refuse:
                raise Refusal(self._last_words(name))
            elif (name, self._case.damage) != (self._keepers[self._victim], "full"):
                raise Violation(f"{name} was not mended: {self._last_words(name)}")
        if (self._case.kind, self._case.damage) == (SAMPLES, "full"):
            self._check_failed_save()

    def _carry_over_errors(self) -> str:
        return " ".join(headrace.status(self._directory)["carry_over_errors"])

    def _check_failed_save(self) -> None:
        if "No space left" not in (errors := self._carry_over_errors()):
            raise Violation(f"a save found the disk full, and the status says {errors!r}")
        if _saves(self._directory) != _saves(self._original.directory):
            raise Violation("a save that failed has not left the last one as it was")

    def _leads(self, run: Run) -> bool:
        replies = ask(run, Ask(), 1.0)
        exited = [name for name in self._keepers if self._processes[name].poll() is not None]
        for name in exited:
            if self._processes[name].returncode not in (REFUSED, INCOMPLETE):
                raise Violation(f"{name} exited with {self._processes[name].returncode}: {self._said(name)}")
        if 2 * len(exited) > len(self._keepers):
            raise Refusal(self._last_words(exited[0]))
        if error := replies.answer.status.get("error") if replies.answer else replies.error:
            raise Refusal(error)
        if replies.waiting and self._case.keepers == 1:  # it has nobody to wait for
            raise Refusal(replies.waiting)
        return bool(replies.answer and replies.answer.pointer.phase is Phase.RUNNING)

    def _have_exited(self, run: Run) -> bool:
        replies = ask(run, Ask(), 1.0)
        error = replies.answer.status.get("error") if replies.answer else replies.error
        if error and self._may_refuse:
            raise Refusal(error)
        return all(self._processes[name].poll() is not None for name in self._keepers)

    def _is_up(self, index: int) -> bool:
        """Or has given up. One that starts only after the close would wait for the others."""
        run = Run.open(self._directory)
        port = int(run.config.run.keepers[index].rpartition(":")[2])
        listens = f":{port:04X} 00000000:0000 0A" in Path("/proc/self/net/tcp").read_text()
        return listens or self._processes[self._keepers[index]].poll() is not None

    def _check_checkpoint(self, source: Source) -> Commit:
        """A crash may have left a later commit in etcd than any keeper had noted."""
        commit = source.pointer.commit if source.pointer else None
        if not commit or (commit != self._commit and commit.file.number <= self._commit.file.number):
            raise Violation(f"the run went on from {commit}, and not from {self._commit}")
        saved = {path.read_bytes() for path in self._original.directory.glob(f"*/*/{commit.file.name}")}
        if {source.checkpoint(commit)[1]} != saved:
            raise Violation(f"the run went on from {commit}, which is not what was saved")
        return commit

    def _check_trainer(self, run: Run, commit: Commit) -> None:
        self._start("stager", "stager")
        self._launch("trainer", self._rig.command("training"))
        loaded = self._until(
            "a trainer to load", lambda: self._leads(run) and self._rig.notes.read("version")
        )
        if (loaded[0].how, loaded[0].whole) != ("load", self._original.states[commit.file.number]):
            raise Violation(f"a trainer began with {loaded[0]}, and not with the state of {commit}")

    def _check_whole(self, name: str, commit: Commit) -> None:
        """A keeper that has exited with 0 has, by itself, the closed ledger and that state."""
        try:
            source = self._alone(name)
            ledger, last = Ledger.of(source), source.pointer.commit
            source.checkpoint(last)
            if not ledger.closed or last.state != commit.state or ledger.audit():
                raise Violation(f"{name} exited with 0, with {last} and the findings {ledger.audit()}")
        except HeadraceError as error:
            raise Violation(f"{name} exited with 0, and yet: {error}") from None

    def _alone(self, name: str) -> Source:
        (view := self._directory.with_name(f"only-{name}")).mkdir()
        for shared in ("run.toml", "secret", name):
            (view / shared).symlink_to(self._directory / shared)
        return Source.with_records(Run.open(view), at_hand=True)

    def _good_files(self) -> set[Path]:
        """Those that match their names, but for earlier checkpoints, and etcd's logs."""
        good = set(self._directory.glob("keeper-*/etcd/member/wal/*.wal"))
        for keeper in (self._directory / name for name in self._keepers):
            for file in (file for kind in KINDS for file in list_files(keeper, kind)):
                path = keeper / file.kind / file.name
                is_earlier = file.kind == "checkpoint" and file.number < self._commit.file.number
                good |= {path} if checksum(path.read_bytes()) == file.digest and not is_earlier else set()
        return good

    def _check_nothing_destroyed(self, good: set[Path]) -> None:
        """A file of the ledger may go once a whole archive on the same disk has replaced it."""
        left = self._good_files()
        gone = {path for path in good - left if not _is_replaced(path, left)}
        if gone:
            raise Violation(f"the run stopped, and destroyed {sorted(map(str, gone))}")

    def _start(self, name: str, verb: str, *options: str) -> None:
        self._launch(name, [*HEADRACE, verb, str(self._directory), *options])

    def _launch(self, name: str, argv: list[str]) -> None:
        env = os.environ | ENV | {"HEADRACE_RUN": str(self._directory), "HEADRACE_NAME": name}
        env["HEADRACE_NODE"] = "stager-0"  # as before: a node that is gone would be waited for
        with self._directory.with_name(f"{name}.log").open("wb") as log:
            self._processes[name] = subprocess.Popen(argv, env=env, stdout=log, stderr=log, process_group=0)

    def _end_all(self) -> None:
        for process in self._processes.values():
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def _said(self, name: str) -> str:
        return self._directory.with_name(f"{name}.log").read_text(errors="replace").strip()[-1500:]

    def _last_words(self, name: str) -> str:
        if self._processes[name].returncode not in (REFUSED, INCOMPLETE):
            raise Violation(f"{name} exited with {self._processes[name].returncode}: {self._said(name)}")
        return self._said(name).rpartition("\n")[2]

    def _until(self, what: str, condition: Callable[[], T]) -> T:
        give_up_at = time.monotonic() + PATIENCE_S
        while not (value := condition()):
            if time.monotonic() > give_up_at:
                raise Violation(f"waited in vain for {what}, and no error was given")
            time.sleep(0.25)
        return value


def _saves(run: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in run.glob("carry-over/*.samples")}


def _is_replaced(path: Path, good: set[Path]) -> bool:
    kind, keeper = path.parent.name, path.parents[1]
    if kind not in ("segment", "archive") or not (pointer := read_pointer(keeper)) or not pointer.archive:
        return False
    if (manifest := keeper / "archive" / pointer.archive.manifest.name) not in good:
        return False
    files = msgspec.msgpack.decode(manifest.read_bytes(), type=Manifest).files()
    is_whole = all(keeper / "archive" / file.name in good for file in files)
    return is_whole and (kind == "archive" or int(path.name.partition("-")[0]) < pointer.first_segment)
