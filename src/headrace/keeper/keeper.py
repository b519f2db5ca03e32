"""A keeper: always a blob store and a standby, and for some terms the leader. The election's shell."""

import logging
from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import (
    Ask,
    Collect,
    Farewell,
    FeederJoin,
    FileChunk,
    Heartbeat,
    KeeperView,
    Knock,
    LeaderReach,
    Message,
    Redirect,
    ReportScores,
    StagerJoin,
    Stop,
    Unavailable,
    WantChunk,
    WantDonor,
    WantFile,
    WantTrace,
    WhoKeeps,
)
from headrace.core.messages.keepers import KeeperCopy, KeeperTrouble
from headrace.core.settings.config import Config
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import CommitPointer, EarlierRun, Phase
from headrace.core.stored.redundancy import DiskPlace
from headrace.keeper.knocking import JoinForwarder, Knocker
from headrace.keeper.leader import TICK_S, Leader, turn_away
from headrace.keeper.log_writer import SwapRunner
from headrace.keeper.peers import PeerLinks
from headrace.keeper.room import RoomMaker
from headrace.keeper.self_check import ReadOwnMember, SelfCheck
from headrace.protocol.effects import Notice
from headrace.protocol.log.election import (
    NOTHING_NOTED,
    SEARCHING_S,
    Election,
    ElectionEvent,
    ExitKeeper,
    FeederRefused,
    HighWater,
    HolderRefused,
    JoinRefused,
    KeeperTicked,
    Lead,
    LeadStore,
    StepDown,
)
from headrace.protocol.log.peers import Advertise, Learn, Testified
from headrace.protocol.log.swap import CompareAndSwap, ReadStore, StoreRead
from headrace.storage.blobs import BlobStore
from headrace.storage.etcd.checked_store import CheckedStore
from headrace.storage.history_repair import HistoryRepair
from headrace.storage.interfaces import Compactor, Disk, StoreMembers
from headrace.storage.repair import CheckpointRepair, LedgerRepair

log = logging.getLogger(__name__)

# How long the keeper of a closed run stays for a reader's next file, or for a reader to come.
NEXT_FILE_S, FIRST_READER_S = 7.0, 20.0
MOST_FAREWELLS = 8  # see client/close_detector.py
CHECKPOINTS_TOLD = 4  # the latest commit is among so many of the newest on a disk
LONGEST_STAY_S = 30.0  # after the close, for a node that has yet to call
STAYING = (
    "Staying for %s, which missed the close and sees no keeper's directory, "
    "until training.wait_for_node_s after its loss, or for 30 s if that is sooner."
)


