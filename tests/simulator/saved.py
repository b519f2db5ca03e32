"""The disk on which stagers save samples, and the faults that strike a save, its files and their load."""

import errno
import io
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random

from headrace.core.stored.eras import SavePlace
from headrace.core.stored.records import Phase
from tests.simulator.world import Broken, Process

DAMAGES = ("flip", "cut", "empty", "zeros", "delete")


class File(io.BytesIO):
    def __init__(self, touch: Callable[[], None], content: bytes = b"") -> None:
        super().__init__(content)
        self._touch = touch

    def write(self, data):
        self._touch()
        return super().write(data)

    def read(self, size=-1):
        self._touch()
        return super().read(size)


class Folder:
    """Stands in for storage.sample_files.Folder. A file has its bytes only once it is finished."""

    path, place = Path("carry-over"), SavePlace(b"carry-over")

    def __init__(self, pointer: Callable) -> None:
        self.files, self._pointer = {}, pointer
        self.fails_in: int | None = None  # so many calls

    def _touch(self) -> None:
        if self.fails_in is not None:
            self.fails_in -= 1
            if self.fails_in < 0:
                self.fails_in = None
                raise OSError(errno.EIO, "Input/output error")

    def find(self, save):
        self._touch()
        return dict(self.own_files(save))

    def copies(self, save, name):
        return [name]

    def own_files(self, save):
        """A file's name is its path, too."""
        return [(name, name) for name in sorted(self.files) if name.is_of(save)]

    def open(self, name):
        if name not in self.files:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory")
        return File(self._touch, self.files[name])

    def create(self, name):
        pointer = self._pointer()
        if pointer.phase not in (Phase.CLOSING, Phase.CLOSED) or (pointer.commit and not pointer.is_saved):
            raise Broken("No disk", "samples were written before the last commit and the close")
        self._touch()
        self.files[name] = b""
        return File(self._touch)

    def finish(self, name, file):
        self._touch()
        if self.files.pop(name, None) is None:
            raise FileNotFoundError(errno.ENOENT, "No such file or directory")
        self.files[name._replace(is_finished=True)] = file.getvalue()

    def cut_short(self, name, file):
        self.files[name] = file.getvalue()
        return True

    def remove(self, name):
        self.files.pop(name, None)

    def damage(self, name, how: str, random: Random) -> None:
        data = bytearray(self.files.pop(name))
        at = random.randrange(len(data))
        if how == "flip":
            data[at] ^= 1 << random.randrange(8)
        if how != "delete":
            self.files[name] = bytes({"flip": data, "cut": data[:at], "empty": 0, "zeros": len(data)}[how])


class SavedDisks:
    """One folder for all machines, or one for each. It draws apart, so a seed keeps its other faults."""

    def __init__(self, seed: int, pointer: Callable, counts) -> None:
        self._random, self._pointer, self._counts = Random(f"saved {seed}"), pointer, counts
        self.folders: dict[str, Folder] = {}
        self.is_shared = True
        self.fault_share = 0.0  # of a stager's turns at the disk
        self.delay_s = 0.0  # of each turn

    def be_faulty(self) -> None:
        self.is_shared, self.fault_share = self._random.random() < 0.7, self._random.choice((0.0, 0.05, 0.2))

    def folder(self, machine: str = "") -> Folder:
        return self.folders.setdefault("" if self.is_shared else machine, Folder(self._pointer))

    def in_thread(self, process: Process, work, done) -> None:
        random, delay_s = self._random, self.delay_s
        # A stager that dies once the run has closed would wait for ever for the next, as it should.
        if random.random() < self.fault_share and self._pointer().phase is not Phase.CLOSED:
            fault = random.choice(("kill", "kill", "fail", "slow"))
            self._counts[f"{fault}_in_{'save' if self._pointer().phase is Phase.CLOSING else 'load'}"] += 1
            if fault == "kill":
                self.fault_share /= 2
                return process.after(0, process.exit)
            if fault == "fail":
                self.folder(process.machine).fails_in = random.randrange(8)
            delay_s = random.uniform(0, 1) if fault == "slow" else delay_s
        process.after(delay_s, partial(process.in_thread, work, done))

    def damage_some(self) -> None:
        """Between two jobs."""
        for folder in self.folders.values():
            for name in [name for name, data in folder.files.items() if data]:
                if self._random.random() < 2 * self.fault_share:
                    folder.damage(name, self._random.choice(DAMAGES), self._random)
                    self._counts["damaged_saves"] += 1
