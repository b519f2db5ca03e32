"""The two steps of a Slurm job, as the batch script sees them: Headrace's processes on every node, and the
simulation.
"""

import logging
import os
import re
import shlex
import shutil
import signal
import sys
import time
import weakref
from argparse import ArgumentParser
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from headrace.client.close_detector import latest_pointer
from headrace.core import memory_files
from headrace.core.errors import HeadraceError
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.privacy import SAFE_PATH
from headrace.core.settings.run import Run
from headrace.launch.lifecycle import gist
from headrace.launch.lifecycle_events import SimulationExit
from headrace.launch.reaper import have_ranks_finished
from headrace.launch.slurm import task
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.node import (
    EXITED,
    FAILED,
    GONE,
    HAS_BEGUN,
    HAS_FAILED,
    HAS_NOTICE,
    INTERRUPT,
    LEAVE,
    LEAVE_NOW,
    SPEC_FILE,
    NodeSpec,
)
from headrace.launch.starts import StartsWriter
from headrace.launch.supervisor import Child, Supervisor
from headrace.ring.layout import START_VARIABLE

log = logging.getLogger(__name__)

ENDS_DIRECTORY = "task-ends"
# A file for each node, since appending from several is not safe on a network file system. On a full disk, a
# task leaves an empty file, whose name is its note.
EPILOG = """\
#!/bin/sh
echo "$SLURM_STEP_NUM_TASKS" >> {directory}/"$SLURMD_NODENAME".ends ||
    touch {directory}/"$SLURM_PROCID.$SLURM_STEP_NUM_TASKS".ended
exec {users_epilog}
"""

TICK_S = 0.5
END_S = 30.0
# srun cannot restart one task of a step, so a shell does, if it was a signal that ended it. The shell must
# outlive the notice of a preemption.
AGAIN_IF_KILLED = 'trap : TERM; while :; do "$@"; code=$?; [ $code -gt 128 ] || exit $code; sleep 1; done'


class TaskEnds:
    """Evidence that every task of the simulation's step has run to its end.

    srun's exit code is the worst of those that it has heard of. So it is 0 too when tasks were never
    launched, or were lost with their node. Slurm runs a task epilog after each task that has really exited,
    and ours notes that.
    """

    def __init__(self, directory: Path, start: int) -> None:
        """Each start has a directory of its own, so that a late task of an earlier one is not counted."""
        shutil.rmtree(directory, ignore_errors=True)
        self._directory = directory / str(start)
        self._directory.mkdir(parents=True)
        self.warned = self._directory / "warned"  # see task.py
        self.warned.touch()

    def add_epilog(self, options: Sequence[str], env: Mapping[str, str]) -> list[str]:
        """Returns the options for srun. It takes only one task epilog, so ours goes on to the user's."""
        parser = ArgumentParser(prog="srun", add_help=False)
        parser.add_argument("--task-epilog", default=env.get("SLURM_TASK_EPILOG"))
        users, others = parser.parse_known_args(options)
        path = self._directory / "epilog"
        directory, users_epilog = shlex.quote(str(self._directory)), shlex.quote(users.task_epilog or "true")
        path.write_text(EPILOG.format(directory=directory, users_epilog=users_epilog))
        path.chmod(0o700)
        if not os.access(path, os.X_OK):
            raise HeadraceError(f"Slurm could not run {path}: put the run on a file system without noexec.")
        return [f"--task-epilog={path}", *others]

    def are_complete(self) -> bool:
        """Whether every task has left its note.

        Each note holds the number of tasks, which the user may have changed.
        """
        notes = [note for path in self._directory.glob("*.ends") for note in path.read_text().split()]
        notes += [path.stem.rpartition(".")[2] for path in self._directory.glob("*.ended")]
        return set(notes) == {str(len(notes))}


