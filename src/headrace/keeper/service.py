"""The keeper's process, with its etcd member beside it."""

import contextlib
import ctypes
import gc
import logging
import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from headrace.client.close_detector import last_close, latest_pointer
from headrace.client.exits import ask_to_be_spared, note_keeper_without_launcher
from headrace.client.patience import LOOK_EVERY_S, RunPatience
from headrace.core import durable
from headrace.core.errors import INCOMPLETE, HeadraceError
from headrace.core.host import Host
from headrace.core.settings.config import check_keeper_hosts
from headrace.core.settings.run import (
    PinnedRun,
    Run,
    check_has_locks,
    check_settled,
    is_held,
    locked,
    node_name,
    settle,
)
from headrace.core.stored.records import CommitPointer, FileRef
from headrace.keeper.compactor import CompactorProcess
from headrace.keeper.flow.admission import FANOUT
from headrace.keeper.keeper import FIRST_READER_S, Keeper
from headrace.keeper.replacing import Registrar, take_place
from headrace.ledger.source import Source, noted_orders
from headrace.protocol.log.election import HighWater
from headrace.ring.endings import note_opening
from headrace.storage.closed_runs import closed_here, note_close
from headrace.storage.copies import note_home
from headrace.storage.disk import MOST_TOGETHER, POINTER_FILE, FileDisk, replace_durably
from headrace.storage.etcd.client import EtcdClient
from headrace.storage.etcd.move import check_not_moved
from headrace.storage.etcd.process import EtcdSupervisor
from headrace.storage.identity import (
    check_identity,
    check_not_replaced,
    has_voted,
    high_water,
    is_outdated,
    note_high_water,
    record_identity,
    unused_mark,
)
from headrace.storage.sample_files import Folder
from headrace.storage.volumes import place_of
from headrace.transport.host import RealHost
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.keepers import Replies
from headrace.transport.logs import start_logging

# The relay tree's first level, the other keepers, and callers that come and go. The rest wait their turn.
MAX_LINKS = FANOUT + 24
REPLACED = "{} was replaced under this keeper: start it again to use the new one."
MISSED_THE_CLOSE = (
    "The run closed while this keeper was out of touch, so the copy in {} is not whole: start all the "
    "keepers together."
)
OWN_DRAW = (
    "This run keeps the held-out steps of the release that began it. On each machine that sees no keeper's "
    'directory, run.toml needs held_out_draw = "%s" under [training].'
)

log = logging.getLogger(__name__)


def _check_held(run: Run, index: int, directory: Path, held: os.stat_result) -> None:
    with suppress(FileNotFoundError):
        if os.path.samestat((directory / run.keeper_lock(index).name).stat(), held):
            return
    raise HeadraceError(REPLACED.format(run.keeper_directory(index)))


def run_keeper(
    run: Run, index: int, resume: int | None, hold: Path | None = None, replace_at: str | None = None
) -> None:
    """While the file `hold` exists, the stream does not end just because every rank has finished.

    With `replace_at`, it takes the place of a keeper that is gone, and listens at that address.
    """
    keepers = run.config.run.keepers
    if not 0 <= index < len(keepers):
        raise HeadraceError(f"Give an --index from 0 to {len(keepers) - 1}, one for each keeper in run.toml.")
    check_keeper_hosts(run.config)
    start_logging("keeper", f"{index}@{node_name()}")
    # On a shared file system, this keeper's earlier self may still be running on another machine.
    with locked(run.keeper_lock(index), "stop the keeper that has it") as held:
        check_has_locks(run.keeper_lock(index))
        own = PinnedRun.around(run, index)
        _check_held(run, index, own.home, held)
        check_not_moved(run, index)
        if replace_at is None:
            check_not_replaced(run, index)
        check_identity(run, index)
        check_settled(run)
        if replace_at is not None:
            take_place(own, index, replace_at)
        record_identity(own, index)  # a keeper whose disk is full must still start
        note_home(own.home)
        with suppress(OSError):
            durable.remove(unused_mark(own, index))
        settle(own, index)
        if (draw := run.config.training.held_out_draw) != "digits":
            log.warning(OWN_DRAW, draw)
        if hold is None:  # a launcher always names one
            note_keeper_without_launcher(run)
        _serve(run, index, resume, hold, own, held)


