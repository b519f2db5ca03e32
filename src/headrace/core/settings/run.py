"""A run's directory as one machine sees it: run.toml, the secret, the settings that are fixed once the run
has begun, and the lock that keeps a second process out.
"""

import contextlib
import fcntl
import hmac
import os
import secrets
import socket
import time
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from headrace.core.bounded_files import read_whole
from headrace.core.errors import HeadraceError
from headrace.core.handlers import raise_if_a_handlers
from headrace.core.hung_folders import answering
from headrace.core.settings.config import Config, parse_config
from headrace.core.settings.privacy import check_directory, make_private
from headrace.core.stored import migrations
from headrace.core.stored.checksums import seal_json

MIN_SECRET_BYTES = 16

RETRY_S = 0.2
JOINED_VARIABLE = "HEADRACE_JOINED_FILE"
NO_LOCKS_FILE = "no-locks"  # left by a job with --no-locks: a lock that seems free may be held elsewhere


@dataclass(frozen=True)
class Run:
    directory: Path
    config: Config
    secret: bytes = field(repr=False)

    @staticmethod
    def open(directory: str | os.PathLike[str] | None = None, secret: bytes = b"") -> "Run":
        """With no directory, the one that HEADRACE_RUN names. It refuses one that others control."""
        run = Run.for_rank(directory, secret)
        check_directory(run.directory, "run.toml")
        training = run.config.training
        if training.held_out_share:
            draw = migrations.own_draw(run.config, {note.held_out_by for note in _notes(run)})
            training = msgspec.structs.replace(training, held_out_draw=draw)
        return replace(run, config=msgspec.structs.replace(run.config, training=training))

    @staticmethod
    def for_rank(directory: str | os.PathLike[str] | None = None, secret: bytes = b"") -> "Run":
        """As `open`, with no look at the keepers' notes: a rank need not know which steps are held out.

        Nor does it look at who owns what. It must not be stopped, and gives its ring only to its own user.
        """
        directory = directory or os.environ.get("HEADRACE_RUN")
        if not directory:
            raise HeadraceError(
                "Start this program with `headrace run`, or set HEADRACE_RUN to the run directory."
            )
        check_path(path := Path(directory).absolute())
        try:
            text = read_whole(path / "run.toml")
        except OSError as error:
            raise_if_a_handlers(error)
            raise HeadraceError(
                f"Cannot read {path / 'run.toml'} ({error.strerror}): check the path, "
                f"or run `headrace init {path}`."
            ) from None
        return Run(path, parse_config(text, str(path / "run.toml")), secret or _read_secret(path / "secret"))

    @staticmethod
    def beside(directory: Path) -> "Run":
        """Another run on the same stream. HEADRACE_SECRET is the caller's own, so it is not used."""
        return Run.open(directory, _read_secret(directory / "secret", variable=False))

    def key(self, purpose: str) -> bytes:
        """A key of its own for each use of the secret, and for each run that shares it."""
        purpose = f"run/{self.config.run.id}/{purpose}" if self.config.run.id else purpose
        return hmac.digest(self.secret, purpose.encode(), "sha256")

    def own_key(self, purpose: str) -> bytes:
        """As `key`, but not shared with a run that `init --anew` began from this one's files.

        Only what serves both, such as a rank and its ring, may go by `key`.
        """
        founding = self.config.run.founding
        return self.key(f"{purpose}/{founding}" if founding else purpose)

    @property
    def fingerprint(self) -> bytes:
        """Tells runs apart within one process. The secret does not, as several runs may share it."""
        return self.own_key("fingerprint")

    @property
    def link_key(self) -> bytes:
        """With another seed or share, a process would misname samples or train on held-out ones.

        With another `tls`, it would send in the clear what the others were told to encrypt. With another
        `founding`, it is left over from an earlier run. Ranks use no such link, so they can serve the next.
        """
        run, training = self.config.run, self.config.training
        held_out = f"{float(training.held_out_share)}/{training.held_out_steps}"
        held_out += "" if training.held_out_draw == "digits" else f"/{training.held_out_draw}"
        return self.own_key(f"link/{run.seed}/{held_out}/{run.tls}/{_ensemble(self.config)}")

    def local_address(self, role: str, node: str | None = None) -> str:
        """Where a node's feeder or stager listens: an abstract Unix socket, which dies with its process."""
        return "@headrace-" + self._address_key(role, node).hex()[:32]

    def spare_address(self, role: str, node: str | None, second: int) -> str:
        """Where it listens in that second of the clock, if a stranger has its name: see role_names.py."""
        return "@headrace-" + hmac.digest(self._address_key(role, node), b"%d" % second, "sha256").hex()[:32]

    def _address_key(self, role: str, node: str | None) -> bytes:
        """A run with no id goes by its first keeper's address, at which no other run can listen."""
        keeper = "" if self.config.run.id else f"/{self.config.run.keepers[0]}"
        return self.key(f"address/{role}/{node_name(node)}{keeper}")

    def keeper_directory(self, index: int) -> Path:
        return self.directory / f"keeper-{index}"

    def keepers_in_sight(self) -> list[int]:
        """All but those whose directory hangs. Whoever can do without one looks only in these."""
        everyone = range(len(self.config.run.keepers))
        return answering([Run.keeper_directory(self, index) for index in everyone])  # never a pinned one

    def keeper_lock(self, index: int) -> Path:
        """Held by whoever writes in that directory."""
        return self.keeper_directory(index) / "lock"


