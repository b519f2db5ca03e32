"""Puts a new keeper in the place of one whose machine is gone, while the run goes on.

1. The newcomer asks the other keepers. One of them must be in charge, and none may hear the old keeper.
2. It tells them of the replacement, and waits until a majority of all keepers have that on their disks. Any
   majority then includes one that turns the old keeper away. The news spreads: transport/keeper_addresses.py.
3. It starts as a keeper with an empty disk does. Its etcd takes the old member's place as a learner
   (storage/etcd/process.py), which becomes a voter once its copies of the checkpoints and ledger are whole.

Each step follows from what the keepers say, so a replacement that is cut short can simply be made again. Of
two for the same keeper the later wins, and the other newcomer is turned away like any predecessor.
"""

import logging
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.host import Link
from headrace.core.messages import KeeperView, WhoKeeps
from headrace.core.messages.keepers import MOST_REPLACEMENTS, Replacement
from headrace.core.settings.config import RunSettings, check_keeper_hosts
from headrace.core.settings.run import PinnedRun, Run
from headrace.storage.etcd.settings import data_directory
from headrace.storage.identity import recorded_address, was_replaced
from headrace.transport import sockets
from headrace.transport.blocking import Connection
from headrace.transport.host import RealHost
from headrace.transport.keeper_addresses import REPLACED_FILE, keeper_addresses, with_keepers

log = logging.getLogger(__name__)

PATIENCE_S = 10.0  # outlasts a change of leader, and the moment for which a dead keeper still counts as heard
REPLY_S, RETRY_S = 2.0, 0.2


def take_place(run: Run, index: int, address: str) -> None:
    """Steps 1 and 2. The caller holds that keeper's lock."""
    addresses = keeper_addresses(run)
    is_known = addresses.was_replaced(index) and addresses.current[index] == address
    if is_known and recorded_address(run, index) in (address, ""):
        return  # it is only being restarted, which must work with no keeper in charge
    _check_address(run, index, address)
    give_up_at = time.monotonic() + PATIENCE_S
    while why_not := _try_to_replace(run, index, address):
        if time.monotonic() > give_up_at:
            raise HeadraceError(why_not)
        time.sleep(RETRY_S)
    addresses.write_note()
    if recorded_address(run, index) != address:
        # On a shared file system these are the old keeper's files. Its copies are of use, but not its vote.
        with suppress(FileNotFoundError):
            shutil.rmtree(data_directory(run, index))


def _check_address(run: Run, index: int, address: str) -> None:
    keepers = list(keeper_addresses(run).current)
    if len(keepers) == 1:
        raise HeadraceError(
            "A run's only keeper has nobody to copy from: take its directory along, with `headrace move`."
        )
    keepers[index] = address
    try:
        RunSettings(tuple(keepers))
    except ValueError as error:
        raise HeadraceError(f"Keeper {index} cannot be at {address}: {error}.") from None
    check_keeper_hosts(with_keepers(run, tuple(keepers)).config)
    host, _, port = address.rpartition(":")
    for offset in range(3):  # etcd takes the next two
        sockets.listen(f"{host}:{int(port) + offset}").close()


def _try_to_replace(run: Run, index: int, address: str) -> str:
    """Nothing once it is done, and else the reason why it is not."""
    addresses, views = keeper_addresses(run), _views(run)
    if why_not := objection(views, index, len(addresses.current)):
        return why_not
    leader = max(views, key=lambda view: (view.leads, view.serial))
    old = addresses.locate(leader.addresses[index])
    if addresses.current[index] not in (old, address):
        raise HeadraceError(
            f"The run's keepers are at {', '.join(leader.addresses)}: copy its run.toml to this machine."
        )
    if old != address:
        if address in addresses.ever_used() or address in leader.addresses:
            raise HeadraceError(f"{address} is or was a keeper's address: choose another port.")
        if len(addresses.replacements) >= MOST_REPLACEMENTS:
            raise HeadraceError(
                f"A run can replace only {MOST_REPLACEMENTS} keepers: stop it, and use `headrace move`."
            )
        serial = max([leader.serial, *(each.serial + 1 for each in addresses.replacements)])
        addresses.learn([Replacement(serial, index, old, address)])
        log.warning("Taking the place of keeper %d, which was at %s", index, old)
    told = [view for view in _views(run) if view.addresses[index] == address and view.has_noted]
    if 2 * len(told) <= len(addresses.current):
        return "Too few keepers could note the new address: check their disks, and run this command again."
    return ""


def objection(views: list[KeeperView], index: int, keepers: int) -> str:
    """Why that keeper cannot be replaced just now, by what those that answer say."""
    if any(index == view.index or index in view.hears for view in views):
        return f"Keeper {index} is running, so it is not gone: end it first, if it is broken."
    if not views:
        return (
            f"No keeper answers. If some have been replaced before, copy {REPLACED_FILE} from beside a "
            "running keeper's run.toml. If the run is stopped, use `headrace move`."
        )
    if 2 * len(views) <= keepers or not any(view.leads for view in views):
        return (
            f"Keeper {index} can be replaced only while most keepers run, and one is in charge: see "
            "`headrace status`. If the run is stopped, use `headrace move`."
        )
    return ""


def _views(run: Run) -> list[KeeperView]:
    def ask(address: str) -> KeeperView | None:
        with suppress(OSError), Connection(run, address, REPLY_S) as connection:
            connection.send(WhoKeeps())
            if (reply := connection.receive(REPLY_S)) and isinstance(reply[0], KeeperView):
                return reply[0]
        return None

    keepers = run.config.run.keepers
    with ThreadPoolExecutor(len(keepers)) as pool:
        return [view for view in pool.map(ask, keepers) if view and len(view.addresses) == len(keepers)]


class Registrar:
    """A running keeper's part: it notes replacements, says so, and exits if it has been replaced itself."""

    def __init__(self, run: PinnedRun, world: RealHost, on_news: Callable[[], None]) -> None:
        self._on_news = on_news
        self._run, self._world, self._addresses = run, world, keeper_addresses(run)
        self.address = self._addresses.current[run.index]
        self._addresses.write_note(run.home)
        world.on_replacement(self._on_replacement)

    def answer(self, link: Link, view: KeeperView) -> None:
        current = self._addresses.current

        def noted(has_noted: bool) -> None:
            link.send(msgspec.structs.replace(view, addresses=current, has_noted=has_noted))
            link.finish()

        self._world.in_thread(self._write_note, noted)

    def _write_note(self) -> bool:
        return self._addresses.write_note(self._run.home)

    def _on_replacement(self) -> None:
        if self._addresses.is_retired(self.address):  # at once, or its next heartbeat would pass for current
            self._write_note()
            sys.exit(was_replaced(self._run, self._run.index))
        log.warning("The keepers are now at %s", ", ".join(self._addresses.current))
        self._on_news()
        self._world.in_thread(self._write_note, lambda _: None)