class JobStep:
    """One srun. It is never restarted."""

    def __init__(
        self,
        supervisor: Supervisor,
        run: Run,
        name: str,
        argv: list[str],
        env: dict[str, str],
        stdout: int | None = None,
    ):
        self._supervisor = supervisor
        self.child = Child(
            name, argv, env, run.directory / "logs" / f"{name}.log", restart=False, stdout=stdout
        )
        supervisor.add(self.child)

    @property
    def code(self) -> int | None:
        """srun's exit code, or None while it runs."""
        return self.child.code

    def signal(self, number: int) -> None:
        """Signal srun, which passes USR1 and USR2 on to its tasks."""
        self._supervisor.signal(self.child, number)

    def wait(self, timeout_s: float) -> None:
        give_up_at = time.monotonic() + timeout_s
        while self.code is None and time.monotonic() < give_up_at:
            time.sleep(0.05)


def end_steps(steps: Sequence[JobStep]) -> None:
    """With SIGTERM, at which srun kills its tasks. SIGKILL would leave them running."""
    give_up_at = time.monotonic() + END_S
    for step in steps:
        step.signal(signal.SIGTERM)
    for step in steps:
        step.wait(give_up_at - time.monotonic())


class Nodes(JobStep):
    def __init__(self, supervisor: Supervisor, allocation: Allocation, run: Run, spec: NodeSpec) -> None:
        self.spec, self._allocation = spec, allocation
        self.failed: dict[str, str] = {}  # why, for each process that keeps failing
        self.directory = run.directory / "jobs" / f"{allocation.id}.{allocation.requeues}"
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir(parents=True)
        (self.directory / SPEC_FILE).write_bytes(msgspec.json.encode(spec))
        options = "--no-kill", "--kill-on-bad-exit=0", "--wait=0", "--whole", "--mpi=none", "--cpu-bind=none"
        tend = [sys.executable, "-m", "headrace", "slurm-node", str(self.directory)]
        loop = "--output=all", "sh", "-c", AGAIN_IF_KILLED, "sh", *tend
        argv = allocation.srun("headrace", allocation.nodes, 1, *options, *loop, takes_gpus=True)
        # What the nodes print needs no disk. srun's own status is only that of the task which ended worst.
        self._said = memory_files.create("nodes")
        weakref.finalize(self, os.close, self._said)
        super().__init__(
            supervisor, run, f"nodes{spec.suffix}", argv, SAFE_PATH | allocation.own_env, self._said
        )

    def show_life(self) -> None:
        """Call this often, or `look`: the nodes watch that the batch script is alive."""
        with suppress(OSError):
            (self.directory / SPEC_FILE).touch()

    def look(self) -> None:
        """Read the nodes' notes."""
        self.show_life()
        with suppress(OSError):
            before, self.failed = self.failed, self._notes(FAILED)
            for name in self.failed.keys() - before.keys():
                log.error("%s", self.failed[name])

    def hand_over(self, at_once: bool) -> None:
        """Have the feeders send what they hold and sign off; or, `at_once`, drop it."""
        with suppress(OSError):
            (self.directory / (LEAVE_NOW if at_once else LEAVE)).touch()

    def interrupt_trainers(self) -> None:
        with suppress(OSError):
            (self.directory / INTERRUPT).touch()

    def has_trainers(self) -> bool:
        """Whether any of this job's trains, or may yet: it is starting, say."""
        gone: set[str] = set()
        with suppress(OSError):
            gone.update(self._notes(GONE))
        return any(
            gone.isdisjoint((f"trainer-{node}{self.spec.suffix}-{index}", f"stager-{node}{self.spec.suffix}"))
            for node in set(self.spec.placement.trainers).intersection(self._allocation.nodes)
            for index in range(self.spec.trainers_per_node)
        )

    def failure(self, role: str) -> str:
        """How a trainer, or a keeper, ended in failure, if one has. Ask when the step has ended."""
        # A trainer that keeps failing is given up, and its node may have gone before the end.
        notes = (self._notes(FAILED) if role == "trainer" else {}) | self._notes(EXITED)
        text = next((text for name, text in notes.items() if name.startswith(role)), "")
        if not text and (found := re.search(rf"{HAS_FAILED} ({role}\S*)", self._output())):
            text = f"{found[1]} failed while the run's disk took no file"
        if text:
            log.error("%s", text)
        return gist(text)

    @property
    def has_begun(self) -> bool:
        """Whether srun has started Headrace on any node."""
        return HAS_BEGUN in self._output()

    @property
    def has_notice(self) -> bool:
        """Whether Slurm has told the step's processes that their end is near."""
        return HAS_NOTICE in self._output()

    def _output(self) -> str:
        return os.pread(self._said, os.fstat(self._said).st_size, 0).decode(errors="replace")

    def _notes(self, suffix: str) -> dict[str, str]:
        notes = {}
        for note in sorted(self.directory.glob(f"*{suffix}")):
            with suppress(FileNotFoundError):  # it has just been taken back
                notes[note.stem] = note.read_text()
        return notes


