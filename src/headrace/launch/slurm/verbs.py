"""The command line's side of Slurm: `headrace slurm`, the verb that it runs on each node, and the batch
script that `headrace init` writes.
"""

import os
import shlex
import signal
import sys
from argparse import ArgumentError, ArgumentParser
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import chain, count
from pathlib import Path
from typing import Annotated, Any

from typer import Argument, Exit, Option
from typer.core import TyperCommand

from headrace.core import durable
from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import drop_safe_path
from headrace.transport.logs import start_logging

SCRIPT_FILE = "job.sbatch"

TEMPLATE = """\
#!/bin/bash
# Start or resume the run:   sbatch job.sbatch
# Add trainers to it:        sbatch --nodes=2 job.sbatch --join
# Or a job for each side:    sbatch --nodes=3 job.sbatch --only simulation
#                            sbatch --nodes=1 job.sbatch --only training --simulation-job ID
# Train another model too:   sbatch --nodes=1 job.sbatch --attach-as DIR --training CMD

# Add your site's --account, --partition and --gpus-per-node here.
#SBATCH --job-name=headrace
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --time=01:00:00

# Five minutes before the time limit, commit a checkpoint and go back into the queue.
# Keep that well below --time, or the job will do little else.
#SBATCH --signal=B:USR1@300
#SBATCH --requeue
#SBATCH --open-mode=append

# Carry on when a node fails.
#SBATCH --no-kill

# Load modules and export variables here: every process of the run inherits them.
python={python}

# `headrace slurm --help` lists the other options.
options=(
    # One rank, and one trainer. These two are the built-in example: put your own in their place.
    --simulation "'$python' -P -m headrace.examples.turbulence.simulate --steps=60 --step-ms=1000"
    --training "'$python' -P -m headrace.examples.turbulence.train --batch=1024"

    # This many of the job's nodes train, and the rest simulate. A job of one node does both.
    --trainer-nodes 1
    --trainers-per-node 1
    --ranks-per-node 1

    # Nodes that wait to take the place of a failed simulation node. With none left, the job requeues.
    --spare-nodes 0

    # More for the simulation's srun, such as "--mpi=pmix --cpus-per-task=8".
    --srun ""
)

# "$0" stands for the run in whose directory this script lies, so a copy's script trains the copy. To keep
# the script elsewhere, put the run's path in its place.
# Without exec, the time limit's signal would end this shell instead.
exec "$python" -P -m headrace slurm "$0" "${{options[@]}}" "$@"
"""


