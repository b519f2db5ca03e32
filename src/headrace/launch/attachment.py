"""A launcher's side of a run that has no simulation of its own, and is attached to another run's.

It tells that run's feeders where this one is (core/settings/attachments.py), and ends the stream when that
one does. The two launchers share nothing but the first run's directory.
"""

import logging
import os
import threading
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec

from headrace.client.client import REPLY_S, stop
from headrace.client.exits import ask_launchers_to_stop, is_being_reopened
from headrace.client.outcome import RunOutcome, RunState, outcome_of
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings import attachments
from headrace.core.settings.attachments import ATTACHED_DIRECTORY, ENDED_FILE, FIRST_LINK
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.launch.calls_of_first import CallsOfFirst
from headrace.launch.lifecycle_events import SimulationExit
from headrace.launch.rundir import Settings
from headrace.launch.starts import simulation_apart
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import ASK_S
from headrace.ring.endings import unfiled_endings
from headrace.ring.layout import MOST_ATTACHED
from headrace.transport.keepers import ask

OWN_SETTINGS = ("id", "keepers", "carry_over_dir")
READING_S = ASK_S + 3.0  # for the first run's ledger, which is read from the disk if its keepers are silent

log = logging.getLogger(__name__)


def open_first(directory: str | os.PathLike[str], is_requeued: bool = False) -> Run:
    """The run to attach to, if one can be. A requeued job has its own run to close in any case."""
    if os.environ.get("HEADRACE_SECRET"):
        raise HeadraceError("Unset HEADRACE_SECRET: each run on a stream has its own, in its file `secret`.")
    first = Run.open(Path(directory).resolve())
    owner = attachments.first_of(first.directory)
    links = attachments.links_with_id(owner, first) if owner else []
    if any(attachments.leads_to(link, first.directory) for link in links):
        raise HeadraceError(f"{first.directory} has no simulation of its own: attach to {owner}.")
    if not is_requeued and outcome_of(first, apart=simulation_apart(first)).has_stream_ended:
        raise HeadraceError(f"The stream of {first.directory} has ended: launch that run again, then attach.")
    return first


def settings_like(first: Run, settings: Settings) -> Settings:
    """For a new run: the first one's, with these in their place."""
    defaults, like = msgspec.to_builtins(Config()), dict[str, dict[str, Any]]()
    for section, values in msgspec.to_builtins(first.config).items():
        changed = {key: value for key, value in values.items() if value != defaults[section][key]}
        like[section] = {key: value for key, value in changed.items() if key not in OWN_SETTINGS}
    return like | {section: {**like.get(section, {}), **values} for section, values in settings.items()}