class Simulation(JobStep):
    def __init__(
        self,
        supervisor: Supervisor,
        allocation: Allocation,
        run: Run,
        starts: StartsWriter,
        nodes: Sequence[str],
        ranks_per_node: int,
        srun_options: Sequence[str],
        command: Sequence[str],
        member: int | None = None,
        variables: Mapping[str, str] | None = None,
    ) -> None:
        """The whole simulation, or one member of an ensemble."""
        self.member, self.ranks_per_node = member, ranks_per_node
        name, what = (
            ("simulation", "the simulation") if member is None else (f"member-{member}", f"member {member}")
        )
        self._run, self._starts, pointer = run, starts, latest_pointer(run)
        self._after_segment = pointer.segment.number if pointer and pointer.segment else 0
        own = ("HEADRACE_NODE", "HEADRACE_RANK", MEMBER_VARIABLE)
        env = {name: value for name, value in allocation.env.items() if name not in own} | {
            "HEADRACE_RUN": str(run.directory),
            "HEADRACE_RANKS": str(len(nodes) * ranks_per_node),
            **(variables or {}),
        }
        self.nodes = nodes
        self._ends = TaskEnds(run.directory / ENDS_DIRECTORY / name, int(env[START_VARIABLE]))
        # The others would wait for ever in MPI for a rank that has died.
        options = "--kill-on-bad-exit=1", *self._ends.add_epilog(srun_options, env)
        wrapper = sys.executable, "-I", "-S", task.__file__, str(self._ends.warned)
        argv = allocation.srun(name, nodes, ranks_per_node, *options, *wrapper, *command)
        env["HEADRACE_RESTARTS"] = str(restarts := starts.count(name))
        log.info("Starting %s on %d node(s), with HEADRACE_RESTARTS=%d", what, len(nodes), restarts)
        super().__init__(supervisor, run, name, argv, env)

    def warn(self, number: int | None) -> None:
        """From now on, no exit ends another process. `number` is None if Slurm's notice is enough."""
        with suppress(OSError):
            os.truncate(self._ends.warned, 1)  # which a full disk allows
        if number:
            self.signal(number)

    def has_finished(self) -> bool:
        """Only if every task has, and none with an error."""
        return self.code == 0 and self._ends.are_complete()

    def conclude(self, living: Collection[str]) -> SimulationExit:
        """Call it once srun has exited."""
        child = self.child
        if not set(self.nodes) <= set(living):
            return SimulationExit(self.member, f"{child.name} lost a node", lost_a_node=True)
        if self.code:
            return SimulationExit(self.member, child.failure(), child.complaint())
        if not self._ends.are_complete():
            problem = "Slurm keeps failing to launch the simulation's tasks, or to see them exit"
            complaint = f"{problem}: fix what {child.log} and slurmd's log say.\n{child.tail()}"
            return SimulationExit(self.member, f"the tasks of {child.name} did not all run", complaint)
        if self.member is not None:  # if it is run again, that is for its samples, so it must put them all
            self._starts.count_anew(child.name)
        return SimulationExit(self.member)

    def did_its_part(self) -> bool:
        """Whether its ranks had closed their Producers by the run's close."""
        return have_ranks_finished(self._run, self.member, self._after_segment)
