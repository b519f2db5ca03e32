"""Finds etcd and keeps one keeper's member running, without ever letting it vote on what it has forgotten.

Before each start the supervisor looks for a live quorum, and has that commit an entry without this member. A
majority then holds all that the member ever acknowledged, so whatever it has forgotten no longer matters. The
member joins with its own data or, if that is missing or etcd rejected it, under a new identity (remove, wipe,
add as a learner, promote). If there is no quorum, recovery.py says whether it may start.

Each step is worked out afresh from the disk and the quorum's list of members, so a crash between any two
needs no record. Only that the member has no vote yet is noted in a file, since the roll call must know that
when there is no quorum to ask.

A keeper that replaces another at a new address joins in the same way, and removes that one's member first.
"""

import contextlib
import errno
import json
import logging
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import msgspec
import xxhash

from headrace.core import durable
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import PinnedRun, Run
from headrace.storage.etcd import doorman
from headrace.storage.etcd.client import AdminClient, EtcdMember, NoAnswer
from headrace.storage.etcd.custody import Custody
from headrace.storage.etcd.recovery import (
    StartupState,
    awaited,
    could_start_without,
    lacking,
    learner_mark,
    starters,
    startup_state_on_disk,
)
from headrace.storage.etcd.roll_call import WITHOUT_A_COMMIT, RollCall
from headrace.storage.etcd.settings import (
    NO_PROXY,
    Address,
    client_addresses,
    data_directory,
    doorman_routes,
    peer_address,
    peer_addresses,
    settings_file,
    write_credentials,
)
from headrace.storage.etcd.strays import set_aside_strays
from headrace.storage.etcd.wal import LogExtent, LogPosition, measure_log, whole_extent
from headrace.storage.identity import signs_of_founding
from headrace.transport.keeper_addresses import keeper_addresses, located

log = logging.getLogger(__name__)

# Finding the program. Releases before 3.4.22, and 3.5.0 to 3.5.5, can leave members silently different
# after a crash, and 3.5.6 can refuse to start after a torn last record. From 3.4.28 on, that line's gateway
# names a Unix socket in a form that its gRPC refuses.

WANTED = "etcd 3.4.22 to 3.4.27, or 3.5.7 or later"
NO_SOCKET = (3, 4, 28), (3, 5, 0)  # from, and until
BY_HAND = f"put {WANTED} on PATH (see https://etcd.io/docs/latest/install/)"


def version_of(binary: Path) -> tuple[int, ...] | None:
    """None if it does not run, or is not etcd."""
    try:
        said = subprocess.run([binary, "--version"], capture_output=True, env={}, timeout=60).stdout
    except (OSError, subprocess.TimeoutExpired):
        return None
    match = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", said)
    return tuple(map(int, match.groups())) if match else None


def is_safe(version: tuple[int, ...]) -> bool:
    return (3, 4, 22) <= version < NO_SOCKET[0] or version >= (3, 5, 7)


def find_etcd() -> Path:
    """The first safe one on PATH, or else this Python environment's own."""
    problem = "There is no etcd here"
    for directory in [*os.get_exec_path(), str(own_copy().parent)]:
        binary = Path(directory, "etcd").absolute()
        if version := version_of(binary):
            if is_safe(version):
                return binary
            lacks_socket = NO_SOCKET[0] <= version < NO_SOCKET[1]
            flaw = "cannot serve on a Unix socket" if lacks_socket else "can corrupt data"
            problem = f"{binary} is version {'.'.join(map(str, version))}, which {flaw}"
    raise HeadraceError(f"{problem}: run `python -m headrace.keeper.etcd.binary`, or {BY_HAND}.")


def own_copy() -> Path:
    """Where install.py puts it."""
    return Path(sys.prefix, "bin", "etcd")


# One etcd process, which dies with its keeper and has a bounded log.

MAX_LOG_BYTES = 1 << 20  # in each of etcd.log and etcd.log.1
PROBE_BYTES = 1 << 16
NO_SPACE, NO_WRITES = "no space left", "a disk that takes no writes"
REMEDIES = {NO_SPACE: "make room on", "disk quota exceeded": "make room on", NO_WRITES: "check"}
LACK_SHOWN_S = 10.0  # several restarts
NOT_THE_DATAS_FAULT = (
    b"address already in use",
    b"no space left",
    b"no usable temporary directory",
    b"disk quota exceeded",
    b"too many open files",
    b"file descriptor limit of etcd process is too low",
)

