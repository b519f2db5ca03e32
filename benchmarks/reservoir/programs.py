"""The benchmark's processes: `python -m benchmarks.reservoir.programs PROGRAM DIRECTORY [ARGS]`.

Roles are the real ones. A stager also times its loop, and a feeder cuts a block for each sample of the
filling, so that a million take minutes, where one trainer would need an hour.
"""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

import headrace

RANKS, STEP_S = 2, 0.25
SMALL_PUTS, LARGE_PUT = (
    100,
    1900,
)  # in a step: rank 0 makes so many puts of a sample, and rank 1 one of so many
STEP_SAMPLES = SMALL_PUTS + LARGE_PUT
BATCH = 512
LOOK_S = 0.01
FIGURES = "turn_ms", "cpu_ms", "late_ms", "round_ms"


def rank(directory: Path, steps: str, trickle: str) -> None:
    """Each step waits for its file, which paces it. Rank 1 then puts a trickle, so that rounds go on."""
    with headrace.Producer() as out:
        for step in range(int(steps)):
            while not (directory / f"step-{step}").exists():
                time.sleep(LOOK_S)
            for rows in [LARGE_PUT] if out.rank else [1] * SMALL_PUTS:
                out.put(step, x=np.zeros((rows, 4), "f4"))
        rows, trickled = int(trickle) * out.rank, 0
        while not (directory / "end").exists():
            time.sleep(STEP_S)
            if rows:
                trickled += out.put(step := step + 1, x=np.zeros((rows, 4), "f4")).offered
        (directory / f"trickled-{out.rank}").write_text(str(trickled))


def trainer(_: Path) -> None:
    import torch

    model = torch.nn.Linear(4, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
    for batch in trainer.batches(BATCH):
        (loss := model(batch["x"]).square().mean()).backward()
        trainer.step(loss)
    trainer.close()


def feeder(directory: Path, *argv: str) -> None:
    from headrace.feeder import backlog

    usual, filled = vars(backlog)["block_samples"], directory / "filled"
    with patch.object(backlog, "block_samples", lambda *sizes: usual(*sizes) if filled.exists() else 1):
        _role(argv)


def stager(directory: Path, *argv: str) -> None:
    """Writes a line each second, and as it ends: the longest turn since the last, and what it holds."""
    from headrace.stager.stager import Stager
    from headrace.transport.loop import Loop

    call, start, longest = Loop._call, Stager.start, dict.fromkeys(FIGURES, 0.0)
    versions: dict[int, float] = {}  # when the latest came, unless no trainer has been at work since
    file = (directory / f"turns-{os.getpid()}.jsonl").open("a", buffering=1)
    stagers: list[Stager] = []

    def note(name: str, seconds: float) -> None:
        longest[name] = max(longest[name], 1000 * seconds)

    def timed(loop: Loop, action: Any) -> None:
        began, cpu_s = time.monotonic(), time.thread_time()
        call(loop, action)
        note("turn_ms", time.monotonic() - began)
        note("cpu_ms", time.thread_time() - cpu_s)

    def write() -> None:
        buffer = stagers[0]._shuffler.buffer
        line = {"at": time.time(), "node": argv[-1], "blocks": buffer.reservoir.nblocks, **longest}
        line["is_sorting"] = bool(buffer.reservoir.sweeps or buffer.undone.samples)
        file.write(json.dumps(line) + "\n")
        longest.update(dict.fromkeys(longest, 0.0))

    def time_round(now: float) -> None:
        view = stagers[0].view
        if view.is_leaving or not stagers[0].trainers.active():
            versions.clear()
        elif view.version > 0 and view.version not in versions:
            if versions:
                note("round_ms", now - versions.popitem()[1])
            versions[view.version] = now

    def look(due_at: float, looks: int) -> None:
        note("late_ms", (now := time.monotonic()) - due_at)
        time_round(now)
        if not looks % 25:
            write()
        stagers[0].view.host.after(LOOK_S, lambda: look(now + LOOK_S, looks + 1))

    def start_and_look(self: Stager, *args: Any) -> None:
        start(self, *args)
        stagers.append(self)
        self.view.host.after(LOOK_S, lambda: look(time.monotonic(), 0))

    with patch.object(Loop, "_call", timed), patch.object(Stager, "start", start_and_look):
        try:
            _role(argv[:-1])
        finally:
            write()


def _role(argv: tuple[str, ...]) -> None:
    from headrace.cli.main import main

    sys.argv[1:] = argv
    main()


if __name__ == "__main__":
    programs: dict[str, Any] = {"rank": rank, "trainer": trainer, "feeder": feeder, "stager": stager}
    programs[sys.argv[1]](Path(sys.argv[2]), *sys.argv[3:])
