"""`headrace bridge` as a process: checks the version of ADIOS2, works out its rank, and runs the bridge."""

import glob
import logging
import os
import re
import signal
import sys
from pathlib import Path

from headrace.bridge import user_signals
from headrace.bridge.settings import BridgeSettings, RowShare
from headrace.bridge.verbose_log import VerboseLog
from headrace.bridge.writer import FailureNote, StreamWriter
from headrace.bridge.writer_news import AlreadyOverError, WriterNews, ending_in_ledger
from headrace.core.errors import HeadraceError
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.run import Run
from headrace.producer.producer import Producer
from headrace.transport.gate import guard_sst
from headrace.transport.logs import start_logging

log = logging.getLogger(__name__)

RANKS_VARIABLES = ("HEADRACE_RANKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS")
RANK_MARK = "{rank}"
SAVED_SUFFIXES = (".h5", ".hdf5", ".hdf", ".nc", ".bp", ".bp4", ".bp5", ".npy", ".npz", ".json")
OLDEST_ADIOS, NEXT_MAJOR = (2, 12), (3,)


def run_bridge(
    stream: str,
    file: Path,
    run: Path | None,
    rank: int | None,
    ranks: int | None,
    node: str | None,
    command: str | None,
) -> None:
    """Run a bridge until the writer has closed the stream. `command` starts that writer."""
    if command is None:  # a writer that it starts is about to open a stream, whatever lies there
        _refuse_saved_file(stream, file)
    else:
        user_signals.outlive()
    settings = BridgeSettings.load(file)
    _check_adios()
    from headrace.bridge.bridge import Bridge
    from headrace.bridge.progress import Progress
    from headrace.bridge.remembered import RememberedAttributes
    from headrace.bridge.stream import BrokenStreamError, SstStream

    # ADIOS2 waits with the interpreter held, so Python would never see Ctrl-C.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with Producer(run, rank=rank, node=node) as out:
        start_logging("bridge", str(out.rank))
        opened_run = Run.open(run)
        guard_sst(opened_run, settings.wait_s)
        per_member = opened_run.config.simulation.ranks_per_member
        share = RowShare(0, 1) if RANK_MARK in stream else _share(out.rank, ranks, per_member)
        if share.rank >= share.ranks:
            raise HeadraceError(
                f"Say with --ranks how many bridges share the stream: this is rank {share.rank}."
            )
        # Through all of an ensemble's members, or each would read the streams of the first.
        number = out._rank.rank
        notes = opened_run.directory / "logs" / f"bridge-{number}"
        writer, has_own_count = None, False  # whether it has seen all of the streams before the next
        joined: SstStream | None = None  # the latest, unless the writer is to be ended at a failure
        # The first bridge answers for a writer that all share, and the others end as it tells them.
        place = 0 if RANK_MARK in (command or "") else out.rank if RANK_MARK in stream else share.rank
        failure = (
            FailureNote(notes.with_name(f"bridge-{number - place}.failed")) if command is not None else None
        )
        name, run_id = stream.replace(RANK_MARK, str(number)), opened_run.config.run.id
        # Bridges that share a stream all see its directory, though each may have a run directory of its own.
        shared = [Path(f"{name.removesuffix('.sst')}.sst.{run_id}-{number - place}.writer")] * (
            share.ranks > 1
        )
        news = WriterNews(
            [*shared, notes.with_name(f"bridge-{number - place}.writer")],
            settings.wait_s,
            lambda: ending_in_ledger(opened_run, number - place),
            shares_stream=share.ranks > 1,
        )
        bridge = Bridge(out, settings, share, holds_steps_out=opened_run.config.training.held_out_share > 0)

        def relay_one_stream() -> SstStream:
            nonlocal joined, has_own_count
            watched = writer or (None if command is None else news)
            with (
                VerboseLog() as verbose_log,
                SstStream(name, settings, verbose_log, watched, failure) as opened,
            ):
                if place and command is not None and not has_own_count and not settings.step_variable:
                    before = news.steps_before(opened.id) if share.rank else None
                    bridge.earlier_steps, bridge.knows_earlier_steps = before or 0, before is not None
                joined, has_own_count = opened, True
                news.joined(opened.id)
                if writer:
                    news.tell()
                remembered = RememberedAttributes(
                    notes.with_suffix(".attributes"),
                    opened.id,
                    fixed_units=settings.fixed_units,
                    keeps_first_step=verbose_log.keeps_first_step,
                )
                beside = Path(f"{opened.contact}.{run_id}-{number}.progress")
                progress = Progress([beside, notes.with_suffix(".progress")], opened.id)
                try:
                    bridge.relay(opened, remembered, progress)
                except BrokenStreamError:  # which `is_opened_again` raises too, unless a new stream comes
                    bridge.break_off(progress)
                    has_own_count = False
                news.closed(bridge.earlier_steps, opened.length)
                if writer:
                    news.tell()
            return opened

        try:
            if failure and command is not None and not place:
                failure.remove()
                writer = StreamWriter(command.replace(RANK_MARK, str(number)), news, opened_run)
            while relay_one_stream().is_opened_again():
                if per_member and not settings.same_member:
                    joined = None  # so the writer would wait for this bridge for ever
                    raise HeadraceError(
                        f"The writer has opened {name} again, perhaps for another member: start a bridge for "
                        "each member, or set `same_member = true` in the bridge's file."
                    )
            if writer:
                news.tell(has_finished=True)
        except AlreadyOverError as over:
            if share.ranks == 1:  # it had a stream of its own, and nobody knows how long that was
                raise
            for stream_id, length in over.lengths.items():
                out.relayed(stream_id, length, None)
            log.warning("%s", over)
        except Exception as error:
            if writer:
                log.error("%s", error)
                out._end("aborted")
                writer.abandon(joined.is_writer_stuck if joined else lambda: True)
            if failure and not place:
                failure.write(error)
                news.tell(failure=str(error) or repr(error))
            raise
        if command is None:
            log.warning("Nobody knows whether the writer ended well: have the bridge start it, by --writer.")
            out._end("unknown")


