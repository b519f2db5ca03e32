"""`headrace bridge` as a process: checks the version of ADIOS2, works out its rank, and runs the bridge."""

import os
import signal
import sys
from pathlib import Path

from headrace.bridge.settings import BridgeSettings, RowShare
from headrace.bridge.verbose_log import VerboseLog
from headrace.core.errors import HeadraceError
from headrace.core.run import Run
from headrace.producer.producer import Producer
from headrace.transport.logs import start_logging

RANKS_VARIABLES = ("HEADRACE_RANKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS")
RANK_MARK = "{rank}"
OLDEST_ADIOS, NEXT_MAJOR = (2, 12), (3,)


def run_bridge(
    stream: str, file: Path, run: Path | None, rank: int | None, ranks: int | None, node: str | None
) -> None:
    """Run a bridge until the writer has closed the stream."""
    settings = BridgeSettings.load(file)
    _check_adios()
    from headrace.bridge.bridge import Bridge
    from headrace.bridge.remembered import RememberedAttributes
    from headrace.bridge.stream import SstStream

    # ADIOS2 waits with the interpreter held, so Python would never see Ctrl-C.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    with VerboseLog() as verbose_log, Producer(run, rank=rank, node=node) as out:
        start_logging("bridge", str(out.rank))
        share = (
            RowShare(0, 1) if RANK_MARK in stream else RowShare(out.rank, ranks or _ranks_from_environment())
        )
        if share.rank >= share.ranks:
            raise HeadraceError(
                f"Say with --ranks how many bridges share the stream: this is rank {share.rank}."
            )
        # Through all of an ensemble's members, or each would read the streams of the first.
        number = out._rank.rank
        note = Run.open(run).directory / "logs" / f"bridge-{number}.attributes"
        with SstStream(stream.replace(RANK_MARK, str(number)), settings, verbose_log) as opened:
            Bridge(out, settings, share, RememberedAttributes(note, opened.id)).relay(opened)


def _ranks_from_environment() -> int:
    text = next((os.environ[name] for name in RANKS_VARIABLES if os.environ.get(name)), "1")
    return int(text) if text.isdecimal() else 1


def _check_adios() -> None:
    fix = "run `pip install -U 'headrace[bridge]'`"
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