def _serve(
    run: Run, index: int, resume: int | None, hold: Path | None, own: PinnedRun, held: os.stat_result
) -> None:
    _check_held(run, index, run.keeper_directory(index), held)
    world, member = RealHost(run), EtcdSupervisor(own, index)

    def before_note(pointer: CommitPointer) -> None:
        member.renew_custody()
        if pointer.close is not None:
            note_close(run, index, pointer)

    try:
        disk = FileDisk(own.home, world, before_note, Folder(run).path)
    except OSError as error:
        path = os.path.realpath(error.filename or own.home)
        sys.exit(f"Cannot use {path} ({error.strerror}): mend that, and start this keeper again.")
    # It stays up when etcd cannot start, to say why, and because the others wait to hear from it.
    store = EtcdClient(own, index, world)
    registrar = Registrar(own, world, store.follow_replacements)
    compactor = CompactorProcess(run, index, world)
    keeper = Keeper(
        world,
        store,
        disk,
        run.config,
        index,
        resume,
        world.stop,
        lambda: member.error,
        lambda: hold is not None and os.path.exists(hold),
        compactor,
        mend_store=member.replace_member,
        store_waiting=lambda: member.waiting or member.trouble,
        high_water=high_water(run),
        noted_orders=lambda: noted_orders(run.directory),
        by_hand=hold is None,  # a launcher always names one
        worked_s=time.process_time,
        closed_here=closed_here(run),
        place=place_of(own.home),
        store_votes=lambda: member.votes,
        read_own_member=store.read_own,
        writes_at_once=MOST_TOGETHER,
        send_view=registrar.answer,
        is_replacement=keeper_addresses(run).was_replaced(index)
        and not has_voted(own, index, registrar.address),
    )
    world.loop.between_callbacks = keeper.send_overdue_heartbeats
    HighWaterWriter(run, index, world, lambda: (keeper.pointer, keeper.pointer_on_disk))
    world.listen(registrar.address, keeper, limit=MAX_LINKS)
    GarbageCollector(world, lambda: keeper.leader.commit_log.pointer.term if keeper.leader else None)
    _exit_without(run.keeper_lock(index), held, world, keeper)
    if hold is None:  # a launcher ends its own
        _exit_after_a_missed_close(run, index, world, keeper, last_close(run), resume)
        _exit_with_no_leader(world, keeper, RunPatience(run))
    _vouch_while_current(own, world, keeper)
    _note_resumes(run, world, keeper)
    ask_to_be_spared(world, keeper.must_be_spared)
    member.heed_witnesses(keeper.lacking_commit)
    _watch_joining(world, keeper, member)
    member.start()
    try:
        world.run()
    finally:
        compactor.close()
        member.stop()
    if failure := _why_not_done(run, index, keeper):
        print(failure, file=sys.stderr)
    if keeper.disk_hangs:  # Python's own exit would wait for the threads that the disk holds
        print("This keeper's disk hangs: mend that before it is started again.", file=sys.stderr, flush=True)
        os._exit(INCOMPLETE if failure else 0)
    if failure:
        sys.exit(INCOMPLETE)


def _watch_joining(world: RealHost, keeper: Keeper, member: EtcdSupervisor) -> None:
    if member.refusal:
        sys.exit(member.refusal)
    member.may_vote = not keeper.is_catching_up
    world.after(
        LOOK_EVERY_S if member.votes else MARK_LOOK_EVERY_S, lambda: _watch_joining(world, keeper, member)
    )


