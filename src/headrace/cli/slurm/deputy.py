"""Requeues a job whose batch script has died with its node.

A job that asks to outlive its nodes outlives that one too: Slurm leaves it running, with nobody in charge,
until its time is up. So the script touches a file as it goes, and every node watches that. Silence decides
nothing. It is only the cue to ask Slurm, which the nodes do in turn.
"""

import time
from contextlib import suppress
from pathlib import Path

from headrace.cli.slurm.allocation import Allocation
from headrace.core.errors import HeadraceError

SILENCE_S = 3.0
TURN_S = 2.0


class Deputy:
    def __init__(self, pulse: Path, script_node: str, may_requeue: bool, turn: int, turns: int) -> None:
        self._pulse, self._script_node, self._may_requeue = pulse, script_node, may_requeue
        self._first_s, self._again_s = SILENCE_S + turn * TURN_S, turns * TURN_S
        self._touched_ns, self._ask_at = 0, float("inf")

    def look(self) -> None:
        with suppress(OSError, HeadraceError):  # the file system or Slurm may be away for a while
            if (touched_ns := self._pulse.stat().st_mtime_ns) != self._touched_ns:
                self._touched_ns, self._ask_at = touched_ns, time.monotonic() + self._first_s
            elif time.monotonic() > self._ask_at:
                self._ask_at = time.monotonic() + self._again_s
                if self._script_node not in (allocation := Allocation()).living_nodes():
                    allocation.requeue() if self._may_requeue else allocation.cancel()
