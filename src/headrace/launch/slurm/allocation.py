"""A Slurm job's allocation: the commands that ask Slurm about it, and which of its nodes takes which role."""

import os
import subprocess
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from headrace.core.errors import HeadraceError

ANSWER_S = 120.0
HURRIED_ANSWER_S, GUESSED_LEFT_S = 10.0, 120.0
# The batch script's own counts, which srun would otherwise apply to each step.
TASK_VARIABLES = ("NTASKS", "NPROCS", "NTASKS_PER_NODE", "TASKS_PER_NODE", "NTASKS_PER_GPU", "DISTRIBUTION")
IS_LOCKED = 'flock --nonblock --conflict-exit-code=99 9 9>>"$1"; [ $? = 99 ]'
PASSED = "headrace-check-passed"


class Allocation:
    def __init__(self) -> None:
        if "SLURM_JOB_NODELIST" not in os.environ:
            raise HeadraceError("This is not a Slurm job: submit the run's job.sbatch with `sbatch`.")
        self.id = os.environ["SLURM_JOB_ID"]
        self.requeues = int(os.environ.get("SLURM_RESTART_COUNT", 0))
        self.env = {k: v for k, v in os.environ.items() if k.removeprefix("SLURM_") not in TASK_VARIABLES}
        self.nodes = self._expand(os.environ["SLURM_JOB_NODELIST"])

    def living_nodes(self) -> list[str]:
        """The nodes that Slurm has not given up on. If Slurm does not answer, all are taken to be alive."""
        with suppress(HeadraceError):
            self.nodes = self._expand(self._field("%N")) or self.nodes
        return self.nodes

    def seconds_left(self) -> float:
        """The time until the job's limit.

        The query has a short timeout, since it is made when little is left.
        """
        try:
            return parse_duration(self._field("%L", HURRIED_ANSWER_S))
        except HeadraceError:
            return GUESSED_LEFT_S
        except ValueError:  # such as UNLIMITED
            return float("inf")

    def script(self) -> Path | None:
        """The file that was submitted, if there was one and it is still there."""
        words = self._field("%o").split(" ")  # its path may have spaces, and its arguments may follow
        paths = (Path(" ".join(words[:length])) for length in range(len(words), 0, -1))
        return next((path for path in paths if path.is_absolute() and os.path.isfile(path)), None)

    def address(self, node: str) -> str:
        by_partition = self._ask("sinfo", "--all", "--noheader", "--Node", f"--nodes={node}", "--format=%o")
        return by_partition.split()[0]

    def srun(self, name: str, nodes: Sequence[str], tasks_per_node: int, *options: str) -> list[str]:
        """The start of a step's command. Steps share their nodes."""
        return [
            "srun",
            f"--job-name={name}",
            "--overlap",
            "--export=ALL",
            f"--nodelist={self._ask('scontrol', 'show', 'hostlist', ','.join(nodes))}",
            f"--nodes={len(nodes)}",
            f"--ntasks={len(nodes) * tasks_per_node}",
            f"--ntasks-per-node={tasks_per_node}",
            *options,
        ]

    def check_all_can_read(self, path: os.PathLike[str]) -> None:
        problem = f"Not every node can read {path}: put the run on a file system that they share."
        self._check_on_each_node(problem, 'test -r "$1"', path)

    def check_all_see_lock(self, path: os.PathLike[str]) -> None:
        """Check that every node sees a lock that the caller holds."""
        problem = (
            f"The lock on {path} does not hold between nodes, so a keeper of an earlier job could go on "
            "writing beside this job's: use another file system, or pass --no-locks."
        )
        self._check_on_each_node(problem, IS_LOCKED, path)

    def requeue(self) -> None:
        """Put the job back in the queue. Slurm answers by ending this job's processes."""
        self._ask("scontrol", "requeue", self.id)

    def cancel(self) -> None:
        self._ask("scancel", self.id)

    def _check_on_each_node(self, problem: str, test: str, path: os.PathLike[str]) -> None:
        """Run a test on every node.

        Each must report a pass, since srun also exits with 0 if it launched nothing.
        """
        srun = self.srun("check", self.nodes, 1, "--mpi=none", "--output=all")
        try:
            done = self._run(*srun, "sh", "-c", f"{test} && echo {PASSED}", "sh", os.fspath(path))
        except HeadraceError as error:
            raise HeadraceError(f"{problem}\n{error}") from None
        if done.stdout.count(PASSED) != len(self.nodes):
            raise HeadraceError(f"Slurm did not run a task on every node: see slurmd's log.\n{done.stderr}")

    def _field(self, code: str, timeout_s: float = ANSWER_S) -> str:
        # In a job array, the first job's id names all of them.
        argv = "squeue", "--noheader", f"--jobs={self.id}", f"--format=%A {code}"
        lines = self._ask(*argv, timeout_s=timeout_s).splitlines()
        return next((line.partition(" ")[2] for line in lines if line.startswith(f"{self.id} ")), "")

    def _ask(self, *argv: str, timeout_s: float = ANSWER_S) -> str:
        return self._run(*argv, timeout_s=timeout_s).stdout.strip()

    def _run(self, *argv: str, timeout_s: float = ANSWER_S) -> subprocess.CompletedProcess[str]:
        try:
            done = subprocess.run(argv, env=self.env, capture_output=True, text=True, timeout=timeout_s)
        except (OSError, subprocess.TimeoutExpired) as error:
            raise HeadraceError(f"`{argv[0]}` did not answer ({error}): check Slurm.") from None
        if done.returncode:
            raise HeadraceError(f"`{argv[0]}` failed: {done.stderr.strip()}")
        return done

    def _expand(self, hostlist: str) -> list[str]:
        return self._ask("scontrol", "show", "hostnames", hostlist).split() if hostlist else []