@dataclass(frozen=True)
class PinnedRun(Run):
    """Reaches one keeper's directory by a descriptor, so as never to write in a backup moved to its path."""

    index: int
    home: Path

    @staticmethod
    def around(run: Run, index: int) -> "PinnedRun":
        descriptor = os.open(run.keeper_directory(index), os.O_RDONLY | os.O_DIRECTORY)
        home = Path("/proc/self").resolve() / "fd" / str(descriptor)  # good in this process's children too
        pinned = PinnedRun(run.directory, run.config, run.secret, index, home)
        weakref.finalize(pinned, os.close, descriptor).atexit = False  # threads may still use it then
        return pinned

    def keeper_directory(self, index: int) -> Path:
        return self.home if index == self.index else super().keeper_directory(index)

    @property
    def path(self) -> Path:
        """Where that directory was found, for messages."""
        return super().keeper_directory(self.index)


def check_path(directory: Path) -> None:
    """JSON, Parquet and TensorBoard can name no other."""
    try:
        str(directory.absolute()).encode()
    except UnicodeEncodeError:
        raise HeadraceError(f"The path {os.fsencode(directory)!r} is not UTF-8: choose another.") from None


def node_name(node: str | None = None) -> str:
    return node or os.environ.get("HEADRACE_NODE") or socket.gethostname()


def rack_name() -> str:
    """HEADRACE_RACK, or else the switches above this node in Slurm's topology. Empty if neither says."""
    if (rack := os.environ.get("HEADRACE_RACK")) is None:
        # Such as "core.leaf3.node17" and "switch.switch.node". A node's own name may have dots in it.
        path = os.environ.get("SLURM_TOPOLOGY_ADDR", "").split(".")
        pattern = os.environ.get("SLURM_TOPOLOGY_ADDR_PATTERN")
        rack = ".".join(path[: pattern.count(".") if pattern else -1])
    return rack[-200:]


