"""Keeps the record of one launch (client/exits.py) up to date, from what the launcher and the disk show."""

import contextlib
import os
from collections.abc import Collection

from msgspec.structs import replace

from headrace.client.client import status_of
from headrace.client.close_detector import last_close, latest_pointer
from headrace.client.exits import Exits, ExitsWriter, last_launch
from headrace.client.outcome import CUT_SHORT
from headrace.core.errors import HeadraceError
from headrace.core.messages import ATTEMPT_BITS
from headrace.core.settings.run import Run
from headrace.core.stored.records import FileRef, Phase
from headrace.launch.lifecycle import gist
from headrace.launch.starts import StartsWriter, ranks_left_out
from headrace.ledger.ledger import Ledger
from headrace.ledger.members import lives_since
from headrace.ledger.source import Source
from headrace.protocol.log.log_state import FinalAttendance
from headrace.ring.notes import all_notes


def phase_since(run: Run, earlier_close: FileRef | None) -> Phase | None:
    """The phase on disk, but None while that is the close that a launch is about to undo."""
    pointer = latest_pointer(run)
    if pointer is None or (pointer.phase is Phase.CLOSED and pointer.segment == earlier_close):
        return None
    return pointer.phase


class Launch:
    """One start of a run by a launcher. Make it before the keepers start, `finish` it, and `leave`."""

    def __init__(self, run: Run, job: str = "") -> None:
        self.run, pointer = run, latest_pointer(run)
        self.earlier_close = last_close(run)
        self._after_version = pointer.decision.version if pointer and pointer.decision else 0
        self._after_term = pointer.term if pointer else 0
        self._has_trained = False
        self._noted_before = self._noted()
        self._noted_by_the_end: set[tuple[int, int]] | None = None  # a start after a stop is no failure
        after_segment = pointer.segment.number if pointer and pointer.segment else 0
        exits = Exits(job=job, earlier_close=self.earlier_close, after_segment=after_segment)
        is_closing = pointer is not None and pointer.phase in (Phase.DRAINING, Phase.CLOSING)
        if is_closing and (earlier := last_launch(run)) and not earlier.close:
            # This one only sees another's close through, so it answers for that one's simulation.
            exits = Exits(
                job=job,
                simulation=earlier.simulation,
                resumed_at=earlier.resumed_at,
                after_segment=earlier.after_segment,
                members=earlier.members,
            )
        self.inherited_failure = exits.simulation or ""
        self.starts = StartsWriter(run)
        self.record = ExitsWriter(
            run, replace(exits, cluster=job and os.environ.get("SLURM_CLUSTER_NAME", ""))
        )
        if pointer and pointer.phase is Phase.RUNNING:  # a crash leaves no mark in the ledger to count from
            offered = 0
            with contextlib.suppress(HeadraceError, OSError):
                offered = status_of(run)["samples"]["offered"]
            self.record.note(resumed_at=(self._after_version, offered))

    @property
    def phase(self) -> Phase | None:
        return phase_since(self.run, self.earlier_close)

    def has_had_leader(self) -> bool:
        """Until then, the disks show what a crash left there, which may be a phase behind etcd."""
        pointer = latest_pointer(self.run)
        return pointer is not None and pointer.term > self._after_term

    def has_trained(self) -> bool:
        """Whether this launch has made an update. Ask often, since a restore hides those before it."""
        if not self._has_trained and (pointer := latest_pointer(self.run)) and pointer.decision:
            updated = pointer.decision.version if pointer.decision.restores is None else 0
            if updated and pointer.decision.attempt >> ATTEMPT_BITS <= self._after_term:
                self._after_version = updated  # after a crash, the disks were some versions behind etcd
            committed = pointer.commit.file.number if pointer.commit else 0
            is_later = max(updated, committed) > self._after_version
            self._has_trained = is_later and not pointer.decision.is_first_weights
        return self._has_trained

    def note(self, simulation: str | None, training: str, members: Collection[int]) -> None:
        """The failures so far, and the members that exited with 0.

        `simulation` is None if this launch has started none.
        """
        phase, news = self.phase, dict[str, object]()
        if phase not in (None, Phase.RUNNING) and self._noted_by_the_end is None:
            self._noted_by_the_end = self._noted()
        if simulation is not None:
            news["simulation"] = simulation
            if phase is not Phase.RUNNING:  # or each member's end would rewrite the list
                news["members"] = tuple(sorted(members))
        close = last_close(self.run) if phase is Phase.CLOSED else None
        self.record.note(close=close, training=training, **news)

    def finish(self, gave_up: str = "", paused: bool = False) -> None:
        """Every exit has been noted."""
        if (exits := self.record.exits).final or self._withdraws():
            return
        if exits.close and exits.simulation == "" and not paused:
            self.record.note(simulation=self._failure_in_ledger(exits))
            gave_up = gave_up or self._unheard_rank(exits)
        if exits.close and exits.is_simulating and not (paused or exits.simulation or exits.training):
            gave_up = gave_up or CUT_SHORT
        if exits.close and not exits.job:  # a local launch has gone on from any pause, and closes for good
            self.record.hand_on(goes_on=False)
        self.record.note(gave_up=gist(gave_up), paused=paused, final=True)

    def leave(self) -> None:
        """The launcher is exiting, whether or not it has finished."""
        if not self.record.exits.final:
            self._withdraws()

    def refuse(self) -> None:
        """It will start nothing, so the record of any launch before it holds."""
        if self.record.before:
            self.record.withdraw()

    def _withdraws(self) -> bool:
        """A launch that never opened the run leaves the verdict on the one before as it was."""
        if unopened := self.earlier_close is not None and self.phase is None:
            self.record.withdraw()
        return unopened

    def _noted(self) -> set[tuple[int, int]]:
        """The starts of ranks that found no feeder."""
        return {(n.rank, n.incarnation) for n in all_notes(self.run.directory) if n.rank is not None}

    def _unheard_rank(self, exits: Exits) -> str:
        """A resumed run that is offered nothing has not failed, unless no feeder took a rank's ring."""
        if not exits.after_segment or self.has_trained():
            return ""
        noted = (self._noted_by_the_end or set()) - self._noted_before
        with contextlib.suppress(HeadraceError):
            summary = Source.with_records(self.run, at_hand=True).follow(Ledger.of).summary
            if unheard := [rank for rank, _ in noted - summary.incarnations.keys()]:
                return f"rank {min(unheard)} never reached a feeder, and nothing was trained on"
            unread = {rank for rank, segment in summary.unread_at.items() if segment > exits.after_segment}
            if refused := unread - lives_since(summary, lambda rank: exits.after_segment).keys():
                return f"rank {min(refused)}'s ring has been refused, and nothing was trained on"
        return ""

    def _failure_in_ledger(self, exits: Exits) -> str:
        """A rank can abort its Producer and yet exit with 0, as under the ADIOS2 plugin.

        A member has also failed if a rank left its Producer open. The ledger is read only if one of
        the two has happened.
        """
        pointer = latest_pointer(self.run)
        if not (pointer and pointer.attendance and FinalAttendance.unpack(pointer.attendance).any_failed):
            return ""
        try:
            ledger = Source.with_records(self.run, at_hand=True).follow(Ledger.of)
        except HeadraceError as error:
            return f"a rank ended without closing its Producer, and the ledger cannot say how ({error})"
        settings, left_out = self.run.config.simulation, ranks_left_out(self.run)
        for rank, life in sorted(lives_since(ledger.summary, lambda rank: exits.after_segment).items()):
            if rank in left_out:
                continue
            member = settings.member_of(rank) if settings.ranks_per_member else None
            # A bridge's status says nothing of its writer. The plugin's program has just exited with 0.
            if life.ending == "unknown" and any(row.rank == rank for row in ledger.history.relayed):
                return f"nobody knows how the writer of rank {rank}'s stream ended: give the bridge --writer"
            if life.ending == "aborted" or (life.closed == "died" and member in exits.members):
                who = f"rank {rank}" if member is None else f"rank {rank}, of member {member},"
                return f"{who} {'aborted' if life.ending == 'aborted' else 'did not close'} its Producer"
        return ""