def parse_duration(text: str) -> int:
    """Convert squeue's [days-][hours:]minutes:seconds to seconds."""
    days, _, clock = text.rpartition("-")
    return 86400 * int(days or 0) + sum(int(part) * 60**i for i, part in enumerate(clock.split(":")[::-1]))


class NodeRoles(Struct, frozen=True):
    """Which node of a job takes which role."""

    keepers: list[str]  # by index; a node may have several
    trainers: list[str]
    feeders: list[str]  # the spare nodes come last
    simulating: int = 0  # how many of them the simulation takes

    def simulation(self, living: Collection[str]) -> list[str]:
        return [node for node in self.feeders if node in living][: self.simulating]

    def count_processes(self, trainers_per_node: int) -> dict[str, int]:
        roles = {"keeper": len(self.keepers), "stager": len(self.trainers), "feeder": len(self.feeders)}
        return roles | {"trainer": len(self.trainers) * trainers_per_node}

    def room_for(
        self, ranks: int, ranks_per_node: int, living: Collection[str], busy: Mapping[str, int]
    ) -> list[str]:
        """The nodes for one more simulation of so many ranks, or none. `busy` has each node's ranks now."""
        on_each, nodes = min(ranks, ranks_per_node), -(-ranks // ranks_per_node)
        free = [node for node in self.simulation(living) if busy.get(node, 0) + on_each <= ranks_per_node]
        return free[:nodes] if len(free) >= nodes else []

    def shortage(self, living: Collection[str], is_simulating: bool = True) -> str:
        """Why the job cannot go on with only these nodes, if it cannot."""
        if 2 * sum(node in living for node in self.keepers) <= len(self.keepers):
            return "Most keepers' nodes have failed."
        if not any(node in living for node in self.trainers):
            return "Every trainer node has failed."
        if is_simulating and len(self.simulation(living)) < self.simulating:
            return "A simulation node has failed, and no spare is left."
        return ""


def place(nodes: Sequence[str], keepers: int, trainer_nodes: int, spare_nodes: int) -> NodeRoles:
    """Assign the roles. Keepers go on trainer nodes where they can, since MPI ranks leave no core idle."""
    keeper_nodes = [nodes[index % len(nodes)] for index in range(keepers)]
    if len(nodes) == trainer_nodes == 1 and not spare_nodes:
        return NodeRoles(keeper_nodes, list(nodes), list(nodes), 1)
    if (simulating := len(nodes) - trainer_nodes - spare_nodes) < 1:
        raise HeadraceError(
            f"None of the job's {len(nodes)} node(s) is left for the simulation: "
            "ask for more, or lower --trainer-nodes or --spare-nodes."
        )
    return NodeRoles(keeper_nodes, list(nodes[:trainer_nodes]), list(nodes[trainer_nodes:]), simulating)
