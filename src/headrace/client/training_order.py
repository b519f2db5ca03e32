"""How `headrace retrain` has a run's launchers start other trainers: by a file in the run's directory.

A launcher may have no route to the keepers, and a job's nodes read only the disk. Each starts the new
trainers beside its old ones (launch/trainers.py). The commit pointer alone decides which of them stay: an
order has *landed* once the pointer counts that many retrains, even if it was withdrawn at the last moment.
"""

import os
from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from headrace.client.exits import LAUNCHER_LOCK, last_launch, try_to_write
from headrace.core.errors import HeadraceError
from headrace.core.settings.privacy import make_private
from headrace.core.settings.retraining import CALLED_OFF, requested
from headrace.core.settings.run import Run, is_held, locked
from headrace.core.stored.records import RetrainRequest

T = TypeVar("T")

ORDERS_DIRECTORY = "retraining"
ORDER_VARIABLE = "HEADRACE_ORDER"  # the id of the order that a trainer was started for
UNEXPLAINED = "A new trainer failed while the run's disk was full: see its log, make room, and retrain again."


class TrainingOrder(msgspec.Struct, frozen=True):
    id: str  # a number is used again if its order did not land
    number: int
    argv: tuple[str, ...] | None  # None for each launcher's own command
    cwd: str | None
    env: dict[str, str]
    is_withdrawn: bool = False


class Relaunch(msgspec.Struct, frozen=True):
    """The command of the latest launch, if a retrain had replaced that of an earlier one.

    A job that only adds trainers, and was submitted before that launch, may still have the replaced one.
    """

    argv: tuple[str, ...]
    cwd: str | None
    submitted_at: float  # by the time of day
    order: TrainingOrder | None = None  # of the latest retrain that had a command
    replaced_jobs: tuple[str, ...] = ()  # those that had started before it, and run that if requeued


class PlacedOrder:
    def __init__(self, run: Run, order: TrainingOrder) -> None:
        self._run, self._id = run, order.id
        self._path = run.directory / ORDERS_DIRECTORY / f"{order.id}.failed"

    def failure(self) -> str:
        """How one of its trainers failed to start, with the end of its log. Empty if none has."""
        with suppress(OSError):
            return self._path.read_text(errors="replace") or UNEXPLAINED
        with suppress(HeadraceError):  # the file system may be away for a while
            if all(each.id != self._id for each in read_orders(self._run)):
                return "The run was launched again meanwhile, with its own command: retrain once more."
        return ""

    def fail(self, why: str) -> None:
        """Of several nodes' reasons, the first is kept. A full disk may take only an empty file."""
        draft = self._path.with_name(f"{os.urandom(8).hex()}.failed")
        with suppress(OSError):
            if not self._path.exists():
                with suppress(OSError):
                    draft.write_text(why, errors="replace")
                draft.rename(self._path)


def has_launcher(run: Run) -> bool:
    """For a run that is live: whether anybody would follow an order."""
    exits = last_launch(run)
    if not exits or not exits.has_trainers or exits.final or exits.taken_over:
        return False
    return bool(exits.job) or is_held(run.directory / LAUNCHER_LOCK)  # a job's lock may not be seen from here


def withdraw_orphan(run: Run, number: int) -> bool:
    """Withdraw the order for that retrain, if a command that was killed has left one out."""
    with _sole_command(run):
        orders = read_orders(run)
        if not orders or orders[-1].number != number or orders[-1].is_withdrawn:
            return False
        _withdraw(run, orders[:-1], orders[-1])
        return True


@contextmanager
def order_training(
    run: Run, number: int, argv: Sequence[str] | None, env: Mapping[str, str]
) -> Iterator[PlacedOrder]:
    """Have the launchers start trainers with these variables. An exception in the block withdraws the order.

    `argv` is run in the caller's working directory. With None, it is the current command again.
    """
    directory = run.directory / ORDERS_DIRECTORY
    with _sole_command(run):
        current = landed_order(read_orders(run), number - 1)
        name = os.urandom(8).hex()
        order = TrainingOrder(name, number, None, None, {**env, ORDER_VARIABLE: name})
        if argv:
            order = replace(order, argv=tuple(argv), cwd=os.getcwd())
        elif current:
            order = replace(order, argv=current.argv, cwd=current.cwd)
        kept = [current] if current else []
        for earlier in directory.glob("*.failed"):
            earlier.unlink()
        if error := try_to_write(_path(run), [*kept, order]):
            raise HeadraceError(
                f"Cannot write in {directory} ({error.strerror}): put that right, and try again."
            )
        try:
            yield PlacedOrder(run, order)
        except BaseException:
            _withdraw(run, kept, order)
            raise


def _withdraw(run: Run, kept: list[TrainingOrder], order: TrainingOrder) -> None:
    if try_to_write(_path(run), [*kept, replace(order, is_withdrawn=True)]):
        PlacedOrder(run, order).fail(CALLED_OFF)


def read_orders(run: Run) -> list[TrainingOrder]:
    """The latest, after the one that had landed when it was placed."""
    return _read(_path(run), list[TrainingOrder]) or []


def read_relaunch(run: Run) -> Relaunch | None:
    return _read(_relaunch_path(run), Relaunch)


def _read(path: Path, kind: type[T]) -> T | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.MsgspecError) as error:
        raise HeadraceError(
            f"Cannot read {path} ({error}): mend it, or delete it to go back to the launcher's command."
        ) from None


def note_called_off(run: Run, request: RetrainRequest) -> None:
    """For trainers that were started by hand. The leader is told too, but the next one would not know."""
    with suppress(OSError):
        make_private(run.directory / ORDERS_DIRECTORY)
        _called_off_path(run, request).touch()


def refuse_called_off(run: Run) -> None:
    """For a trainer that is about to take the run over. Its launcher may be too slow to end it."""
    if (request := requested()[0]) and _called_off_path(run, request).exists():
        raise HeadraceError(CALLED_OFF)
    if own := os.environ.get(ORDER_VARIABLE):
        order = next((each for each in read_orders(run) if each.id == own), None)
        if not order or order.is_withdrawn or PlacedOrder(run, order).failure():
            raise HeadraceError(CALLED_OFF)


def landed_order(orders: Sequence[TrainingOrder], retrains: int) -> TrainingOrder | None:
    return next((order for order in reversed(orders) if order.number <= retrains), None)


def forget_orders(run: Run, relaunch: Relaunch | None) -> None:
    if relaunch:
        try_to_write(_relaunch_path(run), relaunch)
    _path(run).unlink(missing_ok=True)


def _sole_command(run: Run) -> AbstractContextManager[object]:
    return locked(run.directory / ORDERS_DIRECTORY / "lock", "wait for the other `headrace retrain` to end")


def _called_off_path(run: Run, request: RetrainRequest) -> Path:
    return run.directory / ORDERS_DIRECTORY / f"{request.id}.called-off"


def _relaunch_path(run: Run) -> Path:
    return run.directory / ORDERS_DIRECTORY / "relaunch.json"


def _path(run: Run) -> Path:
    return run.directory / ORDERS_DIRECTORY / "orders.json"
