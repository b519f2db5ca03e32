"""A Slurm job's allocation, and the commands that ask Slurm about it."""

import os
import re
import shlex
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import product
from pathlib import Path

from headrace.client.slurm_queue import queued_jobs
from headrace.core.errors import HeadraceError
from headrace.launch.children import BINDING_VARIABLES

ANSWER_S = 120.0
HURRIED_ANSWER_S, GUESSED_LEFT_S, GUESSED_NOTICE_S = 10.0, 120.0, 30
# What squeue is asked of the job. Its variables cannot be trusted for these, since a job that was submitted
# from another job inherits all of that one's that Slurm has no reason to overwrite.
FIELDS = ("ArrayJobID", "ArrayTaskID", "RestartCnt", "NodeList")
RESOURCE_FIELDS = (
    "cpus-per-task",
    "cpus-per-tres",
    *(f"tres-per-{x}" for x in ("job", "node", "socket", "task")),
)
PREEMPTION_FIELDS = ("PreemptTime", "StartTime")
UNSET = "N/A"
RUNNING = ("RUNNING", "CONFIGURING", "RESIZING", "SIGNALING", "SUSPENDED", "STOPPED")
# Variables that no step gets. srun would apply the batch script's counts of tasks, and takes its memory from
# the job without being told. The rest can only be those of a step from which this job was submitted.
UNWANTED = re.compile(
    r"SLURM_(NTASKS.*|NPROCS|TASKS_PER_NODE|DISTRIBUTION|MEM_PER_(CPU|GPU|NODE))(_(HET|PACK)_GROUP_\d+)?"
    r"|(SQUEUE|SINFO|SCANCEL)_.*|PMIX?_(RANK|SIZE)|OMPI_COMM_WORLD_.*"
)
# What the job asks for each of the simulation's ranks. srun would give Headrace's one task on a node no more.
FOR_RANKS = re.compile(
    r"(SLURM|SRUN)_(CPUS_PER_(TASK|GPU)|GPUS(_PER_(TASK|SOCKET|NODE))?|TRES_PER_TASK|(GPU|TRES)_BIND|EXACT)"
    r"(_(HET|PACK)_GROUP_\d+)?|" + "|".join(BINDING_VARIABLES)
)
# The forms of the fields that are read as numbers. A time is in seconds, by SLURM_TIME_FORMAT.
FORMS = {
    "JobID": r"\d+",
    "RestartCnt": r"\d+",
    "SubmitTime": r"\d+",
    "TimeLeft": r"(\d+-)?\d+(:\d+)+|UNLIMITED",
}
IS_LOCKED = 'flock --nonblock --conflict-exit-code=99 9 9>>"$1"; [ $? = 99 ]'
TRIVIAL_TASK = "--mpi=none", "--cpu-bind=none", "--gres=none", "--output=all"
PASSED, FAILED = "headrace-check-passed", "headrace-check-failed"


