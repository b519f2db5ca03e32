"""Which members of an ensemble a launcher has still to run.

A member has finished only if a later launch has no reason to run it again, and that takes two witnesses.
The launcher notes in a file each member that exited with 0, since one may close its Producer and then fail.
The next launch asks the ledger what became of those members' samples, since a stop, a crash or a mistake in
the training program may have lost them after the member had gone.
"""

import contextlib
import logging

from headrace.client.close_detector import latest_pointer
from headrace.core.ensemble import MEMBER_VARIABLE, MEMBERS_VARIABLE, RANKS_FILE
from headrace.core.errors import HeadraceError
from headrace.core.run import Run
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import complete_members
from headrace.ledger.source import Source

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


class MemberQueue:
    def __init__(self, run: Run, members: int, is_same_training: bool = False) -> None:
        """Make it before the launch's first update. It reads the ledger, if an earlier launch left notes.

        `is_same_training`: the stagers have run since the notes were checked, and still have those samples.
        """
        self._path, self._members = run.directory / FINISHED_FILE, members
        pointer = latest_pointer(run)
        self._after_segment = pointer.segment.number if pointer and pointer.segment else 0
        noted = self._read_notes()
        self.has_succeeded = bool(noted)
        self.exited_well: set[int] = set()  # in this launch
        self.are_notes_true = True  # unless they cannot be checked, or corrected
        finished = set(noted) if is_same_training else self._confirm(run, noted)
        self.left = left = set(range(members)) - finished
        # Held-out samples are only in the stagers' memory, so a launch that trains needs those members again.
        # They go first, so that there is something to evaluate on from the start.
        held_out = {member for member in run.config.training.held_out_members if member < members}
        if is_same_training:
            held_out -= finished
        self.to_run = sorted(left | held_out, key=lambda m: (m not in held_out, m)) if left else []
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

    def _confirm(self, run: Run, noted: dict[int, int]) -> set[int]:
        """Those of the noted members that the ledger bears out. The notes of the others are taken back."""
        if not noted:
            return set()
        try:
            ledger = Source.with_records(run, at_hand=True).follow(_read_as_crashed)
            finished = complete_members(run.config, ledger.summary, ledger.judged(), noted)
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
