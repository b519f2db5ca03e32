"""Leader election: when a keeper tries to become the leader, when it steps down, and when it exits.

    STANDING_BY  another keeper leads, or none does and it is not yet our turn
    READING      the leader seems to be silent, so etcd is asked whether it has swapped lately
    SWAPPING     the swap that would name this keeper, in the next term, has been sent
    LEADING      that swap got in

It is always safe to try, because the swap that names a new leader fences the old one (I1). So the timers here
decide only how fast a silent leader is replaced, and how rarely a healthy one is.

A leader that is heard is replaced too, if the run cannot go on under it and a standby may do better: it is
cut off from most trainers, from all that hold the latest version, or from all feeders, which keep calling the
standby; it says that it cannot commit; or it takes no calls. Trainers count for more than feeders, so that
keepers who each reach only one of the two do not take turns, and commit nothing. Likewise, the latest
version counts for more than the number of trainers, or than a leader's speed.

A leader that a majority find slow is replaced as well, and so is etcd's (slow_keepers.py). In a large run it
must first have been slow for some seconds. In case leading is what makes a keeper slow, each such change puts
the next off for twice as long.

No keeper leads from an etcd that lacks what a keeper's disk has, or what a live process was told. A leader
that hears of such a thing steps down, since it has either been replaced or begun from old disks.

Once the run has closed, keepers stay until each has a whole copy of it, for as long as any gets on with that.
Each also stays while it is being read. All stay while any is *needed*: it is sending the last checkpoint, or
awaits a node that has missed the close and could get that file nowhere else.
"""

import logging
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from headrace.core.messages import LeaderReach
from headrace.core.stored import migrations
from headrace.core.stored.records import CommitPointer, Phase
from headrace.core.transfer.files import transfer_time_s
from headrace.protocol.effects import Notice
from headrace.protocol.log.callers import Callers
from headrace.protocol.log.peers import USUAL_DELAY_S, Advertise, Learn, Peers
from headrace.protocol.log.swap import (
    POINTER_KEY,
    CompareAndSwap,
    Contents,
    ReadStore,
    StoreRead,
    SwapEnded,
    checksum_of_others,
)

SILENCE_S = 0.22
STAGGER_S = 0.08  # between standbys, so that they do not all try at once
# A lossy network's delay may be several times longer next time, as TCP doubles its timeout with each loss.
DELAY_MARGIN = 8
# A leader swaps the commit pointer at least twice in this time, so etcd shows that it is alive even to a
# standby that cannot hear it.
UNHEARD_SILENCE_S = 2.0
READ_EVERY_S = 0.1
STILL_SHARE = 0.25  # of the leader's silence
JOINING_S = 1.0
SEARCHING_S = 1.5  # a feeder asks every keeper within this, so one that takes longer is cut off
MOST_KNOCKS = 2  # in a row that only the leader leaves unanswered
STUCK_S = 1.0  # for a leader that cannot commit to notice if that has passed
UNFIT_S = 120.0  # after leading without reaching the trainers, before callers or slowness are a reason again
FIRST_RESPITE_S, LONGEST_RESPITE_S = 2.0, 3600.0
RESPITE_MARGIN = 1000  # times the leader's `busy_s`, since a change costs a large run seconds
PROOF_MARGIN = 30  # likewise: for how long it must have been slow, or a passing storm would cost that too
LINGER_S = 1.5  # after the run has closed, to tell everybody
LONGEST_LINGER_S = 10.0  # for a keeper that is silent, or whose copy gets no further
TELL_S = 0.2  # for a few heartbeats to say that our copy is whole
FORGOTTEN = (
    "etcd has forgotten part of this run: put back the keepers' latest directories, "
    "or start a new run from the weights that `headrace export` saves."
)
CONTRADICTED = (
    "{}: put back the keepers' latest directories. To go back to these older ones on purpose, "
    "end every process of the run, the keepers too, before you start any again. "
    "If this is a new run from an old one's files, begin it with `headrace init --anew`."
)
NOT_RESUMING = (
    "The run is at close {at}, so --resume {told} does not open it: to go on with it, pass --resume {at}."
)


class HighWater(NamedTuple):
    """How far a commit pointer has got. The segment counts first, since a backup's serial may go back."""

    segment: int = 0  # the number of its last
    serial: int = 0

    @staticmethod
    def of(pointer: CommitPointer) -> "HighWater":
        return HighWater(pointer.segment.number if pointer.segment else 0, pointer.serial)

    def is_beyond(self, pointer: CommitPointer) -> bool:
        """A closed run's serial goes on growing, but no version is decided before the next segment.

        So a backup of a close may have a mark that was copied later than its etcd, and go on from there.
        """
        found = HighWater.of(pointer)
        if not self.segment:  # it is from before the first, or of a release that noted none
            return self.serial > found.serial
        if pointer.phase is Phase.CLOSED:  # I1: only a later segment shows that a close was not the last word
            return self.segment > found.segment
        return self > found


