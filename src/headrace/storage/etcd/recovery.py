"""Decides which etcd members may start while there is no quorum, so that nothing committed is forgotten.

Raft trusts each member to remember. One that comes back with an old or empty disk could help a lagging member
to win an election, and so erase what was committed. A majority may therefore vote only if

- each of its logs is known to be current (custody.py); or
- every keeper has been heard, and the majority has the longest log of all. A winner needs its vote, and it
  votes for none that is shorter.

Silence is never taken for absence: only the operator can say that a keeper is gone. Neither that word nor a
note of custody counts while a live process knows of a commit that the keepers at hand lack, since an election
would erase it from the log of the one that has it.

The keepers that do not start wait for the quorum, and join it as they would any live one (process.py). They
learn each other's states by a roll call (roll_call.py).
"""

from itertools import combinations
from pathlib import Path

import msgspec

from headrace.core.settings.run import Run
from headrace.storage.disk import POINTER_FILE
from headrace.storage.etcd.custody import Custody
from headrace.storage.etcd.settings import data_directory
from headrace.storage.etcd.wal import LogPosition, read_log

FOUNDING_TERM = 1  # of the entries that each founder writes by itself, before any election
WRITTEN_UNDER_A_LEADER = POINTER_FILE, "checkpoint/*", "segment/*", "archive/*"


class StartupState(msgspec.Struct, frozen=True):
    running: bool  # its etcd is
    log: LogPosition | None  # as of its start, if it is running
    has_history: bool  # it knows that the cluster once had a leader
    learner: bool = False  # it is being replaced, and has no vote yet
    current: bool = False  # its log is known to lack nothing that it acknowledged
    owner: bool = False  # its log is known not to be a copy of another keeper's
    rejected: bool = False  # etcd would not run on its data
    gone: frozenset[int] = frozenset()  # the keepers that the operator has told it not to wait for
    lacks: str = ""  # names a witness, and a commit that it knows of and no keeper in reach has
    has_voted: bool = False  # its etcd runs, and has added a vote or an entry to `log`


def learner_mark(run: Run, index: int) -> Path:
    return run.keeper_directory(index) / "etcd.learner"


def startup_state_on_disk(run: Run, index: int, running: bool = False) -> StartupState:
    data = data_directory(run, index)
    custody = Custody(data, index)
    if log := read_log(data):
        has_history = log.term > FOUNDING_TERM
    else:
        remains = [*data.glob("member/wal/*.wal"), *data.glob("member/snap/*.snap")]
        has_history = bool(remains) and not running
    has_history |= any(any(run.keeper_directory(index).glob(pattern)) for pattern in WRITTEN_UNDER_A_LEADER)
    learner = learner_mark(run, index).exists()
    # On a log with no entry, etcd knows no member and waits for ever. On another's, it is that other's twin.
    if not log or not log.last_index or (owner := custody.is_owner(log)) is False:
        return StartupState(running, None, has_history, learner)
    return StartupState(running, log, has_history, learner, custody.is_unbroken(log), bool(owner))


def awaited(present: dict[int, StartupState], members: int) -> set[int]:
    """The keepers that have not answered, and that nobody has said are gone."""
    gone = [] if lacking(present) else [state.gone for state in present.values()]
    return set(range(members)).difference(present, *gone)


def lacking(present: dict[int, StartupState]) -> str:
    return max((state.lacks for state in present.values()), default="")


def starters(present: dict[int, StartupState], members: int, *, bare: bool = True) -> set[int]:
    """The members that should be running: a bare majority or, without `bare`, as many more as is safe."""
    majority, all_heard = members // 2 + 1, not awaited(present, members)
    if lacking(present) and not all_heard:
        return set()
    if not any(state.has_history for state in present.values()):
        return set(present) if all_heard and len(present) >= majority else set()
    logs = _usable_logs(present, majority, all_heard)
    if len(logs) < majority:
        return set()
    end = max((log[:2] for index, log in logs.items() if not present[index].learner), default=None)
    longest = {index for index, log in logs.items() if log[:2] == end}

    def rank(index: int) -> tuple[object, ...]:
        # A learner comes last, but counts: it may have been promoted just as the quorum was lost.
        state = present[index]
        return not state.learner, state.running, index in longest, state.current, logs[index][:2], index

    ranked = sorted(logs, key=rank, reverse=True)
    chosen = set(ranked[:majority])
    if any(state.has_voted or (state.running and state.current) for state in present.values()):
        longest = set()  # that member may count on a vote or an entry that an old disk has forgotten since

    def may_vote(voters: set[int]) -> bool:
        return bool(voters & longest) or all(present[index].current for index in voters)

    for index in [] if bare else ranked[majority:]:
        if all(may_vote({index, *others}) for others in combinations(chosen, majority - 1)):
            chosen.add(index)
    return chosen


def could_start_without(gone: set[int], present: dict[int, StartupState], members: int) -> bool:
    """Whether it would help to be told that these are gone for good."""
    told = {index: msgspec.structs.replace(state, gone=frozenset(gone)) for index, state in present.items()}
    return bool(starters(told, members))


def _usable_logs(present: dict[int, StartupState], majority: int, all_heard: bool) -> dict[int, LogPosition]:
    """One for each member id. Those that etcd rejected count only if there is nothing else to try."""
    by_member = {
        state.log.member_id: (index, state.log)
        for index, state in sorted(
            present.items(), key=lambda item: (item[1].owner, item[1].running, item[0])
        )
        if state.log and (all_heard or state.current)
    }
    logs = dict(by_member.values())
    accepted = {index: log for index, log in logs.items() if not present[index].rejected}
    return accepted if len(accepted) >= majority else logs