def create_secret(directory: Path) -> None:
    """Leaves an existing secret alone."""
    try:
        descriptor = os.open(directory / "secret", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError:
        return
    try:
        with os.fdopen(descriptor, "w") as file:
            file.write(secrets.token_hex(32) + "\n")
            file.flush()
            os.fsync(descriptor)
    except OSError:
        (directory / "secret").unlink()  # an empty one would be refused ever after
        raise


def _read_secret(path: Path, variable: bool = True) -> bytes:
    secret = os.environb.get(b"HEADRACE_SECRET") if variable else None
    if not secret:
        try:
            if path.stat().st_mode & 0o077:
                raise HeadraceError(f"Other users can read the run's secret: run `chmod 600 {path}`.")
            secret = read_whole(path)
        except OSError as error:
            raise_if_a_handlers(error)
            raise HeadraceError(
                f"Cannot read {path} ({error.strerror}): copy it from where the run was made, "
                "or set HEADRACE_SECRET."
            ) from None
    if len(secret.strip()) < MIN_SECRET_BYTES:
        raise HeadraceError(
            f"The run's secret is too short: use at least {MIN_SECRET_BYTES} random characters."
        )
    return secret.strip()


# The settings that cannot change once a run has begun, since the ledger is read with them.
#
# Another seed would give every recorded sample another index. Another seed or share would have a step that
# was held out trained on when it is put again. Each keeper notes them in its directory as it first starts. A
# machine with no such note in sight is refused by the others instead: see `Run.link_key`.

SETTLED_FILE = "settled.json"
SPARE_FILE = "settled.spare"  # a second copy, in a run whose draw of held-out steps is not in run.toml


class FixedSettings(msgspec.Struct, forbid_unknown_fields=True):
    seed: int
    held_out_share: float
    held_out_steps: int = 1
    ensemble: str = ""  # see _ensemble
    held_out_by: str = "digits"  # the draw


class SettledNote(msgspec.Struct):
    """The first two releases know no formats, and would delete the checkpoints of a run that they cannot
    read. But they heed the settings in this file. So it shows them some that no run.toml has.
    """

    settings: FixedSettings
    seed: int = -1
    held_out_share: float = -1.0
    ensemble: str = "settings that only a later Headrace can read, so use that version"
    format: int = migrations.FORMAT


def check_settled(run: Run) -> None:
    """Against every keeper's note that is in sight."""
    if run.config.staging.carry_over_dir and not run.config.run.id:
        raise HeadraceError(
            "Runs with no id would share their samples in staging.carry_over_dir: "
            f"set run.id to a large random number in every copy of {run.directory / 'run.toml'}."
        )
    for first in _notes(run):
        if first.ensemble != _ensemble(run.config):
            raise HeadraceError(
                f"This run began with {first.ensemble or 'no ranks_per_member'}: "
                f"put that back in {run.directory / 'run.toml'}, or start a new run."
            )
        if msgspec.structs.replace(first, held_out_by=run.config.training.held_out_draw) != _of(run):
            raise HeadraceError(
                f"This run began with seed = {first.seed} and held_out_share = {first.held_out_share}, "
                f"with held_out_steps = {first.held_out_steps}: "
                f"put those back in {run.directory / 'run.toml'}, or start a new run."
            )


def settle(run: Run, index: int) -> None:
    """The caller holds that keeper's lock."""
    check_settled(run)
    directory, settings = run.keeper_directory(index), settled_by(run, index) or _of(run)
    has_spare = settings.held_out_by != "digits" or os.path.exists(directory / SPARE_FILE)
    for name in (SETTLED_FILE, SPARE_FILE) if has_spare else (SETTLED_FILE,):
        if _read_note(directory / name) != settings:
            # A keeper whose disk is full must still start.
            with contextlib.suppress(OSError), (directory / name).open("wb", buffering=0) as file:
                file.write(seal_json(msgspec.json.encode(SettledNote(settings))))
                os.fsync(file)


def _of(run: Run) -> FixedSettings:
    training = run.config.training
    return FixedSettings(
        run.config.run.seed,
        training.held_out_share,
        training.held_out_steps,
        _ensemble(run.config),
        training.held_out_draw,
    )


def _ensemble(config: Config) -> str:
    """The settings that say which member a rank belongs to, and whether it is trained on."""
    size, held_out = config.simulation.ranks_per_member, sorted(set(config.training.held_out_members))
    return f"ranks_per_member = {size} and held_out_members = {held_out}" if size else ""


def _notes(run: Run) -> list[FixedSettings]:
    return [note for index in run.keepers_in_sight() if (note := settled_by(run, index))]


def settled_by(run: Run, index: int) -> FixedSettings | None:
    """None if it is missing or damaged, or its keeper has had no part in the run. That writes it again."""
    directory = run.keeper_directory(index)
    with contextlib.suppress(OSError):
        if (directory / "head.json").exists() or any(directory.glob("segment/*")):
            return _read_note(directory / SETTLED_FILE) or _read_note(directory / SPARE_FILE)
    return None


def _read_note(path: Path) -> FixedSettings | None:
    try:
        return msgspec.convert(migrations.read_settings(path), FixedSettings)
    except (OSError, ValueError, msgspec.MsgspecError):
        return None


@contextmanager
def locked(path: Path, advice: str, patience_s: float = 0) -> Iterator[os.stat_result]:
    """Keeps two processes, on any machines that share the file system, out of one directory.

    Makes the file if need be, and its directory private. `advice` is for a user who finds it taken.
    """
    make_private(path.parent)
    try:
        lock = path.open("a")
    except OSError as error:
        raise HeadraceError(
            f"Cannot write in {path.parent} ({error.strerror}): choose another path."
        ) from None
    give_up_at = time.monotonic() + max(patience_s, 2 * RETRY_S)  # `is_held` takes it for a moment
    with lock:
        while not _try(lock.fileno()):
            if time.monotonic() >= give_up_at:
                raise HeadraceError(f"{path.parent} is in use: {advice}.")
            time.sleep(RETRY_S)
        yield os.fstat(lock.fileno())


def is_held(path: Path) -> bool:
    """Whether some process, on any machine that shares the file system, is inside `locked` on that file."""
    with contextlib.suppress(OSError), path.open("rb") as lock:
        return not _try(lock.fileno(), fcntl.LOCK_SH)
    return False


def check_has_locks(path: Path) -> None:
    """For a keeper's directory, by a file in it. Without locks, etcd fails as if its data were damaged."""
    if error := _lock_error(path):
        raise HeadraceError(
            f"The file system of {path.parent} has no locks (flock: {error.strerror}), which the keepers "
            "need: copy the run as it is to another, or on Lustre ask for the `flock` mount option."
        )


def are_locks_seen(directory: Path, lock: Path) -> bool:
    """Whether that lock of the run in `directory` is free on every machine, if it is free on this one."""
    return not (os.path.exists(directory / NO_LOCKS_FILE) or _lock_error(lock))


def _lock_error(path: Path) -> OSError | None:
    with contextlib.suppress(OSError), path.open("rb") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return None if isinstance(error, BlockingIOError) else error
    return None


def _try(descriptor: int, how: int = fcntl.LOCK_EX) -> bool:
    try:
        fcntl.flock(descriptor, how | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    except OSError:
        pass  # some parallel file systems have no locks
    return True