class SlurmCommand(TyperCommand):
    """However a job that only simulates fails, if only by a misspelt option, the training's job must hear."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        self._words = [*args]
        with self._noting_failure():
            return super().parse_args(ctx, args)

    def invoke(self, ctx: Any) -> Any:
        with self._noting_failure():
            return super().invoke(ctx)

    @contextmanager
    def _noting_failure(self) -> Iterator[None]:
        try:
            yield
        except Exit:  # as after --help
            raise
        except Exception as error:
            from headrace.launch.slurm.allocation import Allocation
            from headrace.launch.slurm.simulation_job import note_refusal

            parser = ArgumentParser(add_help=False, allow_abbrev=False, exit_on_error=False)
            parser.add_argument("--only")
            with suppress(HeadraceError, ArgumentError, OSError):
                if parser.parse_known_args(self._words)[0].only == "simulation":
                    note_refusal(directory_to_train(Path(self._words[0]), Allocation().script), error)
            raise


def slurm(
    run_dir: Annotated[
        Path,
        Argument(metavar="RUN_DIR", help="On a file system that all nodes share; or a batch script in it."),
    ],
    training: Annotated[str, Option(metavar="CMD", help="The command of one trainer.")] = "",
    simulation: Annotated[str, Option(metavar="CMD", help="The command of one rank, for srun.")] = "",
    srun: Annotated[str, Option(metavar="OPTIONS", help="More for the simulation's srun.")] = "",
    ranks_per_node: Annotated[int, Option(min=1)] = 1,
    members: Annotated[
        int,
        Option(min=0, help="Run an ensemble: this many simulations, each of run.toml's ranks_per_member."),
    ] = 0,
    trainer_nodes: Annotated[int, Option(min=1, help="The other nodes simulate.")] = 1,
    trainers_per_node: Annotated[int, Option(min=1, help="They share out the node's GPUs.")] = 1,
    team: Annotated[int, Option(min=1, help="Make each trainer a team of this many processes.")] = 1,
    # A spare lets the simulation go on after a node's failure with no wait in the queue. The gain was not
    # measured. There is none by default because it idles: have one where the queue is long. See
    # journal/slurm.md.
    spare_nodes: Annotated[int, Option(min=0, help="To replace simulation nodes that fail.")] = 0,
    # It does what a spare does, with no node idle. The gain was not measured. It is off because many codes
    # can read a restart file only with as many ranks as wrote it: turn it on if yours can with fewer. See
    # journal/two-jobs.md.
    min_simulation_nodes: Annotated[
        int,
        Option(min=0, help="With no spare left, restart the simulation on fewer nodes, down to this many."),
    ] = 0,
    address: Annotated[
        str, Option(metavar="PATTERN", help="A node's name on the network to use, such as {node}-ib0.")
    ] = "",
    # It lets the ranks write a restart file before a requeue. The gain was not measured. It is off because
    # the signal kills a program that does not handle it: turn it on if yours does. See journal/slurm.md.
    warn: Annotated[
        str,
        Option(metavar="USR1|USR2", help="Send the ranks this signal before a requeue, and let them exit."),
    ] = "",
    drain_s: Annotated[
        float, Option(min=0, help="Before a requeue, train for this long on what is staged.")
    ] = 30,
    restarts: Annotated[int, Option(min=0, help="How often to restart a simulation that fails.")] = 3,
    requeues: Annotated[int, Option(min=0, help="How often the job may requeue itself.")] = 20,
    # It lets a job run on a file system whose locks stop at the node, and gains nothing elsewhere. It is off
    # because two jobs could then write in one keeper's directory. Turn it on only if the job refuses to start
    # without. See journal/slurm.md.
    no_locks: Annotated[
        bool,
        Option(
            "--no-locks", help="Do without locks between nodes: you see to it that no earlier job lives on."
        ),
    ] = False,
    join: Annotated[bool, Option("--join", help="Only add trainers, on every node of this job.")] = False,
    only: Annotated[
        str, Option(metavar="simulation|training", help="Run one side, and leave the other to another job.")
    ] = "",
    wait_s: Annotated[float, Option(min=0, help="With --only: how long one job waits for the other.")] = 300,
    simulation_job: Annotated[
        int | None,
        Option(min=1, metavar="ID", help="With --only training: the job whose simulation it trains on."),
    ] = None,
    attach_as: Annotated[
        Path | None,
        Option(metavar="DIR", help="Train another run, in that directory, on this one's simulation."),
    ] = None,
) -> None:
    """Run everything on a Slurm job's nodes. The job.sbatch that `headrace init` writes calls this."""
    from headrace.launch.children import command_of, words_of
    from headrace.launch.slurm.allocation import Allocation
    from headrace.launch.slurm.job import run_job
    from headrace.launch.slurm.joining_job import join_job
    from headrace.launch.slurm.shell import Options, time_limit_warnings
    from headrace.launch.slurm.simulation_job import run_simulation_job
    from headrace.launch.team import team_command

    time_limit_warnings()  # or that signal would end a job that is slow to start
    if only not in ("", "simulation", "training") or (only and join):
        raise HeadraceError("Give --only as simulation or training, and not with --join.")
    if attach_as and (only or join):
        raise HeadraceError("Leave out --only and --join: with --attach-as, every node of this job trains.")
    if simulation_job and only != "training":
        raise HeadraceError("Give --simulation-job only together with --only training.")
    if attach_as:  # the script's other options are for the first run's simulation
        only = "training"
    # The other side's program need not exist on this job's nodes.
    simulates, trains = not join and only != "training", only != "simulation"
    start_logging("job", os.environ.get("SLURM_JOB_ID", ""))
    # Slurm sends it to every step as well, so there is nobody left to commit with.
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(128 + number))
    if warn not in ("", "USR1", "USR2"):
        raise HeadraceError("Give --warn as USR1 or USR2: srun passes on no other signal.")
    if (trains and not training.strip()) or (simulates and not simulation.strip()):
        raise HeadraceError("Give the commands to run, as --simulation and --training.")
    run_dir = directory_to_train(run_dir, Allocation().script)
    trainer = team_command(team, command_of(training))
    if join:
        return join_job(run_dir, trainer, trainers_per_node)
    options = Options(
        simulation=command_of(simulation) if simulates else [],
        srun=words_of(srun),
        training=trainer if trains else [],
        ranks_per_node=ranks_per_node,
        members=members if simulates else 0,
        trainer_nodes=trainer_nodes,
        trainers_per_node=trainers_per_node,
        spare_nodes=spare_nodes,
        min_simulation_nodes=min_simulation_nodes,
        address=address,
        warning=signal.Signals[f"SIG{warn}"] if warn else None,
        drain_s=drain_s,
        restarts=restarts,
        requeues=requeues,
        no_locks=no_locks,
        only=only,
        wait_s=wait_s,
        simulation_job=str(simulation_job or ""),
        attach=run_dir if attach_as else None,
    )
    (run_job if trains else run_simulation_job)(attach_as or run_dir, options)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # a requeue sends it while the interpreter is exiting


def slurm_node(job_dir: Path) -> None:
    from headrace.launch.slurm.node import run_node

    drop_safe_path()
    run_node(job_dir)


def directory_to_train(named: Path, submitted: Callable[[], Path | None]) -> Path:
    """The run that a job is for. `named` is its directory, or the batch script, which Slurm runs a copy of.

    A script that names one run and lies in another was most likely copied with that other, and would train
    the very run that the copy was made to protect.
    """
    if named.is_file():
        script = named if _run_around(named) else submitted()
        if not script or not (directory := _run_around(script)):
            raise HeadraceError(
                f"{script or 'The batch script'} is in no run's directory: submit the one that is, "
                'or put the run\'s path in place of "$0" in its last line.'
            )
        return directory
    script = submitted()
    if (
        script
        and script.name == SCRIPT_FILE
        and (around := _run_around(script)) not in (None, named.resolve())
    ):
        raise HeadraceError(
            f"{script} lies in one run and would train another, {named}: to train {around}, "
            'put "$0" in place of that path in its last line; or else move the script out of that directory.'
        )
    return named


def _run_around(script: Path) -> Path | None:
    places = script.parent.resolve(), script.resolve().parent  # it may be a link, from a run or into one
    return next((place for place in places if (place / "run.toml").exists()), None)


def write_script(directory: Path) -> Path:
    """Write the batch script, for `headrace init`, under the first name that the user has not taken."""
    names = chain([SCRIPT_FILE], (f"job-{number}.sbatch" for number in count(2)))
    path = next(directory / name for name in names if not os.path.lexists(directory / name))
    try:
        with path.open("x") as file:
            file.write(TEMPLATE.format(python=shlex.quote(sys.executable)))
        durable.sync(path)
        durable.sync_folder(directory)
    except OSError as error:
        raise HeadraceError(f"Cannot write {path} ({error.strerror}): choose another path.") from None
    return path
