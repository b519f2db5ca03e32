"""One life of a rank that is `headrace replay`. It writes its files, and then runs that command on them.

The command shows no receipts, so its `Producer` is wrapped to record them. And once SIGTERM has come its
files seem to end, since the story says how long a run lasts. It takes no orders.
"""

import json
import os
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from check.clients import fields as spanning
from check.clients import saved
from check.clients.rank import Rank
from headrace.cli.main import main as headrace
from headrace.replay import service

STEPS, EPOCHS = 120, 9999
MEMBERS_EPOCHS = 2


class Replayer(Rank):
    def __init__(self, job: dict[str, Any]) -> None:
        super().__init__(job)
        self.steps = range(self.step, self.step + (job["steps"] or STEPS))
        self.due: dict[int, dict[str, Any]] = {}  # what the files have, by step and kind
        self.has_ended = False

    def write_files(self) -> list[str]:
        """Returns the command's arguments. The site's folder is not searched for samples."""
        mix, number = self.mix, self.job["number"]
        ranks, suffix = spanning.ranks_of(mix), ("h5", "npz")[self.job["slot"] % 2]
        stem = Path(self.job["root"], "site", self.job["life"].split(".")[0])
        for earlier in stem.parent.glob(f"{stem.name}-*"):
            earlier.unlink()
        os.environ |= {"HEADRACE_RANK": str(number % ranks), "HEADRACE_RANKS": str(ranks)}
        os.environ |= {"HEADRACE_MEMBER": str(number // ranks)} if mix["members"] else {}
        for step in self.steps:
            puts = saved.puts(mix, number, self.salt, self.place.history, step)
            saved.write_step(Path(f"{stem}-{number // ranks}-{number % ranks}-{step}.{suffix}"), puts)
            self.due[step] = {kind: put.due for kind, put in puts.items()}
        saved.write_kinds(kinds := stem.with_suffix(".toml"), mix, puts)
        epochs = MEMBERS_EPOCHS if self.job["steps"] else EPOCHS
        self.record("files", steps=[*self.steps], kinds=[*puts], epochs=epochs)
        pace = "--lose-nothing" if mix["replay"] == "lossless" else f"--steps-per-s={1 / mix['step_s']}"
        files = f"{stem}-{{member}}-{{rank}}-%T.{suffix}"
        return ["replay", files, f"--declare={kinds}", f"--epochs={epochs}", pace]

    def frames(self, frames: Iterator[Any]) -> Iterator[Any]:
        """Of one epoch."""
        for at, frame in enumerate(() if self.has_ended else frames):
            if self.made and not at:
                self.go_back(frame.step)
            self.step = frame.step
            if self.board:
                self.board.show(self.job["slot"], self.place)
            yield frame
            self.made += 1
            self.record("step", step=self.step, spent=self.spent)
            self.spent.clear()
            self.note_staged()
            self.die_if_due()
            if self.is_told_to_end():
                self.has_ended = True
                return self.record("files ended")

    def put_saved(self, put: Any, step: int, kind: str, *rest: object) -> Any:
        asked = {"step": step, "kind": kind, "first": 0, "salt": self.salt} | self.due[step][kind]
        if "slab" in asked:
            asked["history"] = self.place.history
        box = asked.pop("box", None)
        self.record("putting", **asked)
        with self.orders.inside("put", 2e-4):
            receipt = self.timed(put, step, kind, *rest)
        self.note_receipt(receipt, asked, box)
        return receipt

    def watch(self) -> None:
        """Call it before the command runs."""
        rank = self

        class Producer(service.Producer):  # type: ignore[name-defined, misc]
            def __init__(self, *args: object) -> None:
                rank.record("start", rank=rank.job["number"], native=False)
                rank.timed(super().__init__, *args)

            def _put_part(self, *args: Any) -> Any:
                return rank.put_saved(super()._put_part, *args)

            def __exit__(self, failure: object, *rest: object) -> None:
                rank.timed(super().__exit__, failure, *rest)
                rank.record("step", step=rank.step, spent=rank.spent)
                rank.record("aborted" if failure else "closed")

        class Series(service.Series):  # type: ignore[name-defined, misc]
            def frames(self) -> Iterator[Any]:
                return rank.frames(super().frames())

        vars(service).update(Producer=Producer, Series=Series)


def main() -> None:
    rank = Replayer(json.loads(sys.argv[1]))
    for number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
        signal.signal(number, lambda number, _: rank.signals.append(number))
    sys.argv[1:] = rank.write_files()
    rank.watch()
    headrace()


if __name__ == "__main__":
    main()
