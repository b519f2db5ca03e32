"""Tells a simulation's own failure from the death of a node that Slurm has not given up on yet.

Slurm takes five minutes for that, and every start on that node fails meanwhile. So after a failure, each of
the simulation's nodes is asked to run a trivial task. If they all do, the failure was the simulation's.
Otherwise it costs no restart, and nothing is started on those nodes until the ones that Slurm still counts as
living have answered.
"""

import os
import subprocess
import time
from collections.abc import Sequence
from contextlib import suppress

from headrace.core import memory_files
from headrace.launch.slurm.allocation import TRIVIAL_TASK, Allocation

PRESENT = "headrace-present"
ANSWER_S = 60.0  # for one call
AGAIN_S = 5.0
SHUTDOWN_S = 3  # by which a node that shuts down may end its tasks sooner than its slurmd


class NodeProbe:
    def __init__(self, allocation: Allocation, nodes: Sequence[str], was_killed: bool) -> None:
        """`was_killed`: a signal from outside has ended the simulation. Call `look` until it `is_over`."""
        self._allocation, self.nodes, self.began_at = allocation, nodes, time.monotonic()
        self.has_missed = False  # some node has, at least once
        self.is_over = False
        self._call(SHUTDOWN_S * was_killed)

    def look(self) -> None:
        code, waited_s = self._srun.poll(), time.monotonic() - self._called_at
        alive = set(self._allocation.nodes)
        living = [node for node in self.nodes if node in alive]
        has_shrunk = len(living) < len(self.nodes)
        if code == 0 and self._count_answers() == len(self.nodes):
            self.is_over = True
        elif code is not None or waited_s > ANSWER_S or has_shrunk:
            self.has_missed = True
            if waited_s > AGAIN_S or has_shrunk:
                self.nodes, self.is_over = living, not living
                if living:
                    self.close()
                    self._call(0)
        if self.is_over:
            self.close()

    def close(self) -> None:
        self._srun.terminate()
        with suppress(subprocess.TimeoutExpired):
            self._srun.wait(1.0)
        self._srun.kill()
        self._srun.wait()
        self._output.close()

    def _count_answers(self) -> int:
        self._output.seek(0)
        return self._output.read().count(PRESENT.encode())

    def _call(self, delay_s: int) -> None:
        task = "sh", "-c", f"sleep {delay_s}; echo {PRESENT}"
        argv = self._allocation.srun("probe", self.nodes, 1, *TRIVIAL_TASK, *task)
        self._output = os.fdopen(memory_files.create("probe"), "rb")  # a full disk is no dead node
        self._srun = subprocess.Popen(
            argv,
            env=self._allocation.own_env,
            stdin=subprocess.DEVNULL,
            stdout=self._output,
            stderr=self._output,
        )
        self._called_at = time.monotonic()