class Allocation:
    def __init__(self, job: str = "") -> None:
        """A step must name its `job`: in a heterogeneous one, its own variable may name only a component."""
        if "SLURM_JOB_NODELIST" not in os.environ:
            raise HeadraceError("This is not a Slurm job: submit the run's job.sbatch with `sbatch`.")
        self.id = job or os.environ["SLURM_JOB_ID"]
        self.env = {name: value for name, value in os.environ.items() if not UNWANTED.fullmatch(name)}
        rows = self._rows(*FIELDS, *RESOURCE_FIELDS)
        first = rows[0]
        inherited = tuple(inherited_prefixes(self.env, first))
        self.env = {name: value for name, value in self.env.items() if not f"{name}=".startswith(inherited)}
        self.requeues = int(first["RestartCnt"])
        # One task of an array has the array's own id, which scontrol and scancel take for all of its tasks.
        is_task = first["ArrayTaskID"] != UNSET
        self._name = f"{first['ArrayJobID']}_{first['ArrayTaskID']}" if is_task else self.id
        self.components = [self._expand(row["NodeList"]) for row in rows]  # several, if it is heterogeneous
        self.nodes = [node for component in self.components for node in component]
        self.is_preempted = False  # when Slurm was last asked for the nodes or the time left

    @property
    def own_env(self) -> dict[str, str]:
        """For Headrace's own steps, as `env` is for the simulation's."""
        return {name: value for name, value in self.env.items() if not FOR_RANKS.fullmatch(name)}

    def living_nodes(self) -> list[str]:
        """The nodes that Slurm has not given up on. If Slurm does not answer, all are taken to be alive."""
        with suppress(HeadraceError):
            rows = self._rows("NodeList", *PREEMPTION_FIELDS)
            self.is_preempted = any(map(has_notice, rows))
            living = {node for row in rows for node in self._expand(row["NodeList"])}
            # Slurm may give a component that has lost all its nodes new ones, on which no step runs.
            self.nodes = [node for node in self.nodes if node in living] or self.nodes
        return self.nodes

    def seconds_left(self) -> float:
        """The time until the job's limit, or until the end of a preemption's notice.

        The query has a short timeout, since it is made when little is left.
        """
        fields = "TimeLeft", *PREEMPTION_FIELDS, "EndTime", "Partition", "QOS"
        try:
            rows = self._rows(*fields, timeout_s=HURRIED_ANSWER_S)
        except HeadraceError:
            return GUESSED_LEFT_S
        self.is_preempted = any(map(has_notice, rows))
        graces = (max(0.0, self._end_of_notice(row) - time.time()) for row in rows if has_notice(row))
        limited = (row["TimeLeft"] for row in rows if row["TimeLeft"] != "UNLIMITED")
        return min([*map(parse_duration, limited), *graces], default=float("inf"))

    def is_running(self) -> bool:
        """Not once the job has been cancelled, say, though its processes live on for a while."""
        return any(row["State"] in RUNNING for row in self._rows("State"))

    def submitted_at(self) -> float:
        """The end of the second in which the job was submitted or, if it has been, last requeued."""
        return 1.0 + max(int(row["SubmitTime"]) for row in self._rows("SubmitTime"))

    def queue(self) -> set[str] | None:
        """This user's jobs that run or wait. None if that is unknown: a true answer has this job in it."""
        queued = queued_jobs(os.getuid())
        return queued if queued and self.id in queued else None

    def script(self) -> Path | None:
        """The file that was submitted, if there was one and it is still there."""
        # Its path may have spaces, and before Slurm 23.02 its arguments follow.
        words = [word for row in self._rows("Command")[:1] for word in row["Command"].split(" ")]
        paths = (Path(" ".join(words[:length])) for length in range(len(words), 0, -1))
        return next((path for path in paths if path.is_absolute() and os.path.isfile(path)), None)

    def address(self, node: str) -> str:
        by_partition = self._ask("sinfo", "--all", "--noheader", "--Node", f"--nodes={node}", "--format=%o")
        if not by_partition:
            raise HeadraceError(f"`sinfo` gives no address for {node}: say how to form it, with --address.")
        return by_partition.split()[0]

    def srun(
        self, name: str, nodes: Sequence[str], tasks_per_node: int, *rest: str, takes_gpus: bool = False
    ) -> list[str]:
        """A step's command. `rest` has any more options, and the tasks' command. Steps share their nodes.

        `takes_gpus` is for a step on every node, whose one task there is to have that node's GPUs.
        """
        gpus = self._gpu_options() if takes_gpus else [[]] * len(self.components)
        argv, wanted = list[str](), set(nodes)
        for index, component in enumerate(self.components):
            if its := [node for node in component if node in wanted]:
                argv += [
                    ":" if argv else "srun",
                    *([f"--het-group={index}"] if len(self.components) > 1 else []),
                    f"--job-name={name}",
                    "--overlap",
                    "--export=ALL",
                    f"--nodelist={self._ask('scontrol', 'show', 'hostlist', ','.join(its))}",
                    f"--nodes={len(its)}",
                    f"--ntasks={len(its) * tasks_per_node}",
                    f"--ntasks-per-node={tasks_per_node}",
                    *gpus[index],
                    *rest,
                ]
        return argv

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

    def may_requeue(self, most: int) -> bool:
        """Slurm would itself requeue a job that it preempts, however often."""
        return self.requeues < most or self.is_preempted

    def requeue(self) -> None:
        """Put the job back in the queue. Slurm answers by ending this job's processes.

        It does so for a cancelled job too, so ask `is_running` first.
        """
        self._ask("scontrol", "requeue", self._name)

    def cancel(self) -> None:
        self._ask("scancel", self._name)

    def _end_of_notice(self, job: Mapping[str, str]) -> float:
        """Slurm shows no EndTime for a job with no time limit. Its partition or its QOS has the GraceTime."""
        if job["EndTime"].isdecimal():
            return int(job["EndTime"])
        graces: list[int] = []
        with suppress(HeadraceError):
            said = self._ask("scontrol", "show", "partition", job["Partition"], timeout_s=HURRIED_ANSWER_S)
            graces += map(int, re.findall(r"\bGraceTime=(\d+)", said))
        with suppress(HeadraceError):  # a site may keep no accounts
            query = "sacctmgr", "--noheader", "--parsable2", "show", "qos", job["QOS"], "format=GraceTime"
            said = self._ask(*query, timeout_s=HURRIED_ANSWER_S)
            graces += map(parse_duration, re.findall(r"(?m)^(?:\d+-)?\d+:\d+:\d+$", said))
        return int(job["PreemptTime"]) + min(filter(None, graces), default=GUESSED_NOTICE_S)

    def _gpu_options(self) -> list[list[str]]:
        """For each component. A step that asks for no GPUs repeats the job's request.

        Unless that is by the node, a step with one task on each would then get as few as one.
        """
        fields, options = ("tres-per-task", "tres-per-socket", "tres-per-job"), []
        for row in self._rows(*fields):
            count = 0
            if any("gpu" in row[field] for field in fields):
                count = gpus_on_every_node(
                    self._ask("scontrol", "-d", "show", "job", row["JobID"]), row["JobID"]
                )
            options.append([f"--gpus-per-node={count}"] if count else [])
        return options

    def _check_on_each_node(self, problem: str, test: str, path: os.PathLike[str]) -> None:
        """Run a test on every node.

        Each must report its result, since srun also exits with 0 if it launched nothing.
        """
        script = f"{test} && echo {PASSED} || echo {FAILED}"
        task = *TRIVIAL_TASK, "sh", "-c", script, "sh", os.fspath(path)
        done = self._run(*self.srun("check", self.nodes, 1, *task))
        if FAILED in done.stdout:
            raise HeadraceError(problem)
        if done.stdout.count(PASSED) != len(self.nodes):
            raise HeadraceError(f"Slurm did not run a task on every node: see slurmd's log.\n{done.stderr}")

    def _rows(self, *fields: str, timeout_s: float = ANSWER_S) -> list[dict[str, str]]:
        """Those of squeue's fields, for each of the job's components in turn."""
        fields = "JobID", "HetJobID", *fields
        argv = "squeue", "--all", "--noheader", f"--jobs={self.id}", f"--Format={':|,'.join(fields)}:"
        lines = self._ask(*argv, timeout_s=timeout_s).splitlines()
        rows = (dict(zip(fields, line.split("|", len(fields) - 1), strict=False)) for line in lines)
        # No sibling in an array.
        if not (ours := [row for row in rows if self.id in (row["JobID"], row.get("HetJobID"))]):
            raise HeadraceError(f"`squeue` does not show job {self.id}: submit the run's job.sbatch again.")
        for row, field in product(ours, fields):
            if field not in row or not re.fullmatch(FORMS.get(field, ".*"), row[field]):
                raise HeadraceError(f"Cannot read the {field} in `{shlex.join(argv)}`: check Slurm.")
        return sorted(ours, key=lambda row: int(row["JobID"]))

    def _ask(self, *argv: str, timeout_s: float = ANSWER_S) -> str:
        return self._run(*argv, timeout_s=timeout_s).stdout.strip()

    def _run(self, *argv: str, timeout_s: float = ANSWER_S) -> subprocess.CompletedProcess[str]:
        try:
            env = self.own_env | {"SLURM_TIME_FORMAT": "%s"}
            done = subprocess.run(argv, env=env, capture_output=True, text=True, timeout=timeout_s)
        except (OSError, subprocess.TimeoutExpired) as error:
            raise HeadraceError(f"`{argv[0]}` did not answer ({error}): check Slurm.") from None
        if done.returncode:
            raise HeadraceError(f"`{argv[0]}` failed: {done.stderr.strip()}")
        return done

    def _expand(self, hostlist: str) -> list[str]:
        return self._ask("scontrol", "show", "hostnames", hostlist).split() if hostlist else []