class Keeper(Receiver):
    """Listen with it at the keeper's address. `on_closed` is called once the run is over."""

    def __init__(
        self,
        host: Host,
        store: StoreMembers,
        disk: Disk,
        config: Config,
        index: int,
        resume: int | None,
        on_closed: Callable[[], None],
        store_error: Callable[[], str] = lambda: "",
        held_open: Callable[[], bool] = lambda: False,
        compactor: Compactor | None = None,
        mend_store: Callable[[], None] = lambda: None,
        store_waiting: Callable[[], str] = lambda: "",
        high_water: HighWater = NOTHING_NOTED,
        by_hand: bool = False,
        worked_s: Callable[[], float] = lambda: 0.0,
        closed_here: tuple[EarlierRun, ...] = (),
        place: DiskPlace | None = None,
        store_votes: Callable[[], bool] = lambda: True,
        send_view: Callable[[Link, KeeperView], None] = lambda link, _: link.close(),
        is_replacement: bool = False,
        noted_orders: Callable[[], list[Forgetting]] = list,
        read_own_member: ReadOwnMember = lambda done: done(True),
        writes_at_once: int = 1,
    ) -> None:
        """Without a `compactor`, segments are not compacted while this keeper is in charge.

        One that is started `by_hand` on a closed run, and not to `resume` it, may be there to be read.
        One that `is_replacement` has yet to vote for the first time: see replacing.py.
        """
        self._compactor, self._store_waiting = compactor, store_waiting
        self._send_view, self._noted_orders = send_view, noted_orders
        self.is_catching_up = is_replacement  # until its copy has reached `_goal`
        self._goal: CommitPointer | None = None
        self._store_error, self._held_open = store_error, held_open
        self._host, self._config, self._on_closed = host, config, on_closed
        self._peers = PeerLinks(host, disk, config.run.keepers, index, config.run.id, worked_s, closed_here)
        self.send_overdue_heartbeats = self._peers.send_if_overdue
        self._members = store
        self._store = CheckedStore(host, store, self._peers, mend_store, config.run.id)
        self._blobs = BlobStore(host, disk, self._peers, writes_at_once)
        self._repair = CheckpointRepair(host, disk, self._peers, self._blobs)
        self._history = HistoryRepair(host, disk, self._peers, self._blobs)
        self._room = RoomMaker(disk, self._peers)
        self._ledger = LedgerRepair(host, disk, self._peers, self._blobs, config.ledger)
        self._disk, self._place, self._store_votes = disk, place or DiskPlace(), store_votes
        self._check = SelfCheck(self._peers, read_own_member, self._holds, self._ledger.check_new_segments)
        self._peers.own_copy = self._describe_copy
        self._election = Election(
            self._peers.machine,
            resume,
            self._peers.clock(),
            high_water,
            config.run.id,
            config.training.wait_for_node_s,
        )
        self._knocker = Knocker(host.dial, self._peers, self._step)
        self._forwarder = JoinForwarder(host.dial, self._peers)
        self.leader: Leader | None = None
        self.incomplete = False  # the run is over, and our copy of it could not be made whole
        self._exiting = False
        self._stayed_for: set[str] = set()  # nodes, as the log has said
        self._awaiting_farewell: set[Link] = set()
        is_for_readers = by_hand and resume is None and self._peers.noted.phase is Phase.CLOSED
        self._awaits_readers_until = host.now() + FIRST_READER_S * is_for_readers
        self._close: int | None = None  # the latest that we know of
        self._closed_at = 0.0  # when we learnt of it
        self._tick()

    @property
    def pointer(self) -> CommitPointer:
        return self._peers.pointer

    @property
    def disk_hangs(self) -> bool:
        return self._blobs.disk_hangs

    @property
    def _knows_of_a_close(self) -> bool:
        return Phase.CLOSED in (self.pointer.phase, self._peers.noted.phase)

    def is_needed(self) -> bool:
        """See election.py. Call it often."""
        is_awaiting = self.leader and self.leader.awaited_nodes and self._since_close_s < LONGEST_STAY_S
        is_wanted = self._blobs.checkpoints.has_readers() or bool(is_awaiting)
        return is_wanted and self.pointer.phase is Phase.CLOSED

    @property
    def _since_close_s(self) -> float:
        return self._host.now() - self._closed_at if self._close == self.pointer.close else 0.0

    def must_be_spared(self) -> bool:
        return self.is_needed() or self._election.is_any_needed(self._peers.clock())

    @property
    def pointer_on_disk(self) -> CommitPointer:
        return self._peers.machine.noted

    @property
    def is_current(self) -> bool:
        """Whether its disk has caught up with a confirmed commit pointer, and nobody knows of a later."""
        peers = self._peers.machine
        return peers.has_caught_up and not (peers.objection or self._election.error)

    def lacking_commit(self) -> str:
        """Says so if a witness knows of a commit that no keeper in reach has. Any thread may call this."""
        testimony, pointer = self._peers.machine.testimony, self._peers.pointer
        return testimony.against(pointer) if testimony.has_later_commit(pointer) else ""

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, StagerJoin | FeederJoin | WantDonor):
            self._peers.step(Testified(word := message.testimony))
            is_a_trainers = isinstance(message, StagerJoin) and not word.term  # its stager dismisses that
            if self._peers.machine.is_a_sleepers(word) and not is_a_trainers:
                link.send(Unavailable())
                return link.finish()
        match message:
            case Heartbeat():
                link.receiver = self._peers
                self._peers.on_message(link, message, payload)
            case Knock():
                link.send(message)
                link.finish()
            case WhoKeeps():
                leads = bool(self.leader and not self.leader.ended) and not self._knows_of_a_close
                hears = tuple(self._peers.fresh())
                self._send_view(link, KeeperView(self._peers.index, leads, self.pointer.serial, hears))
            case Farewell() if len(self._awaiting_farewell) < MOST_FAREWELLS and not self._knows_of_a_close:
                self._awaiting_farewell.add(link)
                link.send(Knock())
            case WantFile() | FileChunk():
                self._blobs.serve(link, message, payload)
            case WantChunk() | Collect():
                self._blobs.checkpoints.serve(link, message, payload)
            case StagerJoin() | FeederJoin() | Ask() | Stop() | WantTrace() | WantDonor() | ReportScores():
                if self.leader and not (self.leader.ended or self._peers.machine.objection):
                    self.leader.on_request(link, message)
                elif isinstance(message, FeederJoin) and message.searched_s > SEARCHING_S:
                    # It may be cut off from the leader, and yet reach a feeder that is not.
                    self._step(FeederRefused())
                    link.send(Redirect(self._peers.machine.leaders_reach(self._peers.clock()).feeder))
                    link.finish()
                else:
                    if isinstance(message, StagerJoin) and message.has_trainers:
                        self._step(JoinRefused())
                    if isinstance(message, StagerJoin):
                        self._step(HolderRefused(message.holds, message.member.node))
                    self._knocker.knock()
                    if isinstance(message, StagerJoin) and self._forwarder.pass_on(link, message):
                        return
                    error = self._store_error() or self._store.error or self._election.error
                    turn_away(link, message, error, self._store_waiting() or self._peers.trouble)
            case _:
                link.close()

    def on_down(self, link: Link) -> None:
        self._awaiting_farewell.discard(link)

    def _tick(self) -> None:
        self._blobs.tick(self._peers.clock())
        self._room.tick(self._history.ruined)
        self._check.tick()
        if self.is_catching_up and self._peers.machine.has_caught_up:
            self._catch_up()
        leader = self.leader
        progress = self._blobs.checkpoints.progress + self._history.progress + self._ledger.progress
        resigned, deaf = bool(leader and leader.ended), bool(leader and leader.deaf)
        is_read = self._host.now() < max(self._awaits_readers_until, self._blobs.read_until + NEXT_FILE_S)
        is_sound, reach = self._store.own_is_sound, leader.reach if leader else LeaderReach()
        whole, store_leader = self._is_whole(), self._store.leader
        if (needed := self.is_needed()) and leader and (nodes := leader.awaited_nodes - self._stayed_for):
            self._stayed_for |= nodes
            log.warning(STAYING, ", ".join(sorted(nodes)))
        self._step(
            KeeperTicked(resigned, deaf, whole, progress, is_sound, is_read, reach, store_leader, needed)
        )
        if not self._exiting:
            self._host.after(TICK_S, self._tick)

    def _describe_copy(self) -> KeeperCopy:
        trouble: KeeperTrouble = ""
        if self._blobs.disk_hangs:
            trouble = "disk_hung"
        elif self._disk.is_failing() or self._room.is_full:
            trouble = "disk_full"
        elif self.is_catching_up:
            trouble = "catching_up"
        elif not (self._store_votes() and self._check.etcd_answers):
            trouble = "etcd_down"
        newest = sorted(self._disk.checkpoints(), key=lambda file: file.number)[-CHECKPOINTS_TOLD:]
        digests = tuple(file.digest for file in newest if not self._repair.found_bad(file))
        return KeeperCopy(self._place, digests, trouble, self._check.passed)

    def _holds(self, goal: CommitPointer) -> bool:
        """Whether this keeper has all that the commit pointer names, or what has replaced that."""
        noted = self._peers.noted.segment
        is_noted = not goal.segment or (noted is not None and noted.number >= goal.segment.number)
        on_disk = (file for file in self._disk.checkpoints() if not self._repair.found_bad(file))
        has_commit = not goal.commit or goal.commit.file in on_disk or self._repair.has_reached(goal)
        has_earlier = self._ledger.has_reached(goal) and self._history.has_all_that_is_left
        return is_noted and has_commit and has_earlier and self._store.own_is_sound

    def _is_whole(self) -> bool:
        """Only a closed run's copy can be. It is checked afresh, since nobody will check it again."""
        pointer, noted = self._peers.pointer, self._peers.noted
        if pointer.phase is not Phase.CLOSED:
            self._ledger.stop_checking()
            return False
        if self._close != pointer.close:  # our disk may have shown an earlier one
            self._close, self._closed_at = pointer.close, self._host.now()
            self._ledger.check_again()
            self._history.check_again()
        is_noted = (noted.segment, noted.archive) == (pointer.segment, pointer.archive)
        looked = self._repair.has_looked(since=self._closed_at)
        return (
            is_noted
            and looked
            and all(part.caught_up for part in (self._repair, self._history, self._ledger))
        )

    def _catch_up(self) -> None:
        """To its first confirmed commit pointer. No later file was counted on its predecessor's disk."""
        goal = self._goal = self._goal or self._peers.pointer
        has_files = self._repair.has_reached(goal) and self._ledger.has_reached(goal)
        self.is_catching_up = not (has_files and self._history.has_all_that_is_left)

    def _step(self, event: ElectionEvent) -> None:
        for effect in self._election.step(event, self._peers.clock()):
            match effect:
                case Advertise() | Learn():
                    self._peers.step(effect)
                case ReadStore(prefix):
                    self._store.read(prefix, lambda contents: self._step(StoreRead(contents)))
                case CompareAndSwap():
                    SwapRunner(self._host, self._store, effect, self._step)
                case Lead():
                    self._lead(effect)
                case LeadStore(slow):
                    self._members.move_lead(slow, self._peers.index)
                case StepDown():
                    assert self.leader is not None
                    self.leader.end()
                    self.leader = None
                case ExitKeeper(whole):
                    self._exiting, self.incomplete = True, not whole
                    while self._awaiting_farewell:
                        (link := self._awaiting_farewell.pop()).send(Farewell())
                        link.finish()
                    self._on_closed()
                case Notice(level, text):
                    log.log(level, "%s", text)

    def _lead(self, lead: Lead) -> None:
        self.leader = Leader(
            self._host,
            self._store,
            self._peers,
            self._blobs,
            self._repair,
            self._config,
            lead.contents,
            lead.reopen,
            self._held_open,
            self._compactor,
            self._noted_orders,
        )
