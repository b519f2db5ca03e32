"""The `headrace` command. Each verb imports what it needs when it runs, so that roles start fast."""

import contextlib
import dataclasses
import io
import os
import resource
import shlex
import signal
import socket
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Option

import headrace
from headrace.cli import recovery, tables
from headrace.cli.forget import forget
from headrace.cli.replay import replay
from headrace.cli.signals import exit_on
from headrace.cli.tables import RunDir
from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import make_private
from headrace.core.settings.run import Run
from headrace.launch.slurm.verbs import SlurmCommand, slurm, slurm_node, write_script
from headrace.launch.terminal import DEBUG_VARIABLE

if TYPE_CHECKING:
    from rich.console import Console

app = typer.Typer(
    help="Stream a running simulation into data-parallel training.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)

app.add_typer(tables.app, name="ledger")

Node = Annotated[str | None, Option(help="This node's name. The default is HEADRACE_NODE, or the host name.")]
Host = Annotated[
    str | None, Option(help="The address that others reach this node at, if not the obvious one.")
]
Watch = Annotated[bool, Option("--watch", help="Go on until the run has closed.")]
# It finds damage and losses further back than the running totals show. It is off because it takes as long as
# an audit: 2.7 s in place of 0.6 for 19 MB. Use it after a crash of everything. See journal/watching.md.
Exact = Annotated[bool, Option("--exact", help="Read all the ledger, however large.")]
ROLES = "One role each, for separate machines"


def main() -> None:
    try:
        app(prog_name="headrace")
    except HeadraceError as error:
        print(error, file=sys.stderr)
        sys.exit(2)


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"headrace {version('headrace')}")
        raise typer.Exit


