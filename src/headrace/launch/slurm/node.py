"""Supervises Headrace's processes on one node of a Slurm job, and restarts them as `headrace run` would.

It talks to the batch script only through the job's directory: it reads its spec there, and leaves a note
for each process that keeps failing, for each that a drain should not wait for, and at the end for each whose
last exit fails the run. It also prints the name of each of those, since the disk may take no note.

Slurm gives notice of a preemption by SIGTERM to every process of a step, and not to the script. So the node
prints that too. Its roles carry on, for the close that follows, and its trainers leave with a commit.
"""

import os
import signal
import socket
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec

from headrace.client.close_detector import last_close
from headrace.client.outlasting import LEAVE_VARIABLE
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef
from headrace.launch.children import ChildFactory
from headrace.launch.launcher import live_status
from headrace.launch.reaper import reap
from headrace.launch.record import phase_since
from headrace.launch.slurm.allocation import Allocation
from headrace.launch.slurm.placement import NodeRoles
from headrace.launch.slurm.spare_keepers import read_orders
from headrace.launch.supervisor import Child, Supervisor
from headrace.launch.team import team_size
from headrace.launch.trainers import LaunchedTrainers
from headrace.transport.logs import start_logging
from headrace.transport.loop import NOTICE_VARIABLE

SILENCE_S = 3.0
TURN_S = 2.0
EDIT_S = 60.0  # for a slip in run.toml to be mended

SPEC_FILE, FAILED, GONE, EXITED = "brief.json", ".failed", ".gone", ".exited"
HAS_FAILED = "headrace-has-failed"  # in a node's output, before a process's name
HAS_BEGUN, HAS_NOTICE = "headrace-has-begun", "headrace-has-notice"
LEAVE, LEAVE_NOW, INTERRUPT = "leave", "leave-now", "interrupt-trainers"
FEEDER_SIGNALS = {LEAVE: signal.SIGUSR1, LEAVE_NOW: signal.SIGUSR2}  # that each of these files stands for
TICK_S = 0.2
LOOKS_PER_S = 100  # at the shared file system, by all of one side's nodes together


class JobWatchdog:
    """Requeues a job whose batch script has died with its node.

    A job that asks to outlive its nodes outlives that one too: Slurm leaves it running, with nobody in
    charge, until its time is up. So the script touches a file as it goes, and every node watches that.
    Silence decides nothing. It is only the cue to ask Slurm, which the nodes do in turn.

    A node that Slurm has given up on may yet be running, and the job that it hears of is then the requeued
    one. It must leave that alone, and go, so that its keeper's directory is free to move.
    """

    def __init__(self, pulse: Path, spec: "NodeSpec", turn: int, turns: int) -> None:
        self._pulse, self._spec = pulse, spec
        # The keepers' nodes come first, and ask most often. All together ask about once a second.
        self._first_s, self._again_s = SILENCE_S + turn * TURN_S, min(turns, (turn + 1) ** 2) * TURN_S
        self._touched_ns, self._ask_at = 0, float("inf")
        self.written_off = False

    def look(self) -> None:
        with suppress(OSError, HeadraceError):  # the file system or Slurm may be away for a while
            if (touched_ns := self._pulse.stat().st_mtime_ns) != self._touched_ns:
                self._touched_ns, self._ask_at = touched_ns, time.monotonic() + self._first_s
            elif time.monotonic() > self._ask_at:
                self._ask_at = time.monotonic() + self._again_s
                self._ask_slurm()

    def _ask_slurm(self) -> None:
        allocation, spec = Allocation(self._spec.job), self._spec
        # Of a job that is ending, Slurm lists only the nodes that are not yet done.
        if not (living := allocation.nodes) or not allocation.is_running():
            return
        if this_node() not in living:
            self.written_off = True
        elif spec.script_node not in living and spec.may_requeue:
            allocation.requeue()
        elif spec.script_node not in living:
            allocation.cancel()