def _why_not_done(run: Run, index: int, keeper: Keeper) -> str:
    """For a keeper that is about to exit on a close. Nothing, if the run has closed and its copy is whole."""
    together = "start all the keepers together, where they can reach each other."
    if not (keeper.is_current or _disks_show(run, keeper.pointer)) or is_outdated(run, keeper.pointer):
        return (
            f"This keeper knows of close {keeper.pointer.closes}, but cannot tell whether the run has gone "
            f"on since: {together} If `headrace status` beside each of the others shows that close too, this "
            "one may stay down."
        )
    if keeper.incomplete:
        return (
            f"The run has closed, but the copy in {run.keeper_directory(index)} is not whole: {together} "
            "If this log tells of a full disk or a missing file, mend that first."
        )
    return ""


def _disks_show(run: Run, closed: CommitPointer) -> bool:
    """With nobody to confirm a close, a keeper is in the place of any reader."""
    with suppress(HeadraceError):
        source = Source(run, Replies(None, []))
        return source.pointer is not None and source.pointer.close == closed.close and not source.doubts()
    return False


def _vouch_while_current(
    own: PinnedRun, world: RealHost, keeper: Keeper, last: CommitPointer | None = None
) -> None:
    """Anew at each commit and close, so that a copy of only the files that differ takes the note too."""
    now = keeper.pointer_on_disk
    if keeper.is_current and not (last and (last.commit, last.close) == (now.commit, now.close)):
        world.in_thread(
            lambda: note_home(own.home, has_caught_up=True),
            lambda _: _vouch_while_current(own, world, keeper, now),
        )
    else:
        world.after(MARK_LOOK_EVERY_S, lambda: _vouch_while_current(own, world, keeper, last))


def _note_resumes(run: Run, world: RealHost, keeper: Keeper, noted: int = 0) -> None:
    """For ranks that end before they have met a feeder: see ring/endings.py."""
    if keeper.leader and (resumes := keeper.leader.commit_log.log_state.resumes) > noted:
        world.in_thread(
            lambda: note_opening(run.directory, 1 + resumes),
            lambda _: _note_resumes(run, world, keeper, resumes),
        )
    else:
        world.after(MARK_LOOK_EVERY_S, lambda: _note_resumes(run, world, keeper, noted))


def _exit_without(lock: Path, held: os.stat_result, world: RealHost, keeper: Keeper) -> None:
    """Ends the keeper once the file at its lock's path is not the one that it holds.

    With its directory deleted, etcd would go on vouching for files that no longer exist. One that was put in
    its place is not this process's to write in.
    """

    def look() -> os.stat_result | None:
        try:
            return lock.stat()
        except (FileNotFoundError, NotADirectoryError):
            return None
        except OSError:  # a disk that only fails for a while has lost nothing
            return held

    def looked(found: os.stat_result | None) -> None:
        if found and os.path.samestat(found, held):
            return world.after(LOOK_EVERY_S, lambda: _exit_without(lock, held, world, keeper))
        if found:
            sys.exit(REPLACED.format(lock.parent))
        # If the others' are gone too, the commit pointer keeps them all from beginning a new run.
        with contextlib.suppress(OSError):
            lock.parent.mkdir(mode=0o700, exist_ok=True)
        if not os.path.exists(note := lock.with_name(POINTER_FILE)):
            replace_durably(note, memoryview(keeper.pointer.to_json()))
        sys.exit(f"{lock} is gone: start this keeper again, and the others will refill its directory.")

    world.in_thread(look, looked)