def _refuse_saved_file(stream: str, file: Path) -> None:
    """A stream's name may end in .bp too, so only the disk tells. Its contact file ends in .sst."""
    pattern = re.sub(r"%(0\d+)?T|\{rank\}", "*", glob.escape(stream))
    saved = [name for name in glob.glob(pattern) if Path(name).is_file() or Path(name, "md.idx").exists()]
    if any(Path(name).suffix.lower() in SAVED_SUFFIXES for name in saved) and not glob.glob(f"{pattern}.sst"):
        raise HeadraceError(
            f"{stream} is a saved file, and a bridge reads only a live SST stream: use `headrace replay "
            f"{stream} --declare {file}`. If a stream is to have that name, move the file away."
        )


def _share(rank: int, given: int | None, per_member: int) -> RowShare:
    """The rows that no bridge reads are in no count, so this must not guess who shares the stream."""
    ranks = given or _ranks_from_environment()
    if not per_member:
        return RowShare(rank, ranks)
    if os.environ.get(MEMBER_VARIABLE):  # the environment may still count the whole job
        return RowShare(rank, min(ranks, per_member))
    if given:
        return RowShare(rank % given, given)
    if ranks > per_member:
        raise HeadraceError(
            "Say with --ranks how many bridges share the stream: "
            f"{per_member} if each member has its own, or {ranks} if the whole job has one."
        )
    return RowShare(rank, ranks)


def _ranks_from_environment() -> int:
    text = next((os.environ[name] for name in RANKS_VARIABLES if os.environ.get(name)), "1")
    return int(text) if text.isdecimal() else 1


def _check_adios() -> None:
    fix = "run `pip install 'headrace[bridge]'`"
    # ADIOS2 would load these if they are installed, which takes seconds and is of no use to a bridge.
    sys.modules.update(dict.fromkeys({"torch", "cupy"} - sys.modules.keys()))  # type: ignore[arg-type]
    try:
        import adios2
    except ImportError as error:
        raise HeadraceError(f"The bridge needs ADIOS2's Python package ({error}): {fix}.") from None
    version = getattr(adios2, "__version__", "")
    numbers = tuple(int(part) for part in version.split(".")[:2] if part.isdecimal())
    if not OLDEST_ADIOS <= numbers < NEXT_MAJOR:
        raise HeadraceError(
            f"The bridge needs adios2 2.{OLDEST_ADIOS[1]} or a later 2.x, not {version!r}: {fix}."
        )