class NodeSpec(msgspec.Struct, frozen=True):
    run: str
    keepers: tuple[str, ...]
    earlier_close: FileRef | None  # what the keepers are to undo
    placement: NodeRoles
    training: list[str]
    trainers_per_node: int
    suffix: str  # tells this job's stagers from another's on the same node
    script_node: str
    may_requeue: bool
    job: str
    training_cwd: str | None = None

    @staticmethod
    def of(
        run: Run, placement: NodeRoles, training: list[str], per_node: int, suffix: str, may_requeue: bool
    ) -> "NodeSpec":
        """Describe a job for its nodes. Call it from the batch script's process."""
        where = str(run.directory), run.config.run.keepers, last_close(run)
        job = this_node(), may_requeue, os.environ["SLURM_JOB_ID"]
        return NodeSpec(*where, placement, training, per_node, suffix, *job)

    def has_closed(self, run: Run) -> bool:
        """Whether the run has closed since this was written."""
        return last_close(run) not in (None, self.earlier_close)


class NodeNotes:
    """What a node tells the batch script of its processes."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._noted: dict[str, tuple[bool, bool]] = {}

    def update(self, child: Child) -> None:
        failing = child.keeps_failing
        gone = (failing and child.is_role) or child.is_hopeless
        if (failing, gone) != self._noted.get(child.name):
            with suppress(OSError):  # the file system may be away for a while
                self._leave(child.name + FAILED, child.complaint() if failing else "")
                self._leave(child.name + GONE, "gone" if gone else "")
                self._noted[child.name] = failing, gone

    def conclude(self, child: Child) -> None:
        self.update(child)
        if (child.finished or not child.is_role) and (how := child.failure()):
            print(HAS_FAILED, child.name, flush=True)
            with suppress(OSError):
                self._leave(child.name + EXITED, f"{how}\n{child.tail()}")

    def _leave(self, name: str, text: str) -> None:
        """With no text, take it back."""
        path = self._directory / name
        if text:
            (draft := path.with_suffix(".draft")).write_text(text)
            draft.replace(path)
        else:
            path.unlink(missing_ok=True)


def run_node(directory: Path) -> None:
    """Run this node's processes.

    Returns once the run has closed and the trainers have exited, or Slurm has given it up.
    """
    notices = _pass_notices_on()
    print(HAS_BEGUN, flush=True)
    start_logging("node", this_node())
    spec = msgspec.json.decode((directory / SPEC_FILE).read_bytes(), type=NodeSpec)
    run = _await_settings(spec)
    # Only a job that has nothing but feeders may end before the run's close, or go on after it.
    only_feeds = not (spec.placement.keepers or spec.placement.trainers)
    if spec.has_closed(run) and not only_feeds:
        return
    node, keepers, nodes = this_node(), spec.placement.keepers, int(os.environ["SLURM_NTASKS"])
    turn = keepers.index(node) if node in keepers else len(keepers) + int(os.environ["SLURM_PROCID"])
    watchdog = JobWatchdog(directory / SPEC_FILE, spec, turn, nodes)
    feeder_signals = FEEDER_SIGNALS if only_feeds else {}
    for number in feeder_signals.values():  # a feeder inherits this, until it has begun to listen
        signal.signal(number, signal.SIG_IGN)
    phase = partial(phase_since, run, spec.earlier_close)
    notes, look_at = NodeNotes(directory), time.monotonic()
    with closing(Supervisor(phase, partial(live_status, run))) as supervisor:
        trainers = LaunchedTrainers(run, supervisor)
        children = _children(run, spec, node, {LEAVE_VARIABLE: str(directory / LEAVE)} if only_feeds else {})
        supervisor.add(*(trainers.enlist(c) if c.is_trainer else c for c in children))
        while not any(child.is_role and child.finished for child in supervisor.children.values()):
            if supervisor.failure:
                raise HeadraceError(supervisor.failure)
            for child in supervisor.children.values():
                notes.update(child)
                if notices and keepers and child.is_trainer:  # a job that only joins has no close to make
                    child.restart = False
            if time.monotonic() > look_at:
                # The trainers' nodes are few, and `headrace retrain` waits for them.
                peers = len(spec.placement.trainers) if node in spec.placement.trainers else nodes
                look_at = time.monotonic() + look_every_s(peers)
                watchdog.look()
                if watchdog.written_off:
                    return
                if not only_feeds and spec.has_closed(run):  # a role that was restarting never hears of it
                    break
                trainers.tend()
                if node in spec.placement.trainers and os.path.exists(directory / INTERRUPT):
                    trainers.dismiss()
                if keepers and node not in spec.placement.feeders[: spec.placement.simulating]:
                    _start_spare_keepers(supervisor, run, spec, directory)
                for name, number in feeder_signals.items():
                    for feeder in supervisor.children.values() if os.path.exists(directory / name) else ():
                        supervisor.signal(feeder, number)
            time.sleep(TICK_S)
        trainers.follow_orders()
        reap(supervisor, run, meanwhile=watchdog.look)
        for child in supervisor.children.values():
            notes.conclude(child)


def _start_spare_keepers(supervisor: Supervisor, run: Run, spec: NodeSpec, directory: Path) -> None:
    for index, order in read_orders(directory).items():
        if order.node == this_node() and f"keeper-{index}" not in supervisor.children:
            keeper = _factory(run, spec, order.node, {}).keeper(index, None, order.node)
            keeper.argv.append(f"--replace-at={order.address}")
            supervisor.add(keeper)


def _pass_notices_on() -> list[int]:
    """Returns a list that grows with each."""
    notices = list[int]()

    def on_notice(number: int, _: object) -> None:
        notices.append(number)
        with suppress(OSError):
            os.write(1, f"{HAS_NOTICE}\n".encode())

    signal.signal(signal.SIGTERM, on_notice)
    return notices


def _await_settings(spec: NodeSpec) -> Run:
    """A network file system may show the run.toml of before the keepers moved, or it is being edited."""
    give_up_at = time.monotonic() + EDIT_S
    while True:
        try:
            if (run := Run.open(spec.run)).config.run.keepers == spec.keepers:
                return run
        except HeadraceError:
            if time.monotonic() > give_up_at:
                raise
        time.sleep(1)


def look_every_s(nodes: int) -> float:
    return max(1.0, nodes / LOOKS_PER_S)


def this_node() -> str:
    return os.environ["SLURMD_NODENAME"]


def _factory(run: Run, spec: NodeSpec, node: str, env: dict[str, str]) -> ChildFactory:
    cores = len(os.sched_getaffinity(0))
    trainers = spec.trainers_per_node * team_size(spec.training)
    # Where the simulation shares the node, half is left to it.
    share = cores // (2 if node in spec.placement.feeders else 1) // (trainers + 1)
    env = env | {NOTICE_VARIABLE: "1"}
    return ChildFactory(run.directory, share, env, job=os.environ.get("SLURM_JOB_ID", ""))


def _children(run: Run, spec: NodeSpec, node: str, env: dict[str, str]) -> list[Child]:
    placement, label, make = spec.placement, node + spec.suffix, _factory(run, spec, node, env)
    children = [
        make.keeper(index, spec.earlier_close, node)
        for index, at in enumerate(placement.keepers)
        if at == node
    ]
    if node in placement.feeders:  # ranks are started by srun, and look for it under the host's name
        children.append(make.role("feeder", f"feeder-{label}", socket.gethostname()))
    if node in placement.trainers:
        children.append(make.role("stager", f"stager-{label}", label))
        for index in range(spec.trainers_per_node):
            children.append(make.trainer(f"trainer-{label}-{index}", spec.training, label, index))
            children[-1].cwd = spec.training_cwd
    return children