# Left alone, Go adds threads up to the machine's cores as the hours pass, and lets its heap double.
RUNTIME = {"GOMAXPROCS": "4", "GOGC": "50"}

BARE_PYTHON = [sys.executable, "-I", "-S"]
# Where the doorman, which is such a Python, finds custody.py and what that imports.
LIBRARIES = [str(Path(__file__).parents[3]), *(str(Path(p.__path__[0]).parent) for p in (msgspec, xxhash))]

# Runs between fork and exec. It is a program of its own because preexec_fn can deadlock beside threads.
DIE_WITH_PARENT = """
import ctypes, os, signal, sys
PR_SET_PDEATHSIG = 1
ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


class Relocation(NamedTuple):
    """For a member that runs away from the addresses that it is known by: see move.py."""

    aliases: Sequence[Address]
    proxy: str


def _seat(run: Run, index: int) -> str:
    return run.own_key(f"custody/{index}/{run.config.run.keepers[index]}").hex()[:16]


class EtcdProcess:
    """The kernel kills it when the *thread* that made it ends, so that thread must outlive it."""

    def __init__(
        self,
        binary: Path,
        run: Run,
        index: int,
        joining: list[str] | None,
        relocation: Relocation | None = None,
        home: Path | None = None,
    ) -> None:
        """`joining` lists the peer URLs of a live cluster. It matters only to a member with no log.

        `home` is a path to the keeper's directory that a move does not change.
        """
        home, data = home or run.keeper_directory(index), data_directory(run, index)
        self.log_path = home / "etcd.log"
        self.custody = custody = Custody(home / data.name, index, secrets.token_hex(8), _seat(run, index))
        env = RUNTIME | {k: v for k, v in os.environ.items() if not _would_mislead(k.upper())}
        aliases = relocation.aliases if relocation else ()
        credentials = write_credentials(run, index, aliases)
        places = {
            "routes": doorman_routes(run, index, aliases),
            "credentials": [str(path.absolute()) for path in credentials],
            "custody": [str(data.absolute()), custody.index, custody.start],
            "libraries": LIBRARIES,
        }
        behind_doorman = [*BARE_PYTHON, doorman.__file__, json.dumps(places), str(binary)]
        with (
            _opened(home) as directory,
            settings_file(run, index, joining, credentials, directory) as settings,
            self.log_path.open("ab") as log,  # not a pipe, which would block etcd while its keeper is paused
        ):
            # Beside a file etcd ignores other flags. The directory is there for whoever reads `ps`.
            flags = [
                f"--config-file=/proc/self/fd/{settings.fileno()}",
                f"--data-dir={os.path.realpath(data)}",
            ]
            self._log_start = log.tell()
            self.process = subprocess.Popen(
                [*BARE_PYTHON, "-c", DIE_WITH_PARENT, str(os.getpid()), *behind_doorman, *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=[settings.fileno(), directory],
                env=env | ({"HTTPS_PROXY": relocation.proxy, "NO_PROXY": NO_PROXY} if relocation else {}),
            )

    def trim_log(self) -> None:
        with contextlib.suppress(OSError):
            if self.log_path.stat().st_size > MAX_LOG_BYTES:
                try:
                    shutil.copyfile(self.log_path, f"{self.log_path}.1")
                finally:
                    os.truncate(self.log_path, 0)
                    self._log_start = 0

    def rejected_its_data(self) -> bool:
        """Whether it ended by itself, for a reason that a fresh copy of the data might cure."""
        code = self.process.wait()
        if code <= 0 and -code not in (signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT):
            return False
        return not self.hindrance()

    def hindrance(self) -> str:
        """What it lacked, if its last words say, or if its disk cannot have taken them."""
        said = self.log_path.read_bytes()[self._log_start :][-16384:]
        named = next((reason.decode() for reason in NOT_THE_DATAS_FAULT if reason in said), "")
        return named or _why_unwritable(self.log_path.parent)

    def kill(self) -> None:
        """All that etcd has acknowledged is synced, and a polite stop waits seconds for absent peers."""
        self.process.kill()
        self.process.wait()


def _why_unwritable(directory: Path) -> str:
    """Nothing if it is not. It writes, since a count of free blocks does not show a quota."""
    try:
        with tempfile.TemporaryFile(dir=directory) as probe:
            probe.write(os.urandom(PROBE_BYTES))
    except OSError as error:
        return NO_SPACE if error.errno in (errno.ENOSPC, errno.EDQUOT) else NO_WRITES
    return ""


@contextlib.contextmanager
def _opened(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_PATH)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _would_mislead(variable: str) -> bool:
    return variable.startswith(("ETCD_", "HEADRACE_")) or variable.endswith("_PROXY")


# Starting it again and again.

POLL_S = 0.05
WAIT_FOR_ALL_S = 2.0  # even where fewer would do
WAIT_FOR_BARE_MAJORITY_S = 6.0  # after which more start, if that is safe: one may be damaged
HEARING_S = 2.0  # a stager that hears no leader calls every keeper within this
GIVE_WAY_AFTER_S = 1.0  # a joiner that nobody holds up has a log sooner
LEARNERS_TURN_S = 8.0  # a sound learner is promoted sooner
MOST_REJECTIONS = 3  # in a row, before that is called an error
COMPLAIN_EVERY_S = 10.0
MIN_TIMEOUT_S, MAX_TIMEOUT_S = 0.3, 3.0
HOPELESS_AFTER_S = 3.0
STUCK_AFTER_S = 10.0
HOPELESS = (
    "Most keepers have lost etcd's data, so this run cannot go on: "
    "put their keeper directories back, or start a new run."
)


class EtcdSupervisor:
    def __init__(self, run: Run, index: int) -> None:
        """HeadraceError if there is no safe etcd."""
        run.keeper_directory(index).mkdir(mode=0o700, exist_ok=True)
        self._run = run = PinnedRun.around(run, index)
        self._binary, self._index, self._home = find_etcd(), index, run.home
        self._data = run.path / data_directory(run, index).name  # as people know it
        self._url, self._learner_mark = peer_addresses(located(run))[index].url, learner_mark(run, index)
        self._addresses = keeper_addresses(run)
        self.refusal = ""  # why the run will not have a keeper at this address
        self.may_vote = True  # if not, a learner stays one
        self.waiting = ""  # for which keepers, and what the operator can do
        self.votes = False  # its etcd runs, and is a full member
        self._context = write_credentials(located(run), index).client_context()
        self._members = len(run.config.run.keepers)
        self._child: EtcdProcess | None = None
        self._log: LogPosition | None = None
        self._began_at = LogExtent()  # where a log that is not known to be current ended, as etcd started
        self._running = self._rejected = self._current = self._owner = self._hopeless = False
        self._signs = ", ".join(map(str, signs_of_founding(run)))
        self._has_history, self._rejections = bool(self._signs), 0
        self._unwritable_at, self._remedy = float("-inf"), ""
        self._gone: frozenset[int] = frozenset()
        self._lacking_commit: Callable[[], str] = lambda: ""
        self._hears_until = 0.0
        self._timeout_s, self._give_way_after_s = MIN_TIMEOUT_S, GIVE_WAY_AFTER_S
        self._blocker, self._learners_turn_s = (0, 0.0), LEARNERS_TURN_S  # see _await_learners_place
        self._complained_at = -COMPLAIN_EVERY_S
        self._stopping, self._damaged = threading.Event(), threading.Event()
        self._thread = threading.Thread(target=self._supervise, name="etcd-member", daemon=True)

    @property
    def pid(self) -> int | None:
        child = self._child
        return child.process.pid if child else None

    @property
    def error(self) -> str:
        """Why etcd cannot start until somebody steps in."""
        if self._rejections >= MOST_REJECTIONS:
            return (
                f"etcd keeps failing on {self._data}, and too few other keepers have its data: "
                "see etcd.log beside it, or start a new run from what `headrace export` saves. "
                "If a backup was copied over other files, put it back into an empty directory."
            )
        signs = f" A new run needs a directory without {self._signs[-600:]}." if self._signs else ""
        return HOPELESS + signs if self._hopeless else ""

    def heed_witnesses(self, lacking_commit: Callable[[], str]) -> None:
        """Call it as the keeper begins to listen. Logs that may be old then give witnesses time to call."""
        self._lacking_commit, self._hears_until = lacking_commit, time.monotonic() + HEARING_S

    def renew_custody(self) -> None:
        """Any thread may call this."""
        if child := self._child:
            child.custody.renew()

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        """Returns once etcd is gone."""
        self._stopping.set()
        if self._thread.is_alive():
            self._thread.join()

    def replace_member(self) -> None:
        """Its data is damaged in a way that etcd does not notice. Any thread may call this."""
        self._damaged.set()

    def _supervise(self) -> None:
        pause_s = POLL_S
        while not self._stopping.is_set():
            began = time.monotonic()
            try:
                data = self._home / self._data.name
                if noted := Custody(data, self._index).noted_extent():
                    set_aside_strays(data, noted)
                self._look_at_disk()
                roll_call = RollCall(self._run, self._index, self._state, self._on_gone)
                with contextlib.closing(roll_call):
                    joining = self._await_turn(roll_call)
                    if not self._stopping.is_set():
                        self._live(joining, roll_call)
            except OSError as error:
                self._complain(f"Cannot run etcd ({error}): check this keeper's disk and ports.")
            pause_s = min(2 * pause_s, 1.0) if time.monotonic() - began < 5 else POLL_S
            self._stopping.wait(pause_s)

    def _look_at_disk(self) -> None:
        found = startup_state_on_disk(self._run, self._index, self._running)
        self._log = found.log
        self._has_history |= found.has_history
        if not self._running:
            self._current, self._owner = found.current, found.owner

    def _state(self) -> StartupState:
        if self._running and not (self._log and self._has_history):
            self._look_at_disk()
        return StartupState(
            self._running,
            self._log,
            self._has_history,
            self._learner_mark.exists(),
            self._current,
            self._owner,
            self._rejected,
            self._gone,
            self._lacking_commit(),
            self._running and not self._current and self._has_log_grown(),
        )

    def _has_log_grown(self) -> bool:
        with contextlib.suppress(OSError):
            return measure_log(self._home / self._data.name, self._began_at)[:2] > self._began_at[:2]
        return True

    def _on_gone(self, keepers: set[int]) -> None:
        if not self._running:
            log.warning("Going on without keepers %s, as the operator says", sorted(keepers))
            self._gone |= keepers

    @property
    def trouble(self) -> str:
        """For `status`, while etcd keeps ending because it cannot write."""
        if time.monotonic() - self._unwritable_at > LACK_SHOWN_S:
            return ""
        return f"Keeper {self._index}'s etcd cannot write: {self._remedy} the disk of {self._data}."

    def _await_turn(self, roll_call: RollCall) -> list[str] | None:
        """Returns the peer URLs of the live cluster to join, or None to start without one."""
        began = able_since = hopeful_at = welcome_at = time.monotonic()
        heard_at = dict.fromkeys(range(self._members), began)
        self._timeout_s = MIN_TIMEOUT_S
        while not self._stopping.is_set():
            present, now = roll_call.ask(), time.monotonic()
            heard_at |= dict.fromkeys(present, now)
            absent = awaited(present, self._members)
            chosen = starters(present, self._members, bare=now - able_since < WAIT_FOR_BARE_MAJORITY_S)
            able_since = able_since if chosen else now
            hopeful_at = now if absent or chosen else hopeful_at
            self._hopeless = now - hopeful_at > HOPELESS_AFTER_S
            idle = sum(not state.running for state in present.values())
            if peer := self._find_quorum() if idle <= self._members // 2 else None:
                self.waiting = ""
                try:
                    if not (stranger := self._stranger(peer)):
                        return self._join(peer)
                    if time.monotonic() - welcome_at > HEARING_S:  # news of a replacement comes sooner
                        self.refusal = self._explain_refusal(stranger)
                except NoAnswer as error:
                    self._complain(f"etcd did not let this member join yet: {error}")
            elif all(now - heard_at[index] > WAIT_FOR_ALL_S for index in absent):
                may_be_old = any(
                    present[index].has_history and not present[index].current for index in chosen
                )
                if self._index in chosen and not (may_be_old and now < self._hears_until):
                    break
                self._explain_wait(present, absent, chosen, now - began, now - able_since)
            welcome_at = welcome_at if peer else time.monotonic()
            self._stopping.wait(POLL_S)
        return None

    def _find_quorum(self) -> AdminClient | None:
        everybody = client_addresses(located(self._run))
        others = [address for index, address in enumerate(everybody) if index != self._index]
        for address in others or everybody:  # a lone member is its own quorum
            with contextlib.suppress(NoAnswer):
                AdminClient(address, self._context, self._timeout_s).commit_nothing()
                self._has_history, self._gone = True, frozenset()
                return AdminClient(address, self._context, MAX_TIMEOUT_S)
        self._timeout_s = min(1.25 * self._timeout_s, MAX_TIMEOUT_S)
        return None

    def _own_entry(self, peer: AdminClient) -> EtcdMember | None:
        return next((member for member in peer.members() if member.peer_url == self._url), None)

    def _stranger(self, peer: AdminClient) -> EtcdMember | None:
        """A voter that we cannot place, if we are no voter ourselves. It may be the one that has our place.

        etcd takes one learner at a time. So if a learner finds none, its promotion makes no voter too many.
        """
        voters = [member for member in peer.members() if not member.is_learner]
        known = {peer_address(at).url for at in (*self._addresses.ever_used(), *self._addresses.current)}
        if any(member.peer_url == self._url for member in voters):
            return None
        return next((member for member in voters if member.peer_url not in known), None)

    def _explain_refusal(self, stranger: EtcdMember) -> str:
        address = self._addresses.current[self._index]
        return (
            f"The run has a keeper on {urlsplit(stranger.peer_url).hostname}, and none at {address}: put the "
            "run's own run.toml back. To replace a keeper that is gone for good, run "
            f"`headrace keeper {self._run.directory} --index {self._index} --replace-at {address}`."
        )

    def _remove_predecessors(self, peer: AdminClient) -> None:
        """Any keeper's, since etcd lets nobody join under a list that lacks a member. Raises NoAnswer."""
        if peer_address(self._addresses.current[self._index]).url != self._url:
            raise NoAnswer("this keeper has been replaced")
        retired = {
            peer_address(at).url for at in self._addresses.ever_used() if self._addresses.is_retired(at)
        }
        for member in peer.members() if retired else ():
            if member.peer_url in retired:
                log.warning("Removing etcd's member at %s, whose keeper was replaced", member.peer_url)
                peer.remove(member)

    def _join(self, peer: AdminClient) -> list[str]:
        self._remove_predecessors(peer)
        member = self._own_entry(peer)
        if member and not self._rejected and self._log and self._log.member_id == member.id:
            return [self._url]
        if not member or member.has_started or self._rejected:
            self._await_learners_place(peer)
        if member and (member.has_started or self._rejected):
            log.warning("etcd's data here is missing, old or damaged: joining again as a new member")
            self._mark_learner()
            peer.remove(member)
            member = None
        self._log, self._rejected = None, False
        if not member or member.is_learner:
            self._mark_learner()
        if not member:
            peer.add_learner(self._url)
        return [other.peer_url for other in peer.members()]

    def _mark_learner(self) -> None:
        self._learner_mark.touch()
        durable.sync_folder(self._learner_mark.parent)

    def _await_learners_place(self, peer: AdminClient) -> None:
        """etcd takes one learner at a time, so one that is stuck or gone must make way. Raises NoAnswer.

        A learner has no vote to lose, and its keeper joins again. It may only be slow, so the turns grow.
        """
        for other in (each for each in peer.members() if each.is_learner and each.peer_url != self._url):
            if other.id != self._blocker[0]:
                self._blocker = other.id, time.monotonic()
            if time.monotonic() - self._blocker[1] < self._learners_turn_s:
                raise NoAnswer(f"the member at {other.peer_url} is joining first")
            log.warning("etcd's member at %s does not catch up, and makes way for this one", other.peer_url)
            peer.remove(other)
            self._learners_turn_s *= 2

    def _live(self, joining: list[str] | None, roll_call: RollCall) -> None:
        if not self._home.samefile(self._data.parent):  # its keeper is about to exit
            raise OSError(f"{self._data.parent} was replaced")
        run = located(self._run)
        # A new member has nothing to forget, and a live quorum holds all that an old one acknowledged.
        self._current |= not self._log or joining is not None
        custody = Custody(self._home / self._data.name, self._index, seat=_seat(run, self._index))
        if not (self._current and self._log and custody.is_unbroken(self._log)):
            custody.forget()
        if not self._log:
            custody.give_up()
            if custody.data.exists():
                shutil.rmtree(custody.data)
        self._began_at = LogExtent() if self._current else whole_extent(custody.data)
        self._child = child = EtcdProcess(self._binary, run, self._index, joining, home=self._home)
        self._damaged.clear()
        self._running, self._hopeless, self.waiting, votes = True, False, "", False
        began = time.monotonic()
        try:
            while child.process.poll() is None and not self._stopping.wait(4 * POLL_S if votes else POLL_S):
                if self._damaged.is_set():
                    break
                if joining and not votes and self._must_give_way(roll_call, time.monotonic() - began):
                    log.warning("Another keeper's etcd is joining too: this one starts again, to let it pass")
                    self._give_way_after_s *= 2  # this one may only be slow, and the other stuck for good
                    break
                child.trim_log()
                self._keep(child.custody)
                self.votes = votes = votes or self._become_voter()
                self.waiting = "" if votes else self._explain_stall(time.monotonic() - began)
        finally:
            child.kill()
            self._keep(child.custody)
            self._child, self._running, self.votes = None, False, False
        if not self._stopping.is_set():
            self._rejected = child.rejected_its_data() or self._damaged.is_set()
            self._rejections = self._rejections + 1 if self._rejected and not joining else 0
            why = child.hindrance() or f"status {child.process.returncode}"
            if why in REMEDIES:
                self._remedy, self._unwritable_at = REMEDIES[why], time.monotonic()
            log.warning("etcd ended with %s; see %s", why, self._data.with_name(child.log_path.name))
            child.trim_log()

    def _must_give_way(self, roll_call: RollCall, waited_s: float) -> bool:
        """Whether this member and one of a lower index may be waiting for each other.

        An etcd with no log opens its ports, asks every member for its version with no deadline, and only then
        makes its log and answers. Two at once would wait for ever. Ending one fails the other's question, so
        that the other goes on. With no log, the one that ends has neither voted nor acknowledged anything.
        """
        wal = data_directory(self._run, self._index) / "member" / "wal"
        if waited_s < self._give_way_after_s or wal.exists():
            return False
        ahead = [state for index, state in roll_call.ask().items() if index < self._index]
        # The roll call takes time, in which the log may have been made.
        return any(state.running and not state.log for state in ahead) and not wal.exists()

    def _keep(self, custody: Custody) -> None:
        if self._current and (own := self._state().log):
            custody.keep(own.member_id)

    def _become_voter(self) -> bool:
        if not (peer := self._find_quorum()) or not (own := self._state().log):
            return False
        try:
            member = self._own_entry(peer)
            if not member or member.id != own.member_id:
                assert self._child is not None
                log.warning("etcd here is not the member that the others know at this address")
                self._current = False
                self._child.kill()
                return False
            # A majority now holds all that this member ever acknowledged, whatever its disk had forgotten.
            self._current = self._owner = True
            self._rejected, self._rejections = False, 0
            if member.is_learner:
                if not self.may_vote or self._stranger(peer):
                    return False
                self._remove_predecessors(peer)
                peer.promote(member)
                log.info("etcd here has caught up, and votes again")
        except NoAnswer:
            return False
        durable.remove(self._learner_mark)
        self._give_way_after_s, self._learners_turn_s = GIVE_WAY_AFTER_S, LEARNERS_TURN_S
        return True

    def _explain_stall(self, waited_s: float) -> str:
        """etcd applies no entry until its log has passed its database. A leader would refill that log."""
        if self._members > 1 or waited_s < STUCK_AFTER_S:
            return ""
        sentence = (
            f"etcd runs but commits nothing, so its disk hangs or its log was cut short: check {self._data}, "
            "or start a new run from what `headrace export` saves."
        )
        self._complain(sentence)
        return sentence

    def _explain_wait(
        self,
        present: dict[int, StartupState],
        absent: set[int],
        chosen: set[int],
        waited_s: float,
        able_s: float,
    ) -> None:
        go_on = f"`headrace go-on {str(self._run.directory)[-400:]} --without"
        if chosen and able_s > WAIT_FOR_BARE_MAJORITY_S:
            self.waiting = (
                f"Keepers {sorted(chosen)} have the logs to start from, but have no quorum yet: see their "
                f"etcd.log. If one of them is broken, end it and run {go_on} INDEX`."
            )
        elif absent and not chosen:
            self.waiting = (
                f"Waiting for keepers {sorted(absent)}: start them, and let TCP and UDP reach them."
            )
            if lacks := lacking(present):
                self.waiting = f"Waiting for keepers {sorted(absent)}. {lacks}: {WITHOUT_A_COMMIT}"
            elif could_start_without(absent, present, self._members):
                self.waiting += (
                    " They may know of later commits than the others do. Only if they are gone for good, "
                    f"run {go_on} {','.join(map(str, sorted(absent)))}`."
                )
        else:
            self.waiting = ""
        if not absent and not chosen:
            self._complain(HOPELESS)
        elif self.waiting and waited_s > COMPLAIN_EVERY_S:
            self._complain(f"{self.waiting} If the run has closed meanwhile, end this keeper too.")

    def _complain(self, sentence: str) -> None:
        if time.monotonic() - self._complained_at >= COMPLAIN_EVERY_S:
            self._complained_at = time.monotonic()
            log.error(sentence)