NOTHING_NOTED = HighWater()


# Events.


@dataclass(slots=True)
class KeeperTicked:
    resigned: bool  # our term has ended by itself
    deaf: bool  # we lead, and have heard from no stager with a trainer for a while
    caught_up: bool  # our disk has the latest checkpoint and the whole ledger
    progress: int = 0  # grows for as long as it gets on with that
    member_is_sound: bool = True  # our etcd member has been seen to have the run's keys
    is_read: bool = False  # a reader is fetching our files, or may be about to
    reach: LeaderReach = field(default_factory=LeaderReach)  # if we lead
    store_leader: int | None = None  # the keeper whose member leads etcd
    is_needed: bool = False  # see Heartbeat


@dataclass(slots=True)
class JoinRefused:
    """A stager with a trainer has asked us to let it join. So it hears no leader, and yet can reach us."""


@dataclass(slots=True)
class HolderRefused:
    """A stager has asked us to let it join, and a trainer of its node holds this version."""

    version: int
    node: str


@dataclass(slots=True)
class FeederRefused:
    """A feeder that has searched for over SEARCHING_S has asked us to let it join."""


@dataclass(slots=True)
class Knocked:
    """We have called the other keepers that we hear, each on a new link."""

    term: int  # in which the calls began
    answered: set[int] = field(default_factory=set)
    unanswered: set[int] = field(default_factory=set)


ElectionEvent = KeeperTicked | JoinRefused | HolderRefused | FeederRefused | Knocked | StoreRead | SwapEnded


# Effects.


@dataclass(slots=True)
class Lead:
    contents: Contents
    reopen: bool  # if the run is closed, open it again


@dataclass(slots=True)
class StepDown:
    pass


@dataclass(slots=True)
class LeadStore:
    """Have our member of etcd take the lead from this keeper's."""

    slow: int


@dataclass(slots=True)
class ExitKeeper:
    """The run is over."""

    whole: bool  # our copy of it is


ElectionEffect = (
    ReadStore | CompareAndSwap | Learn | Advertise | Lead | StepDown | LeadStore | ExitKeeper | Notice
)


class ElectionPhase(Enum):
    STANDING_BY = auto()
    READING = auto()
    SWAPPING = auto()
    LEADING = auto()


class Respite:
    """The time for which nobody is replaced for being slow. It doubles, unless the last was long ago."""

    def __init__(self) -> None:
        self.until, self._seconds = float("-inf"), 0.0

    def begin(self, now: float, least_s: float = 0.0) -> None:
        is_soon = now < self.until + max(UNFIT_S, self._seconds)
        self._seconds = min(2 * self._seconds, LONGEST_RESPITE_S) if is_soon else FIRST_RESPITE_S
        self._seconds = max(self._seconds, least_s)
        self.until = now + self._seconds