class Attachment:
    def __init__(self, run: Run, first: Run) -> None:
        """The caller has claimed the run's directory. It must `close` this."""
        attachments.check_alike(first, run)
        self._run, self._first, self._offered = run, first, ""
        self._links = first.directory / ATTACHED_DIRECTORY
        self._ended: RunOutcome | None = None
        self._reader: threading.Thread | None = None
        self._endings: attachments.Endings = {}  # which that fills
        self._calls = CallsOfFirst(run, first)
        try:
            forget_attachment(run)
            self._links.mkdir(0o700, exist_ok=True)
            _forget_deleted_runs(self._links)
            if rivals := attachments.links_with_id(first.directory, run):
                raise HeadraceError(
                    f"A copy of this run is attached to {first.directory}, which cannot feed both: "
                    f"`headrace detach {rivals[0].readlink()}` first."
                )
            # Before the count, since several launchers may be here at once.
            _link(self._links / f"{run.config.run.id}.starting", run.directory)
            if len(_ids_fed_by(first.directory)) > MOST_ATTACHED:
                self.close()
                raise HeadraceError(
                    f"{first.directory} has {MOST_ATTACHED} runs attached already: `headrace detach` one."
                )
            _link(run.directory / FIRST_LINK, first.directory)
            _link(self._links / str(run.config.run.id), run.directory)
        except OSError as error:
            raise HeadraceError(
                f"Cannot write in {self._links} ({error.strerror}): put that right."
            ) from None
        self._calls.take_over(READING_S)

    def ask_for_samples(self, run: Run) -> None:
        """Call it while the run is open. It acts again whenever the keepers have moved."""
        if (prefix := attachments.name_prefix(run)) != self._offered:
            with suppress(OSError):  # the file system may be away for a while
                if not (run.directory / ENDED_FILE).exists():  # later, it may have had some of them
                    if (endings := self._read_endings()) is None:
                        return
                    attachments.note_ended_before(run.directory, endings)
                attachments.withdraw(self._first.directory, run)
                _link(self._links / (prefix + os.urandom(4).hex()), run.directory)
                self._offered = prefix
        else:
            self._calls.follow(run)

    def _read_endings(self) -> attachments.Endings | None:
        """None until they are read. The launcher must go on meanwhile."""
        if self._reader is None:
            self._reader = threading.Thread(
                target=lambda: self._endings.update(_endings_of(self._first)),
                name="headrace-endings",
                daemon=True,
            )
            self._reader.start()
            self._reader.join(READING_S)
            if self._reader.is_alive():
                log.warning(
                    "Waiting for the ledger of %s, to learn which ranks have ended.", self._first.directory
                )
        return None if self._reader.is_alive() else self._endings

    @property
    def has_asked(self) -> bool:
        return bool(self._offered)

    def outcome(self) -> RunOutcome:
        """The first run's. Once its stream has ended, a later launch of it is nothing to this one."""
        now, ended = self._look(), self._ended
        if now.has_stream_ended and (ended is None or ended.simulation is RunState.RUNNING):
            self._ended = now
        elif ended and ended.simulation is RunState.RUNNING:
            self._ended = replace(ended, simulation=RunState.UNKNOWN)
        return self._ended or now

    def ending(self, is_fed: bool = False) -> SimulationExit | None:
        """None while the simulation runs, has yet to, or only pauses between two jobs.

        `is_fed`: this run hears of ranks. In a job of their own, they outlive the first run's launcher.
        """
        if (outcome := self.outcome()).has_stream_ended or (outcome.why and not is_fed):
            return SimulationExit(None, outcome.why, is_for_good=outcome.has_stream_ended)
        return None

    def _look(self) -> RunOutcome:
        with suppress(HeadraceError):  # it may be in the middle of an edit
            first = Run.open(self._first.directory)
            if first.config.run.id != self._first.config.run.id:
                why = f"{first.directory} was deleted, and holds another run now"
                return RunOutcome(RunState.FAILED, RunState.FAILED, True, why)
            self._first = first
        return outcome_of(self._first, apart=simulation_apart(self._first))

    def close(self) -> None:
        with suppress(OSError):
            attachments.withdraw(self._first.directory, self._run)


def detach(run: Run) -> int | None:
    """Returns the number of its close, if it was running. It is detached even if it cannot be stopped."""
    if not (first := attachments.first_of(run.directory)):
        raise HeadraceError(
            f"{run.directory} is attached to no run: `headrace stop` ends a run's own stream."
        )
    try:
        ask_launchers_to_stop(run)  # or a job that waits in Slurm's queue would attach it again
        return stop(run.directory) if is_being_reopened(run) or ask(run, Ask(), REPLY_S).alive else None
    finally:
        attachments.withdraw(first, run)


def forget_attachment(run: Run) -> None:
    """For a new source of samples. A launcher that was killed has left the old one feeding the run."""
    if earlier := attachments.first_of(run.directory):
        attachments.withdraw(earlier, run)
        (run.directory / FIRST_LINK).unlink()


def _endings_of(first: Run) -> attachments.Endings:
    endings: attachments.Endings = {}
    with suppress(HeadraceError, OSError):
        endings |= {(each.rank, each.incarnation): each.how for each in unfiled_endings(first.directory)}
        endings |= Ledger.open(first.directory, at_hand=True).endings()
    return endings


def _forget_deleted_runs(links: Path) -> None:
    """`detach` cannot free their places."""
    for link in links.iterdir():
        with suppress(HeadraceError, OSError):
            run_id, directory = link.name.partition(".")[0], link.readlink()
            if (
                not (directory / "run.toml").exists()
                or str(Run.beside(directory).config.run.id) != run_id
                or attachments.is_anothers(directory / FIRST_LINK, links.parent)
            ):
                link.unlink()


def _ids_fed_by(first: Path) -> set[int]:
    with suppress(OSError, ValueError):
        return {int(name.partition(".")[0]) for name in attachments.wanting_samples(first)}
    return set()


def _link(path: Path, target: Path) -> None:
    path.unlink(missing_ok=True)
    path.symlink_to(target.resolve())