def _exit_after_a_missed_close(
    run: Run,
    index: int,
    world: RealHost,
    keeper: Keeper,
    earlier: FileRef | None,
    resume: int | None = None,
    waited_s: float = 0.0,
) -> None:
    """Once the other keepers have closed the run and gone, only their directories can tell this one.

    The `earlier` close was there as it started, so it may be needed for a resume. It waits for the others
    for as long as a keeper that has that close on its own disk, unless it was itself told to `resume` it.
    """

    def look() -> CommitPointer | None:
        others = (run.keeper_lock(each) for each in run.keepers_in_sight() if each != index)
        if not (seen := latest_pointer(run)) or seen.close is None:
            return None
        may_reopen = seen.segment == earlier and (seen.close == resume or waited_s < FIRST_READER_S)
        return None if may_reopen or any(map(is_held, others)) else seen

    def looked(closed: CommitPointer | None) -> None:
        # Its own disk may still show a close from which it has gone on.
        if closed and keeper.pointer.close is None and closed.serial > keeper.pointer.serial:
            print(MISSED_THE_CLOSE.format(run.keeper_directory(index)), file=sys.stderr)
            sys.exit(INCOMPLETE)
        arguments = run, index, world, keeper, earlier, resume, waited_s + LOOK_EVERY_S
        world.after(LOOK_EVERY_S, lambda: _exit_after_a_missed_close(*arguments))

    world.in_thread(look, looked)


def _exit_with_no_leader(world: RealHost, keeper: Keeper, patience: RunPatience, serial: int = -1) -> None:
    """A leader moves the commit pointer on at least once a second, even in an idle run."""
    latest = keeper.pointer.serial
    patience.look(is_in_vain=latest == serial and not keeper.is_needed())
    if patience.is_over:
        patience.exit()
    world.after(LOOK_EVERY_S, lambda: _exit_with_no_leader(world, keeper, patience, latest))


MARK_LOOK_EVERY_S, MARK_EVERY_S = 0.05, 1.0
Pointers = tuple[CommitPointer, CommitPointer]  # the newest that a keeper knows, and that in its head.json


class HighWaterWriter:
    """Notes how far the run has got, beside the keeper's directory: at each commit, and once a second."""

    def __init__(self, run: Run, index: int, world: RealHost, pointers: Callable[[], Pointers]) -> None:
        # By its descriptor, so as never to write in a backup that is moved to the run's path.
        self._run = replace(run, directory=Path(f"/proc/self/fd/{os.open(run.directory, os.O_RDONLY)}"))
        self._index, self._world, self._pointers = index, world, pointers
        self._last, self._due_at = pointers(), 0.0
        self._reached = max(high_water(run, [index]), HighWater.of(self._last[0]))
        self._look()

    def _look(self) -> None:
        pointers, now = self._pointers(), self._world.now()
        is_urgent = any(
            (a.commit, a.phase) != (b.commit, b.phase) for a, b in zip(pointers, self._last, strict=True)
        )
        reached = HighWater.of(pointers[0])
        is_due = reached >= self._reached if is_urgent else reached > self._reached and now >= self._due_at
        if not is_due:
            return self._world.after(MARK_LOOK_EVERY_S, self._look)
        self._last, self._due_at = pointers, now + MARK_EVERY_S
        self._world.in_thread(lambda: note_high_water(self._run, self._index, *pointers), self._noted)

    def _noted(self, ok: bool) -> None:
        self._reached = HighWater.of(self._last[0]) if ok else self._reached
        self._look()


COLLECT_EVERY_S = 30.0
MOST_NEW_OBJECTS = 5000  # since the last collection: closed links leave small cycles


class GarbageCollector:
    """Gives a keeper's memory back, without needlessly stopping the leader.

    A term that has ended is one large reference cycle, and a keeper makes too few others to set off a
    collection. Nor would malloc return what a term needed only once, such as the segments that it read to
    begin with. But a collection walks every stager's and feeder's state while rounds wait, so a keeper that
    stays the leader is spared.
    """

    def __init__(self, host: Host, term: Callable[[], int | None]) -> None:
        """`term` is the one for which this keeper is in charge, if any."""
        self._host, self._term = host, term
        self._last_term: int | None = None
        self._trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # glibc's
        host.after(COLLECT_EVERY_S, self._collect)

    def _collect(self) -> None:
        self._host.after(COLLECT_EVERY_S, self._collect)
        before, self._last_term = self._last_term, self._term()
        if before is None or before != self._last_term or gc.get_count()[0] > MOST_NEW_OBJECTS:
            gc.collect()
        if self._trim:
            self._trim(0)