class Election:
    def __init__(
        self,
        peers: Peers,
        resume: int | None,
        now: float,
        high_water: HighWater = NOTHING_NOTED,
        run_id: int = 0,
        wait_for_node_s: float = 0.0,
    ) -> None:
        """`peers` is only read, and `now` is by its clock. `resume` is the number of a close to open again.

        `high_water` is how far the commit pointer is known to have got.
        """
        self._peers, self._told_to_resume, self._high_water = peers, resume, high_water
        self._run_id, self._wait_for_node_s = run_id, wait_for_node_s
        self.phase = ElectionPhase.STANDING_BY
        self.error = ""  # why no keeper may lead until somebody steps in
        # What was known when the last read began.
        self._read_at, self._known, self._heard_at = float("-inf"), peers.pointer, peers.leader_heard_at
        self._testimony, self._may_bid = peers.testimony, False
        self._serial, self._unchanged_since = -1, 0.0  # of the commit pointer, as reads have found it
        self._joining_since = self._join_asked_at = self._feeder_asked_at = float("-inf")
        self._holding_since = self._holder_asked_at = float("-inf")  # with more than the leader has
        self._callers = Callers()
        self._knocks = (0, 0)  # a term, and how many its leader has left unanswered in a row
        self._unstuck_at = now  # when the leader last could commit, or we could have done no better
        self._unfit_at = float("-inf")  # when a term of ours last ended with us cut off from the trainers
        self._alone_at = float("-inf")  # when we last heard too few keepers for a majority
        # Our latest bid: its commit pointer, and etcd's keys if it gets in.
        self._bid, self._keys = CommitPointer(), dict[str, bytes]()
        self._reopened: int | None = None  # the close that our latest term began by opening
        self._open_at = now  # when the run was last known to be open, or about to be
        self._needed_at = float("-inf")  # when we last were
        self._lacked_at = now  # when our copy was last not whole
        self._progress, self._progress_at = 0, now  # of all keepers' copies
        self._respite, self._store_respite = Respite(), Respite()
        self._slow_term: int | None = None  # the current one, if we have found its leader slow
        self._busy_s = 0.0  # as that leader gave it
        self._slow_for_s, self._minded_at = 0.0, now  # the time in which it was slow, less that in which not

    def step(self, event: ElectionEvent, now: float) -> list[ElectionEffect]:
        match self.phase, event:
            case _, KeeperTicked():
                return self._on_tick(event, now)
            case _, JoinRefused():
                if now - self._join_asked_at > 2 * JOINING_S:
                    self._joining_since = now
                self._join_asked_at = now
            case _, HolderRefused(version, node):
                if version >= 0:
                    self._callers.note(node, now)
                at_hand = self._peers.leaders_reach(now).lacks_after
                if at_hand is not None and version > at_hand:
                    if now - self._holder_asked_at > 2 * JOINING_S:
                        self._holding_since = now
                    self._holder_asked_at = now
            case _, FeederRefused():
                self._feeder_asked_at = now
            case _, Knocked(term, answered, unanswered):
                before = self._knocks[1] if self._knocks[0] == term else 0
                is_shut = self._peers.pointer.keeper in unanswered and 1 + len(answered) >= self._peers.copies
                self._knocks = term, (before + 1) * is_shut
            case ElectionPhase.READING, StoreRead(contents):
                self.phase = ElectionPhase.STANDING_BY
                return self._on_read(contents, now) if contents else []
            case ElectionPhase.SWAPPING, SwapEnded(revision):
                self.phase = ElectionPhase.STANDING_BY
                return self._lead(revision, now) if revision else []
        return []

    def _on_tick(self, tick: KeeperTicked, now: float) -> list[ElectionEffect]:
        peers, effects = self._peers, list[ElectionEffect]()
        is_open = peers.pointer.phase is not Phase.CLOSED
        if is_alone := 1 + len(peers.fresh(now)) < peers.copies:
            self._alone_at = now
        if is_alone or not peers.leaders_reach(now).cannot_commit:
            self._unstuck_at = now
        self._callers.tick(self.phase is ElectionPhase.LEADING, tick.reach, now)
        effects += self._mind_the_slow(tick.store_leader, now) if is_open else []
        close, told = peers.pointer.close, self._told_to_resume
        if told is not None and peers.confirmed and close != told:
            self._told_to_resume = None
            effects += [] if is_open else [Notice(logging.WARNING, NOT_RESUMING.format(at=close, told=told))]
        wanted = self._closes_to_open(now)
        # Our disk may have missed the close that is meant.
        resuming = any(number >= peers.pointer.closes for number in wanted)
        asked_late = close in wanted and close != self._reopened  # only the start of a term opens the run
        replaced = peers.pointer.term > self._bid.term or peers.objection
        if self.phase is ElectionPhase.LEADING and (tick.resigned or replaced or asked_late):
            self.phase = ElectionPhase.STANDING_BY
            is_unfit = tick.deaf or tick.reach.cannot_commit or tick.reach.lacks_after is not None
            if is_unfit and now - self._alone_at > JOINING_S:  # or that cut is over by the time we can bid
                self._unfit_at = now
            if peers.is_accused(now):  # or it would take the lead back as soon as the next is found slow
                self._respite.begin(now, RESPITE_MARGIN * tick.reach.busy_s)
            effects += [Notice(logging.INFO, "No longer in charge"), StepDown()]
        whole = not is_open and tick.caught_up and tick.member_is_sound and peers.confirmed
        effects.append(self._advertise(tick.deaf, whole, tick.progress, tick.reach, tick.is_needed))
        if self.phase is ElectionPhase.STANDING_BY and now - self._read_at > READ_EVERY_S:
            effects += self._read(now)
        if resuming or is_open:
            self._open_at = now
        if not whole:
            self._lacked_at = now
        if (progress := tick.progress + peers.progress) > self._progress:
            self._progress, self._progress_at = progress, now
        if tick.is_needed:
            self._needed_at = now
        if self._is_time_to_exit(now) and not (tick.is_read or self.is_any_needed(now)):
            effects.append(ExitKeeper(tick.caught_up))
        return effects

    def is_any_needed(self, now: float) -> bool:
        return now - self._needed_at <= TELL_S or self._peers.any_needed(since=now - LONGEST_LINGER_S)

    def _mind_the_slow(self, store_leader: int | None, now: float) -> list[ElectionEffect]:
        pointer, slow = self._peers.pointer, self._peers.slow(now)
        if self._slow_term not in (None, pointer.term):
            self._slow_term, self._slow_for_s = None, 0.0
            self._respite.begin(now, RESPITE_MARGIN * self._busy_s)
        passed_s, self._minded_at = now - self._minded_at, now
        self._slow_for_s = max(0.0, self._slow_for_s + (passed_s if slow == pointer.keeper else -passed_s))
        if slow == pointer.keeper and self._slow_term is None:
            self._slow_term, self._busy_s = pointer.term, self._peers.leaders_reach(now).busy_s
            return [
                Notice(logging.WARNING, f"Keeper {slow} leads and is slow: check its link, load and disk")
            ]
        may_move = self.phase is ElectionPhase.LEADING and now >= self._store_respite.until
        if slow is None or slow != store_leader or not may_move:
            return []
        self._store_respite.begin(now)
        return [
            Notice(logging.WARNING, f"Keeper {slow} is slow, so etcd gets another leader"),
            LeadStore(slow),
        ]

    def _is_time_to_exit(self, now: float) -> bool:
        peers = self._peers
        if now - self._lacked_at > TELL_S and not peers.any_lacking(since=now - LONGEST_LINGER_S):
            return now - self._open_at > (LINGER_S if peers.confirmed else LONGEST_LINGER_S)
        # Reading a checkpoint through shows no progress until it is done.
        nbytes = peers.pointer.commit.file.nbytes if peers.pointer.commit else 0
        patience_s = LONGEST_LINGER_S + transfer_time_s(nbytes) - transfer_time_s(0)
        return now - max(self._open_at, self._progress_at) > patience_s

    def _closes_to_open(self, now: float) -> set[int]:
        """One keeper that was told is enough."""
        told = self._told_to_resume, *self._peers.closes_to_open(now)
        return {number for number in told if number is not None}

    def _advertise(
        self,
        deaf: bool,
        whole: bool = False,
        progress: int = 0,
        reach: LeaderReach | None = None,
        is_needed: bool = False,
    ) -> Advertise:
        # A slow etcd may show our bid to the others long before it answers us, and they would take over.
        has_won = self.phase is ElectionPhase.SWAPPING and self._peers.pointer.term == self._bid.term
        has_won &= self._peers.pointer.keeper == self._peers.index
        leads, resume = has_won or self.phase is ElectionPhase.LEADING, self._told_to_resume
        return Advertise(leads, leads and deaf, resume, whole, progress, reach or LeaderReach(), is_needed)

    def _read(self, now: float) -> list[ElectionEffect]:
        """A keeper reads as it starts, and goes on until it is confirmed, even if it then hears a leader."""
        peers, self._may_bid = self._peers, self._is_time_to_bid(now)
        is_unanswered = self._read_at > float("-inf") and not peers.confirmed
        if not (self._may_bid or is_unanswered or self.error):
            return []
        self.phase, self._read_at = ElectionPhase.READING, now
        self._known, self._heard_at, self._testimony = peers.pointer, peers.leader_heard_at, peers.testimony
        return [ReadStore("")]

    def _is_time_to_bid(self, now: float) -> bool:
        peers = self._peers
        silence_s = SILENCE_S
        if peers.pointer.keeper not in peers.hung_up:  # it may only be busy, or its heartbeats delayed
            silence_s += DELAY_MARGIN * max(0.0, peers.recurring_delay_s(now) - USUAL_DELAY_S)
            silence_s = max(silence_s + peers.leaders_reach(now).busy_s, 2.5 * peers.longest_gap_s)
        silence_s = min(silence_s, UNHEARD_SILENCE_S)
        wanted = now - peers.leader_heard_at > silence_s + self._turn * STAGGER_S
        return wanted or self._is_better_placed(now)

    @property
    def _turn(self) -> int:
        return (self._peers.index - self._peers.pointer.keeper - 1) % self._peers.keepers

    def _is_better_placed(self, now: float) -> bool:
        """The leader reaches us and etcd, but not all that the run needs, or they cannot reach it."""
        pointer, reach = self._peers.pointer, self._peers.leaders_reach(now)
        if self._knocks >= (pointer.term, MOST_KNOCKS) and pointer.phase is not Phase.CLOSED:
            return True
        is_slow = self._slow_term == pointer.term and self._peers.slow(now) == pointer.keeper
        is_slow &= self._slow_for_s >= PROOF_MARGIN * reach.busy_s
        is_slow &= now - self._unfit_at > UNFIT_S  # or we would do worse
        if is_slow and now >= self._respite.until and pointer.phase in (Phase.RUNNING, Phase.DRAINING):
            return True
        if reach.cannot_commit and now - self._unstuck_at > STUCK_S * (1 + self._turn / 2):
            return True
        is_fit = now - self._unfit_at > UNFIT_S and not self._callers.heard_fewer(reach, now)
        if reach.hears_no_feeder and is_fit and now - self._feeder_asked_at < JOINING_S:
            return True
        is_holder_calling = self._holder_asked_at > max(self._holding_since + JOINING_S, now - JOINING_S)
        # Each takeover starts the wait for that node afresh, so the last one's must have time to run out.
        is_fit = now - self._unfit_at > UNFIT_S + self._wait_for_node_s
        # I20: a leader that hears other trainers would undo what only that node holds.
        if reach.lacks_after is not None and is_fit and is_holder_calling:
            return True
        if is_fit and self._callers.outnumber(reach, now):
            return True
        insistent = self._join_asked_at > self._joining_since + JOINING_S
        return self._peers.leader_is_deaf and insistent and now - self._join_asked_at < JOINING_S

    def _on_read(self, contents: Contents, now: float) -> list[ElectionEffect]:
        (revision, keys), peers, known = contents, self._peers, self._known
        pointer = CommitPointer()
        if POINTER_KEY in keys:
            pointer = migrations.decode(keys[POINTER_KEY], CommitPointer)
        if pointer.serial < known.serial:  # I1: an etcd that has forgotten versions would decide them again
            return self._refuse(FORGOTTEN)
        if self._high_water.is_beyond(pointer):  # I1: this keeper's directory may be as old as its etcd
            return self._refuse(FORGOTTEN)
        objection = "" if peers.is_a_sleepers(self._testimony, pointer) else self._testimony.against(pointer)
        if objection:  # I1: every disk may have forgotten them too
            return self._refuse(CONTRADICTED.format(objection))
        self.error = ""
        if pointer.serial != self._serial:
            self._serial, self._unchanged_since = pointer.serial, now
        # The leader that we were hearing may have swapped a few times after its last heartbeat.
        just_stopped = self._heard_at > now - UNHEARD_SILENCE_S and pointer.term == known.term
        just_stopped &= pointer.serial <= known.serial + 4 and peers.leader_heard_at == self._heard_at
        # If it has swapped more often than that, it may be we who were cut off: see that it stands still now.
        is_still = now - self._unchanged_since >= STILL_SHARE * (now - self._heard_at)
        just_stopped &= pointer.serial <= peers.leaders_serial + 4 or is_still
        vacant = pointer.keeper in (-1, peers.index)
        vacant |= now - self._unchanged_since > UNHEARD_SILENCE_S and peers.leader_heard_at == self._heard_at
        still_cut_off = pointer.term <= peers.pointer.term and self._is_better_placed(now)
        if not (self._may_bid and (just_stopped or vacant or still_cut_off)):
            return [Learn(pointer)]
        self.phase = ElectionPhase.SWAPPING
        self._bid = replace(pointer, serial=pointer.serial + 1, term=pointer.term + 1, keeper=peers.index)
        self._bid = replace(self._bid, others=checksum_of_others(keys), run=pointer.run or self._run_id)
        puts = {POINTER_KEY: msgpack.encode(self._bid)}
        self._keys = keys | puts
        return [Learn(pointer), CompareAndSwap(revision, puts, [])]

    def _refuse(self, error: str) -> list[ElectionEffect]:
        told, self.error = self.error, error
        return [] if told else [Notice(logging.ERROR, error)]

    def _lead(self, revision: int, now: float) -> list[ElectionEffect]:
        reopens = self._bid.close in self._closes_to_open(now)
        self.phase, self._reopened = ElectionPhase.LEADING, self._bid.close if reopens else None
        keys, self._keys = self._keys, {}
        return [
            Learn(self._bid),
            Notice(logging.INFO, f"In charge, for term {self._bid.term}"),
            self._advertise(deaf=False),
            Lead((revision, keys), reopens),
        ]