@app.callback()
def options(
    version: Annotated[
        bool, Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    pass


@app.command()
def init(
    run_dir: RunDir,
    keepers: Annotated[str, Option(metavar="HOST:PORT,...", help="1, 3 or 5 addresses.")] = "127.0.0.1:7400",
    anew: Annotated[
        bool, Option("--anew", help="Begin a new run from an old one's run.toml and secret, copied there.")
    ] = False,
) -> None:
    """Write run.toml, with every setting explained, the run's secret, and a batch script for Slurm."""
    from headrace.launch.rundir import claim_directory, create_run

    if anew:
        from headrace.launch.move import found_anew

        if keepers != "127.0.0.1:7400":
            raise HeadraceError("--anew keeps the keepers of run.toml: leave --keepers out, and edit that.")
        run = Run.open(run_dir)
        with claim_directory(run_dir):
            found_anew(run)
        return print(f"Drew a new founding in {run_dir / 'run.toml'}. Every machine needs that copy.")
    with claim_directory(run_dir):
        if (run_dir / "run.toml").exists():
            raise HeadraceError(f"{run_dir / 'run.toml'} exists already: edit it, or choose another path.")
        create_run(run_dir, {"run": {"keepers": [address.strip() for address in keepers.split(",")]}})
        script = write_script(run_dir)
    print(f"Wrote run.toml and secret in {run_dir}. Every machine of the run needs both.")
    print(f"With Slurm, edit {script} and submit it with sbatch.")


@app.command()
def plan(
    run_dir: RunDir,
    feeders: Annotated[int, Option(min=1, help="Simulation nodes.")] = 4096,
    ranks: Annotated[int, Option(min=1, help="On each simulation node.")] = 8,
    step_mb: Annotated[float, Option(min=1e-6, help="What each simulation node offers a step.")] = 1460,
    step_s: Annotated[float, Option(min=1e-6, help="The time between steps.")] = 20,
    sample_kb: Annotated[float, Option(min=1e-3, help="With its targets.")] = 65.536,
    target_after: Annotated[
        int, Option(min=0, help="As in `declare`, counting only steps that are put.")
    ] = 0,
    targets: Annotated[int, Option(min=1, help="As in `declare`.")] = 1,
    match_id: Annotated[bool, Option("--match-id", help="Particles find their targets by id.")] = False,
    ready_cut: Annotated[
        bool, Option("--ready-cut", help="Ranks put samples, and declare no cut or target.")
    ] = False,
    trainers: Annotated[int, Option(min=1, max=16384, help="A team counts as one.")] = 512,
    trainers_per_node: Annotated[int, Option(min=1, help="They share a stager.")] = 1,
    team: Annotated[int, Option(min=1, help="Make each trainer a team of this many processes.")] = 1,
    gpu: Annotated[bool, Option("--gpu", help="Each process has its weights on a GPU of its own.")] = False,
    attached: Annotated[
        int, Option(min=0, max=7, help="Further runs like this one, on the same simulation.")
    ] = 0,
    parameters: Annotated[int, Option(min=1, max=10**10)] = 1_000_000,
    batch: Annotated[int, Option(min=1, help="For each process; a team divides its rows among all.")] = 128,
    compute_ms: Annotated[float, Option(min=0, help="For one batch.")] = 50,
    layers: Annotated[int, Option(min=1, help="Of equal size; their gradients leave one by one.")] = 24,
    step_ahead: Annotated[bool, Option("--step-ahead", help="As in Trainer(step_ahead=True).")] = False,
    node_gb: Annotated[float, Option(min=0.1, help="The memory of each node.")] = 256,
    link_gbit_s: Annotated[float, Option(min=1e-6, help="Each network card, each way.")] = 25,
    slowest_link_gbit_s: Annotated[
        float, Option(min=1e-6, show_default=False, help="Of any trainer node, if some get less than that.")
    ] = 1e6,
    latency_ms: Annotated[float, Option(min=0, help="A round trip between two nodes.")] = 0.1,
    disk_gb_s: Annotated[
        float | None, Option(min=1e-6, help="What your file system can take, to compare with writing to it.")
    ] = None,
    as_json: Annotated[bool, Option("--json", help="For programs.")] = False,
) -> None:
    """Predict a job's sockets, memory, round time and drop rate, under this run's settings."""
    import msgspec

    from headrace.cli.plan import compare_with_disk, describe, predict
    from headrace.cli.plan_round import Job, Network

    if ready_cut and target_after:
        raise HeadraceError("Leave out --ready-cut: a kind that has targets is copied whole.")
    if (targets > 1 or match_id) and not target_after:
        raise HeadraceError("Give --target-after with --targets or --match-id.")
    if step_ahead and (gpu or team > 1):
        raise HeadraceError("Leave out --step-ahead: a trainer on a GPU or in a team cannot step ahead.")
    stream = feeders, ranks, step_mb * 1e6, step_s, sample_kb * 1e3
    job = Job(*stream, trainers, parameters, batch, compute_ms / 1e3, layers, step_ahead, node_gb * 1e9)
    pairing = {"targets": targets, "target_after": target_after} if target_after else {}
    job = msgspec.structs.replace(
        job, is_whole=not ready_cut, matches_ids=match_id, runs=1 + attached, **pairing
    )
    job = msgspec.structs.replace(job, trainers_per_node=trainers_per_node, team=team, on_gpus=gpu)
    network = Network(link_gbit_s * 1e9 / 8, latency_ms / 1e3, slowest_link_gbit_s * 1e9 / 8)
    prediction = predict(Run.open(run_dir).config, job, network)
    if disk_gb_s:
        prediction.advice.append(compare_with_disk(prediction, job, disk_gb_s * 1e9))
    print(msgspec.json.encode(prediction).decode() if as_json else describe(prediction, job))


@app.command()
def run(
    run_dir: RunDir,
    simulation: Annotated[str | None, Option(metavar="CMD", help="The command of one rank.")] = None,
    training: Annotated[str | None, Option(metavar="CMD", help="The command of one trainer.")] = None,
    ranks: Annotated[int, Option(min=1)] = 1,
    feeders: Annotated[int, Option(min=1)] = 1,
    trainers: Annotated[int, Option(min=1)] = 1,
    team: Annotated[int, Option(min=1, help="Make each trainer a team of this many processes.")] = 1,
    stagers: Annotated[int, Option(min=1)] = 1,
    keepers: Annotated[int, Option(help="1, 3 or 5, unless run.toml names more.")] = 1,
    # Off by default: see `restart_ranks` in launch/local.py for why.
    restart_ranks: Annotated[bool, Option("--restart-ranks", help="Start a failed rank again.")] = False,
    mpi: Annotated[bool, Option("--mpi", help="The simulation's command starts all the ranks.")] = False,
    members: Annotated[int, Option(min=0, help="Run an ensemble: the simulation this many times.")] = 0,
    at_once: Annotated[int, Option(min=1, help="How many members run side by side.")] = 1,
    attach: Annotated[
        Path | None, Option(metavar="FIRST_DIR", help="Train on that run's simulation, as a run of its own.")
    ] = None,
    quiet: Annotated[bool, Option("--quiet", help="Leave what the programs print in their logs.")] = False,
    debug: Annotated[
        bool, Option("--debug", help="Give trainer-0 the terminal, for breakpoint(), and wait for it.")
    ] = False,
) -> None:
    """Run everything on this machine. In a directory that has a run already, resume it.

    Exits with 0 only if the simulation ended normally or was stopped on request, and a gradient was applied.
    """
    from headrace.cli.follow import follow_debugging, follow_to_mistake
    from headrace.cli.output import ProgramOutput, Unfailing
    from headrace.watch.overview import Watcher
    from headrace.watch.terminal import render

    try:
        local = headrace.LocalRun(
            run_dir,
            simulation=shlex.split(simulation or ""),
            training=shlex.split(training or ""),
            ranks=ranks,
            feeders=feeders,
            trainers=trainers,
            team=team,
            stagers=stagers,
            keepers=keepers,
            restart_ranks=restart_ranks,
            mpi=mpi,
            members=members,
            at_once=at_once,
            attach=attach,
            debug=debug,
        )
    except ValueError as error:
        raise HeadraceError(f"Correct the options: {str(error).rstrip('.').lower()}.") from None
    exit_on(signal.SIGTERM)
    Unfailing.replace_streams()
    console = _console()
    with contextlib.nullcontext() if quiet or debug else ProgramOutput(run_dir, console), local:
        mistake = follow_debugging(local) if debug else follow_to_mistake(local, console)
    if mistake:
        name, failure = mistake
        last_words = "\n".join(failure.last_words.splitlines()[-40:])
        console.print(f"\n{name} exited with {failure.code}:\n{last_words}", style="red")
        console.print("Starting it again would not help, so the run was stopped. Correct it, and run again.")
        raise typer.Exit(1)
    seen, failures = Watcher(local.opened).look(local.exits), local.failures()
    console.print(render(seen, console.width))
    for name, how in list(failures.items())[:1]:
        console.print(f"{how}:\n{local.log_tail(name)}", style="red")
    if not seen["succeeded"]:
        raise typer.Exit(1)


app.command()(replay)
app.command(cls=SlurmCommand)(slurm)
app.command(hidden=True)(slurm_node)


@app.command()
def demo(
    run_dir: RunDir = Path("runs/demo"),
    seconds: Annotated[float, Option(min=5, help="How long the simulation runs.")] = 40,
) -> None:
    """Train a surrogate on synthetic turbulence, under overload and faults."""
    from headrace.cli.demo import demo

    exit_on(signal.SIGTERM)
    if not demo(run_dir, seconds, _console()):
        raise typer.Exit(1)


@app.command()
def status(
    run_dir: RunDir,
    watch: Watch = False,
    as_json: Annotated[bool, Option("--json", help="For programs; with --watch, a line a second.")] = False,
    exact: Exact = False,
) -> None:
    """Show how a run is doing, or how it ended."""
    import msgspec

    from headrace.cli import follow
    from headrace.watch.overview import Watcher
    from headrace.watch.terminal import render

    watcher, console = Watcher(Run.open(run_dir), exact), _console()
    if as_json:
        for seen in watcher.follow() if watch else [watcher.look()]:
            print(msgspec.json.encode(seen).decode(), flush=True)
    elif watch:
        follow.watch(watcher, console)
    else:
        console.print(render(watcher.look(), console.width))


@app.command()
def dashboard(
    run_dir: RunDir,
    port: Annotated[int, Option(min=0, max=65535, help="On 127.0.0.1; 0 picks a free one.")] = 7399,
    token: Annotated[
        str | None, Option(envvar="HEADRACE_TOKEN", help="By default each start makes a new one.")
    ] = None,
    exact: Exact = False,
) -> None:
    """Serve the same as a web page, and as Prometheus metrics."""
    from headrace.watch.overview import Watcher
    from headrace.watch.server import Dashboard

    exit_on(signal.SIGTERM)
    with Dashboard(Watcher(Run.open(run_dir), exact), port, token) as server:
        port = server.server_port
        print(f"Open {server.url}", flush=True)
        print(f"From another machine, first: ssh -N -L {port}:127.0.0.1:{port} {socket.gethostname()}")
        try:
            lasting = f"Every start makes a new one, so give it the file {server.write_metrics_token()}"
        except OSError as error:
            lasting = f"It could not be written to a file ({error.strerror}), and lasts only until this ends"
        print(
            f"Prometheus can scrape /metrics, with the bearer token {server.metrics_token}\n{lasting}",
            flush=True,
        )
        server.serve_forever()


@app.command()
def tensorboard(
    run_dir: RunDir,
    logdir: Annotated[Path | None, Option(help="RUN_DIR/tensorboard by default.")] = None,
    watch: Watch = False,
    exact: Exact = False,
) -> None:
    """Write the losses and the run's other figures as scalars for TensorBoard."""
    from headrace.watch.scalars import write_scalars

    logdir = logdir or run_dir / "tensorboard"
    exit_on(signal.SIGTERM)
    write_scalars(Run.open(run_dir), logdir, watch, exact)
    print(f"Wrote the scalars: see them with `tensorboard --logdir {logdir}`.")


@app.command()
def trace(
    run_dir: RunDir,
    output: Annotated[
        Path | None, Option("--output", "-o", help="A JSON file; RUN_DIR/trace.json by default.")
    ] = None,
    rounds: Annotated[int, Option(min=1, max=1000)] = 5,
    longest_s: Annotated[float, Option(min=0, max=3600, help="Stop recording after this long.")] = 60,
) -> None:
    """Record a few rounds of a live run for Perfetto, and print where their time went."""
    from headrace.watch import critical_path, timeline

    recording, output = (
        timeline.record(Run.open(run_dir), rounds, longest_s),
        output or run_dir / "trace.json",
    )
    print(critical_path.describe(recording))
    try:
        timeline.write_for_perfetto(recording, output)
    except OSError as error:
        raise HeadraceError(f"Cannot write {output} ({error.strerror}): choose another --output.") from None
    print(f"Wrote {output}: open it at ui.perfetto.dev.")


@app.command()
def stop(
    run_dir: RunDir,
    patience_s: Annotated[
        float | None,
        Option(
            min=0,
            help="Drain for at most this long, then drop what is left and undo what only a busy trainer "
            "holds. Without it, drain for 30 s and wait for such a trainer.",
        ),
    ] = None,
    wait: Annotated[bool, Option(help="Whether to return only once the run has closed.")] = True,
    train_on_s: Annotated[
        float | None, Option(min=0, max=1e9, help="After the drain, train on the reservoirs for this long.")
    ] = None,
    train_on_versions: Annotated[
        int | None, Option(min=0, max=10**9, help="After the drain, train on for this many versions.")
    ] = None,
) -> None:
    """Drain the stream, commit a checkpoint and close the ledger."""
    close = headrace.stop(
        run_dir, patience_s, wait, train_on_s=train_on_s, train_on_versions=train_on_versions
    )
    print("The run is draining." if close is None else f"The run has closed. This is close {close}.")


@app.command()
def detach(run_dir: RunDir) -> None:
    """Take a run off the simulation that it is attached to. If it is running, stop it first."""
    from headrace.launch.attachment import detach

    close = detach(Run.open(run_dir))
    print("The run is detached" + ("." if close is None else f", and has closed. This is close {close}."))


@app.command()
def export(
    run_dir: RunDir,
    output: Annotated[
        Path | None, Option("--output", "-o", help="A .pt or .safetensors file; RUN_DIR/model.pt by default.")
    ] = None,
    ema: Annotated[bool, Option("--ema", help="The moving average of the weights, in their place.")] = False,
    optimizer: Annotated[
        bool, Option("--optimizer", help='A dictionary of "model", "optimizer", "scheduler" and "version".')
    ] = False,
    version: Annotated[
        int | None, Option(min=0, metavar="N", help="One that `headrace checkpoints` lists, not the latest.")
    ] = None,
    best: Annotated[
        bool, Option("--best", help="On the same held-out samples, or by training.best_by.")
    ] = False,
    follow: Annotated[
        bool, Option("--follow", help="Replace the file with the newest weights, until the run closes.")
    ] = False,
    close: tables.Close = None,
    at_hand: tables.AtHand = False,
) -> None:
    """Write a checkpoint's state_dict, for plain PyTorch to load."""
    if best and version is not None:
        raise HeadraceError("Give either --version or --best.")
    from headrace.cli.weights import keep_current, write_weights

    exit_on(signal.SIGTERM, signal.SIGHUP)
    if follow:
        if best or optimizer or at_hand or version is not None or close is not None:
            raise HeadraceError("--follow writes the newest weights: give it only --output and --ema.")
        return keep_current(run_dir, output or run_dir / "model.pt", ema)
    from headrace.core.stored.checkpoints import choose, is_latest_unscored
    from headrace.ledger.ledger import Part, parts_of
    from headrace.ledger.source import Source

    run = Run.open(run_dir)
    source, output = Source.with_records(run, at_hand, close), output or run_dir / "model.pt"
    commit = source.pointer.commit if source.pointer else None
    if is_chosen := best or version is not None:
        commit = choose(
            source.pointer, "best" if version is None else version, run.config.training.best_by
        ).commit
    elif commit and source.is_untrained(commit):
        raise HeadraceError(
            f"The last checkpoint holds the untrained weights of version {commit.file.number}: wait for the "
            "next if the run is training, or else see `headrace status` for why it did not. "
            "`headrace checkpoints` lists any earlier ones."
        )
    if optimizer and output.suffix == ".safetensors":
        raise HeadraceError("safetensors cannot hold an optimizer's settings: export to a .pt file.")
    if commit and not is_chosen:
        commit, data = source.checkpoint(commit)
    else:
        data = source.file(commit.file) if commit else b""
    for caveat in source.doubts():
        print(caveat)
    weights: Part = "ema" if ema else "model"
    others: list[Part] = ["optimizer", "scheduler", "optimized"] if optimizer else []
    parts = parts_of(commit, lambda _: data, [weights, "outside", *others])
    assert commit is not None
    contents, outside = parts.pop(weights), parts.pop("outside")
    if optimizer:
        contents = {
            "model": contents,
            **{str(part): v for part, v in parts.items()},
            **({"outside": list(outside.values())} if outside else {}),
            "version": commit.file.number,
        }
    write_weights(contents, output)
    print(f"Wrote version {commit.file.number} to {output}.")
    if best and is_latest_unscored(source.pointer, run.config.training.best_by):
        print("The latest checkpoint has no score, and may be better: leave --best out to export it.")
    if outside and not optimizer:
        print(
            f'It lacks {len(outside)} parameter(s) from outside the model: --optimizer has them as "outside".'
        )


app.command()(recovery.checkpoints)
app.command()(recovery.retrain)
app.command()(forget)


@app.command()
def prune(
    run_dirs: Annotated[list[Path], Argument(help="The run, and each copy or backup of it that you keep.")],
    delete: Annotated[bool, Option("--delete", help="Delete them, and do not only list them.")] = False,
) -> None:
    """Find the saved samples under carry_over_dir that none of these directories needs any more."""
    from headrace.client.prune import spare_files

    try:
        files = {path: path.stat().st_size for path in spare_files([Run.open(each) for each in run_dirs])}
        for path in files:
            print(path)
            if delete:
                path.unlink(missing_ok=True)
    except OSError as error:
        raise HeadraceError(f"Cannot prune {error.filename} ({error.strerror}): mend that first.") from None
    amount = f"{len(files):,} file(s) of {sum(files.values()) / 1e6:,.1f} MB"
    print(
        f"Deleted {amount}." if delete else f"--delete would delete {amount}. Name every copy that you keep."
    )


@app.command()
def audit(
    run_dir: RunDir,
    sample: Annotated[str | None, Option(metavar="RANK:STEP:INDEX", help="Tell this sample's fate.")] = None,
    kind: Annotated[str | None, Option(help="The sample's kind; by default, each that has it.")] = None,
    close: tables.Close = None,
    at_hand: tables.AtHand = False,
) -> None:
    """Check the run's records against the five promises. Exits with 1 on a violation."""
    from headrace.cli import report
    from headrace.ledger.facts import collect_garbage_rarely
    from headrace.ledger.reading import read_past
    from headrace.ledger.source import Source

    collect_garbage_rarely()
    past = Source.with_records(Run.open(run_dir), at_hand, close).follow(read_past)
    ledger, console = headrace.Ledger.open(run_dir, close=close, at_hand=at_hand), _console()
    held = report.audit(ledger, console, past)
    if sample:
        report.tell_fate(ledger, sample, kind, console)
    if not held:
        raise typer.Exit(1)


@app.command(rich_help_panel=ROLES)
def keeper(
    run_dir: RunDir,
    index: Annotated[int, Option(min=0, help="Which of run.keepers this is.")] = 0,
    resume: Annotated[
        int | None,
        Option(min=0, metavar="N", help="Open the run again if it is at close N, as `status` shows."),
    ] = None,
    hold: Annotated[
        Path | None, Option(metavar="FILE", help="While it exists, finished ranks do not end the stream.")
    ] = None,
    replace_at: Annotated[
        str | None,
        Option(metavar="HOST:PORT", help="Replace that keeper, which is gone for good, and listen here."),
    ] = None,
) -> None:
    """Decide versions, and keep the ledger and checkpoints."""
    from headrace.core.stored.forget_notes import read_notes
    from headrace.keeper.service import run_keeper

    run = _open_to_serve(run_dir)
    if index >= (count := len(run.config.run.keepers)):
        raise HeadraceError(f"run.toml lists {count} keeper(s): give an --index from 0 to {count - 1}.")
    if os.environ.get(DEBUG_VARIABLE):
        run = _with_endless_patience(run)
    read_notes(run.directory)  # a damaged one is refused now, and not once the keeper leads
    _allow_descriptors()
    run_keeper(run, index, resume, hold, replace_at)


@app.command(rich_help_panel=ROLES)
def move(
    run_dir: RunDir,
    keepers: Annotated[str, Option(metavar="HOST:PORT,...", help="As many as the run has.")],
    at_hand: Annotated[
        bool, Option("--at-hand", help="The keepers have not run anywhere since the last move.")
    ] = False,
) -> None:
    """Give a stopped run's keepers other addresses. Gather their directories in RUN_DIR first."""
    from headrace.launch.move import check_not_left_behind, has_begun, move_keepers

    if not has_begun(run := _open_to_serve(run_dir)):
        raise HeadraceError(
            f"{run_dir} holds no keeper's records: copy the keeper-N directories into it or, "
            "if the run has not begun, edit run.toml."
        )
    addresses = [address.strip() for address in keepers.split(",")]
    if not at_hand:
        check_not_left_behind(run, addresses)
    move_keepers(run, addresses)
    print("Moved. Each keeper needs its directory as it is now, and every machine the new run.toml.")


@app.command(rich_help_panel=ROLES)
def go_on(
    run_dir: RunDir,
    without: Annotated[str, Option(metavar="INDEX,...", help="The keepers that are gone for good.")] = "",
    without_nodes: Annotated[
        str, Option(metavar="NAME,...", help="The training nodes that are, as `status` names them.")
    ] = "",
) -> None:
    """End a wait for keepers or training nodes that are gone.

    Without a keeper, commits may be lost if another has an old disk. Without a node, what only its trainers
    held is undone.
    """
    from headrace.client.gone_nodes import go_on_without_nodes
    from headrace.storage.etcd.roll_call import go_on_without

    if bool(without) == bool(without_nodes):
        raise HeadraceError("Name either keepers, with --without, or training nodes, with --without-nodes.")
    if without_nodes:
        go_on_without_nodes(Run.open(run_dir), [name.strip() for name in without_nodes.split(",")])
        return print("The run no longer waits for them. If another keeper takes over first, say so again.")
    indices = {int(word) if word.strip().isdecimal() else -1 for word in without.split(",")}
    go_on_without(Run.open(run_dir), indices)
    print("The keepers go on. Give the one that is gone an empty directory, if it is ever started again.")


@app.command(rich_help_panel=ROLES)
def feeder(run_dir: RunDir, node: Node = None, host: Host = None) -> None:
    """Send on what this simulation node's ranks put."""
    from headrace.feeder.service import run_feeder
    from headrace.transport.machine import dump_no_memory

    _allow_descriptors()
    dump_no_memory()
    run_feeder(Run.open(run_dir), node, host)


@app.command(rich_help_panel=ROLES)
def stager(run_dir: RunDir, node: Node = None, host: Host = None) -> None:
    """Hold samples, and sum gradients, for this node's trainers."""
    from headrace.stager.service import run_stager
    from headrace.transport.machine import dump_no_memory

    _allow_descriptors()
    dump_no_memory()
    run_stager(Run.open(run_dir), node, host)


@app.command(rich_help_panel=ROLES)
def bridge(
    stream: Annotated[str, Argument(help="The name that its writer opened; {rank} for one stream a bridge.")],
    file: Annotated[Path, Argument(help="A TOML file of the kinds to take.")],
    run_dir: Annotated[Path | None, Option("--run", help="The default is HEADRACE_RUN.")] = None,
    rank: Annotated[int | None, Option(min=0, max=2**31 - 1, help="The default is the launcher's.")] = None,
    ranks: Annotated[int | None, Option(min=1, help="How many bridges share the stream.")] = None,
    node: Node = None,
    writer: Annotated[
        str | None, Option(help="The simulation's command, which the first bridge starts and waits for.")
    ] = None,
) -> None:
    """Be a rank that reads an ADIOS2 SST stream, or an openPMD series over SST."""
    from headrace.bridge.service import run_bridge
    from headrace.transport.machine import dump_no_memory

    dump_no_memory()
    run_bridge(stream, file, run_dir, rank, ranks, node, writer)


@app.command(rich_help_panel=ROLES, context_settings={"allow_interspersed_args": False})
def guard(
    command: Annotated[list[str], Argument(help="torchrun, or a simulation that writes an SST stream.")],
    run_dir: Annotated[Path | None, Option("--run", help="The default is HEADRACE_RUN.")] = None,
) -> None:
    """Run a command, with the ports that PyTorch or SST opens in it closed to other users."""
    from headrace.transport.gate import become_guarded

    become_guarded(Run.open(run_dir), command)


def _open_to_serve(run_dir: Path) -> Run:
    """For a verb that writes checkpoints there."""
    run = Run.open(run_dir)
    make_private(run.directory)
    return run


def _with_endless_patience(run: Run) -> Run:
    from msgspec.structs import replace

    training = replace(run.config.training, wait_for_trainer_s=1e9)
    return dataclasses.replace(run, config=replace(run.config, training=training))


def _console() -> "Console":
    from rich.console import Console

    if isinstance(sys.stdout, io.TextIOWrapper):  # a terminal that is not UTF-8 loses only the charts
        sys.stdout.reconfigure(errors="replace")
    # Names and logs are the user's text, in which brackets are no markup.
    return Console(markup=False, highlight=False, emoji=False, soft_wrap=not sys.stdout.isatty())


def _allow_descriptors() -> None:
    """The usual soft limit is for programs that use `select`. A feeder needs two for each rank."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
