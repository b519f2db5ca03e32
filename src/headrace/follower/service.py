"""A follower's own process, which `headrace.follow` starts. It loads no PyTorch.

A thread would not do: a simulation may hold the interpreter's lock for a whole step, and the weights would
then neither arrive nor be passed on. While no stager has any to give, it reads the latest checkpoint instead.
"""

import os
import sys
from contextlib import suppress
from functools import partial
from typing import NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from headrace.client.exits import is_being_reopened
from headrace.client.outcome import outcome_of
from headrace.client.patience import RunPatience
from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.host import new_id
from headrace.core.layout import Member
from headrace.core.messages import Standing, WantDonor
from headrace.core.messages.testimony import Testimony
from headrace.core.messages.trainers import WeightsKind
from headrace.core.settings.run import JOINED_VARIABLE, Run, node_name
from headrace.core.stored.records import Phase
from headrace.core.transfer.weight_tree import SPARE_PLACES
from headrace.follower.mailbox import Delivery, Postbox
from headrace.follower.member import PLACES, TreeMember
from headrace.ledger.source import Source, has_successor
from headrace.transport.host import RealHost, own_address
from headrace.transport.keepers import Replies, ask
from headrace.transport.machine import dump_no_memory

MAX_LINKS = 2 * (PLACES + SPARE_PLACES) + 4  # the rest are newcomers, on their way further down
REPLY_S, LOOK_EVERY_S = 1.5, 0.5
CHECKPOINT_AFTER_S = 3.0  # with no stager. Sooner, a crowd would compete with the trainers that restore it.
WARN_AFTER_S = 10.0
NO_STAGER = "no stager that has a trainer, and memory for followers, can be reached"
NICENESS = 10  # a simulation or a trainer on the same cores goes first


class KeepersWord(NamedTuple):
    """What the keepers, or their disks, had to say."""

    donor: Member | None = None
    standing: Standing | None = None
    checkpoint: tuple[int, Bytes] | None = None  # with its version, if that is news
    is_over: bool = False
    is_other_run: bool = False  # the directory has one now, or its links are made otherwise
    trouble: str = ""
    own_host: str = ""  # as others reach this machine


