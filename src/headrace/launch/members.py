"""Which members of an ensemble a launcher has still to run.

A member has finished only if a later launch has no reason to run it again, and that takes two witnesses.
The launcher notes in a file each member that exited with 0, since one may close its Producer and then fail.
The next launch asks the ledger what became of those members' samples, since a stop, a crash or a mistake in
the training program may have lost them after the member had gone.
"""

import contextlib
import logging

from headrace.client.close_detector import latest_pointer
from headrace.core.errors import HeadraceError
from headrace.core.settings.ensemble import MEMBER_VARIABLE, MEMBERS_VARIABLE, RANKS_FILE
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import complete_members, forgotten_puts
from headrace.ledger.reading import read_log_state, read_past, read_saves
from headrace.ledger.source import Source
from headrace.storage.sample_files import Folder

log = logging.getLogger(__name__)

FINISHED_FILE = "finished-members"  # a line for each: its number, and the last segment before its launch


def check_ensemble(run: Run, members: int, ranks_per_member: int) -> None:
    """Raises HeadraceError unless run.toml allows for such an ensemble. It notes the size for feeders."""
    settings, ranks = run.config.simulation, members * ranks_per_member
    if settings.ranks_per_member != ranks_per_member or 0 < settings.ranks < ranks:
        raise HeadraceError(
            f"Set simulation.ranks_per_member to {ranks_per_member} and simulation.ranks to {ranks} "
            f"in {run.directory}/run.toml, or start other members."
        )
    if not settings.ranks:
        try:
            (run.directory / RANKS_FILE).write_text(f"{ranks}\n")
        except OSError as error:
            raise HeadraceError(
                f"Cannot write in {run.directory} ({error.strerror}): put that right."
            ) from None


def check_ranks(run: Run, ranks: int) -> None:
    """Likewise for one simulation."""
    if 0 < run.config.simulation.ranks < ranks:
        raise HeadraceError(
            f"Set simulation.ranks to {ranks} in {run.directory}/run.toml, or start fewer ranks."
        )


def _read_as_crashed(source: Source) -> Ledger:
    """A launch goes on from the latest checkpoint, also if the old keepers' addresses are only silent."""
    source.crashed = True
    return Ledger.of(source)


def _has_held_out_samples(run: Run) -> bool:
    """Whether those of earlier launches have been carried over."""
    with contextlib.suppress(HeadraceError, OSError):
        source = Source.with_records(run, at_hand=True)
        has_closed = source.pointer is not None and source.pointer.phase is Phase.CLOSED
        if run.config.staging.carry_over_mb and (has_closed or source.is_leaders):
            saves, past, folder = read_saves(source), read_past(source), Folder(run)
            are_there = bool(saves) and all(len(folder.find(save)) >= save.files for save in saves)
            return are_there and not (past["carry_over_errors"] or "evaluated" in past["forgotten"])
    return False


def in_order(left: set[int], again: set[int], held_out: set[int]) -> list[int]:
    """Held-out members go first, so that there is something to evaluate on from the start.

    But one that is `left` goes before those that are run `again`, which might otherwise fill every job.
    """
    first = sorted(left, key=lambda member: (member not in held_out, member))[:1]
    return first and first + sorted((left | again) - {*first}, key=lambda m: (m not in held_out, m))


class MemberQueue:
    def __init__(self, run: Run, members: int, is_same_training: bool = False) -> None:
        """Make it before the launch's first update. It reads the ledger, if an earlier launch left notes.

        `is_same_training`: the stagers have run since the notes were checked, and have what reached them.
        """
        self._path, self._members = run.directory / FINISHED_FILE, members
        pointer = latest_pointer(run)
        self._after_segment = pointer.segment.number if pointer and pointer.segment else 0
        noted = self._read_notes()
        self.has_succeeded = bool(noted)
        self.exited_well: set[int] = set()  # in this launch
        self.are_notes_true = True  # unless they cannot be checked, or corrected
        finished = self._confirm(run, noted, is_same_training)
        self.left = left = set(range(members)) - finished
        held_out = {member for member in run.config.training.held_out_members if member < members}
        again = held_out & finished
        if again and (is_same_training or _has_held_out_samples(run)):
            again = set()
        self.to_run = in_order(left, again, held_out)
        if skipped := members - len(self.to_run):
            log.warning("%d member(s) finished earlier. To run them again, delete %s.", skipped, self._path)

    def environment(self, member: int) -> dict[str, str]:
        return {MEMBER_VARIABLE: str(member), MEMBERS_VARIABLE: str(self._members)}

    def note_finished(self, member: int) -> None:
        self.has_succeeded = True
        self.exited_well.add(member)
        with contextlib.suppress(OSError), self._path.open("a") as file:  # at worst it runs again
            file.write(f"{member} {self._after_segment}\n")

    def _read_notes(self) -> dict[int, int]:
        lines = self._path.read_text(errors="replace").split("\n")[:-1] if self._path.exists() else []
        notes = [line.partition(" ")[::2] for line in lines]
        return {int(m): int(at or 0) for m, at in notes if m.isdecimal() and (at or "0").isdecimal()}

    def _confirm(self, run: Run, noted: dict[int, int], is_live: bool) -> set[int]:
        """Those of the noted members that the ledger bears out. The notes of the others are taken back."""
        if not noted:
            return set()
        try:
            source = Source.with_records(run, at_hand=True)
            ledger, log_state = (
                source.follow(Ledger.of if is_live else _read_as_crashed),
                source.follow(read_log_state),
            )
            forgotten = forgotten_puts(log_state.forgetting.orders, ledger.summary, log_state.rewinds.reach)
            finished = complete_members(
                run.config, ledger.summary, ledger.judged(), noted, is_live, forgotten
            )
        except HeadraceError as error:
            log.warning("Every member is run again, as the ledger cannot say which have finished. %s", error)
            self.are_notes_true = False
            return set()
        if again := len(noted) - len(finished):
            log.warning("%d member(s) ran earlier, but were not wholly trained on, and are run again.", again)
            try:
                draft = self._path.with_name(f"{FINISHED_FILE}.new")
                draft.write_text("".join(f"{member} {noted[member]}\n" for member in sorted(finished)))
                draft.replace(self._path)
            except OSError:
                self.are_notes_true = False
        return finished