def inherited_prefixes(env: Mapping[str, str], job: Mapping[str, str]) -> Iterator[str]:
    """How each `NAME=` begins that stands for something which this job, as squeue has it, did not ask for."""
    by_field = {
        "HetJobID": ("SLURM_HET_SIZE=", "SLURM_PACK_SIZE=", "SLURM_JOB_ID_HET_", "SLURM_JOB_ID_PACK_"),
        "cpus-per-tres": ("SLURM_CPUS_PER_GPU=",),
        "tres-per-job": ("SLURM_GPUS=",),
        "tres-per-node": ("SLURM_GPUS_PER_NODE=",),
        "tres-per-socket": ("SLURM_GPUS_PER_SOCKET=",),
        "tres-per-task": ("SLURM_GPUS_PER_TASK=", "SLURM_TRES_PER_TASK="),
    }
    for field, prefixes in by_field.items():
        if job[field] == UNSET:
            yield from prefixes
    if env.get("SLURM_CPUS_PER_TASK") != job["cpus-per-task"]:
        yield "SLURM_CPUS_PER_TASK="
    if job["RestartCnt"] == "0":
        yield "SLURM_RESTART_COUNT="
    if "SLURM_STEP_ID" in env:  # a batch script has none of its own
        yield from ("SLURM_STEP", "SLURM_CPU_BIND", "SLURM_MEM_BIND")


def has_notice(job: Mapping[str, str]) -> bool:
    """Of a preemption. One from before a requeue does not count."""
    notice, start = (job[field] for field in PREEMPTION_FIELDS)
    return notice.isdecimal() and start.isdecimal() and int(notice) >= int(start)


def gpus_on_every_node(details: str, job: str) -> int:
    """From `scontrol -d show job`, which also shows a job's siblings and other components."""
    own = next((part for part in details.split("\n\n") if part.startswith(f"JobId={job} ")), "")
    by_node = re.findall(r"(?m)^ +Nodes=.* GRES=(.*)", own)  # such as gpu:a100:2(IDX:0,2),nic:1(IDX:0)
    counts = (re.findall(r"\bgpu:(?:[^:(,]+:)?(\d+)\(", gres) for gres in by_node)
    return min((sum(map(int, each)) for each in counts), default=0)


def parse_duration(text: str) -> int:
    """Convert squeue's [days-][hours:]minutes:seconds to seconds."""
    days, _, clock = text.rpartition("-")
    return 86400 * int(days or 0) + sum(int(part) * 60**i for i, part in enumerate(clock.split(":")[::-1]))