class FollowerService:
    def __init__(self, run: Run, kind: WeightsKind, only_checkpoints: bool, postbox: Postbox) -> None:
        self._run, self._only_checkpoints, self._postbox = run, only_checkpoints, postbox
        self._delivery = Delivery()
        self._data: Bytes | None = None
        self.host = RealHost(run)
        self._member = TreeMember(self.host, kind, postbox.allocate, self._on_news, self._on_lost, postbox)
        self._began_at, self._patience = self.host.now(), RunPatience(run)
        self._has_successor = self._is_looking = False
        self._scorer = new_id(self.host.random) if only_checkpoints else 0
        self._look(0)

    def _on_news(self) -> None:
        member = self._member
        if (whole := member.whole) and whole.version > self._delivery.version:
            self._hold(whole.version, whole.data)
        self._post(
            standing=member.standing, has_ended=not self._lacks and self._was_told_of_end(), warning=""
        )
        if member.standing.has_closed:  # at once, since the keepers are about to exit
            self._look(0)

    def _was_told_of_end(self) -> bool:
        return self._member.standing.has_closed and not self._outlasts_close()

    def _outlasts_close(self) -> bool:
        """One that a launcher's trainer has started ends with its job, which waits for that trainer."""
        return (
            is_being_reopened(self._run) if JOINED_VARIABLE in os.environ else outcome_of(self._run).goes_on
        )

    @property
    def _lacks(self) -> bool:
        """Whether it was told of a commit or a restore that is later than its weights."""
        told = self._member.standing
        return self._delivery.version < max(told.committed, told.restore[0])

    @property
    def _unserved_s(self) -> float:
        return self.host.now() - max(self._began_at, self._member.placed_at)

    def _on_lost(self, stager: int) -> None:
        self.host.after(0 if self._unserved_s < LOOK_EVERY_S else LOOK_EVERY_S, partial(self._look, stager))

    def _look(self, failed: int) -> None:
        if not (self._is_looking or self._delivery.has_ended):
            self._is_looking = True
            self.host.in_thread(partial(self._find, failed), self._on_found)

    def _find(self, failed: int) -> KeepersWord:
        """On a thread."""
        with suppress(HeadraceError):  # each Slurm job moves the keepers, and the file may be half written
            run = Run.open(self._run.directory)
            if run.link_key != self._run.link_key:
                return KeepersWord(is_other_run=True)
            self._run = run
        standing, version = self._member.standing, self._delivery.version
        founding = standing.founding or self._delivery.standing.founding
        told = Testimony.of(f"A follower on {node_name()}", standing.committed, version, founding=founding)
        scoring = (*self._postbox.scoring(), *[version] * (version >= 0)) if self._scorer else ()
        replies = Replies(None, [])
        if not (self._has_successor and has_successor(self._run)):  # which what we read on disk would stop
            heard = ask(self._run, WantDonor("weights", failed, told, self._scorer, scoring), REPLY_S)
            self._has_successor = has_successor(self._run, heard)
            replies = replies if self._has_successor else heard
        is_due = self._only_checkpoints or self._unserved_s > CHECKPOINT_AFTER_S
        answer = replies.answer
        donor = answer.donor if answer and answer.pointer.phase is not Phase.CLOSED else None
        try:
            if donor and not (self._only_checkpoints or (failed and is_due)):
                return KeepersWord(donor, own_host=own_address(self._run, None))
            if replies.refusal and not replies.alive:
                return KeepersWord(trouble=replies.refusal)
            return self._read_records(Source(self._run, replies), is_due)
        except (HeadraceError, OSError) as error:
            return KeepersWord(trouble=str(error))

    def _read_records(self, source: Source, is_due: bool) -> KeepersWord:
        pointer = source.pointer
        if pointer is None or not (source.is_leaders or source.crashed):
            return KeepersWord(trouble="no keeper is in charge")
        if doubts := source.doubts():
            return KeepersWord(trouble=doubts[0])
        is_over = pointer.phase is Phase.CLOSED and not self._outlasts_close()
        trouble = NO_STAGER if source.is_leaders else "no keeper is up"
        if pointer.phase is Phase.CLOSED:
            trouble = "the run is paused until its next job starts"
        found = KeepersWord(
            is_over=is_over, trouble="" if self._only_checkpoints and source.is_leaders else trouble
        )
        if pointer.commit is None or pointer.decision is None:
            return found
        saved = pointer.commit.file.number
        version = pointer.decision.version if pointer.is_saved and not self._only_checkpoints else saved
        found = found._replace(standing=Standing(saved, (version, saved), founding=pointer.lineage))
        if version <= self._delivery.version or not (is_due or is_over):
            return found
        contents = source.file(pointer.commit.file)
        data = self._postbox.allocate(len(contents))
        data[:] = np.frombuffer(contents, np.uint8)
        return found._replace(checkpoint=(version, data))

    def _on_found(self, found: KeepersWord) -> None:
        member, self._is_looking = self._member, False
        if found.is_other_run:
            return self.host.stop()  # the program starts another process, if it may
        self._patience.look(found.trouble not in ("", NO_STAGER), LOOK_EVERY_S)
        if self._patience.is_over:
            if not self._outlasts_close():
                self._patience.exit()
            self._patience.look(is_in_vain=False)  # a launcher or a queued job is yet to go on with the run
        if found.donor:
            member.address = member.address or self.host.listen(
                f"{found.own_host}:0", member, limit=MAX_LINKS
            )
            return member.join(found.donor)
        if found.checkpoint and found.checkpoint[0] > self._delivery.version:
            self._hold(*found.checkpoint)
        is_over, warning = found.is_over, ""
        if not is_over and self._unserved_s > WARN_AFTER_S and found.trouble:
            is_over = self._was_told_of_end()
            what = (
                "The run has closed, and its last weights are out of reach" if is_over else "No new weights"
            )
            warning = f"{what}: {found.trouble.rstrip('.')}."
        self._post(standing=found.standing or self._delivery.standing, has_ended=is_over, warning=warning)
        self.host.after(LOOK_EVERY_S * self.host.random.uniform(0.5, 1.5), partial(self._look, 0))

    def _hold(self, version: int, data: Bytes) -> None:
        self._delivery, self._data = replace(self._delivery, version=version, nbytes=len(data)), data

    def _post(self, **changes: object) -> None:
        if self._delivery.has_ended:
            return
        self._delivery = replace(self._delivery, **changes)
        self._postbox.post(self._delivery, self._data)
        if self._delivery.has_ended:
            self.host.stop()


def main(directory: str, kind: str, only_checkpoints: str, own_fd: str, programs_fd: str) -> None:
    dump_no_memory()
    os.nice(NICENESS)
    postbox = Postbox(int(own_fd), int(programs_fd))
    service = FollowerService(Run.open(directory), cast(WeightsKind, kind), only_checkpoints == "1", postbox)
    service.host.watch(sys.stdin.fileno(), lambda: os._exit(0))  # the program has gone
    service.host.run()


if __name__ == "__main__":
    main(*sys.argv[1:])
