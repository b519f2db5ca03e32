"""Gives a stopped run's keepers new addresses, from a machine that sees all of their directories.

The addresses are first added to a list of all that the keepers ever had, then put into etcd, and last into
run.toml. However far an earlier move got, the list says whose each address in etcd is.
"""

import json
import secrets
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import msgspec
import tomlkit

from headrace.core import durable
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import TOOK_SHORT_STRETCHES, RunSettings, check_keeper_hosts, parse_config
from headrace.core.settings.run import Run, check_has_locks, check_settled, locked
from headrace.launch.rundir import check_not_live, free_keepers, remove_orders_to_forget
from headrace.storage.disk import replace_durably
from headrace.storage.etcd.move import check_can_move, move_members, moving_mark
from headrace.storage.etcd.own_network import move_in_own_network, needs_own_network
from headrace.storage.etcd.recovery import startup_state_on_disk
from headrace.storage.etcd.settings import peer_address, peer_addresses
from headrace.storage.identity import (
    check_directories,
    check_keeper_count,
    has_format_since,
    has_other_keepers,
    mark_begun,
    record_identity,
    unused_mark,
    was_founded,
)
from headrace.transport.keeper_addresses import keeper_addresses

FORMER_FILE = "former-keepers.json"


def has_begun(run: Run) -> bool:
    return any(startup_state_on_disk(run, index).has_history for index in run.keepers_in_sight())


def note_begun(run: Run) -> None:
    """Mark the run as begun, outside the keepers' directories: a purge of old files may leave those empty."""
    if not mark_begun(run):
        raise HeadraceError(f"Cannot write in {run.directory}: check its file system, and try again.")


def former_keepers(run: Run) -> dict[str, int]:
    """Each address that a keeper has had, the present ones too, with that keeper's index."""
    path = run.directory / FORMER_FILE
    try:
        former = msgspec.json.decode(path.read_bytes(), type=dict[str, int]) if path.exists() else {}
    except (OSError, msgspec.MsgspecError) as error:
        raise HeadraceError(f"Cannot read {path} ({error}): put it back, or delete it.") from None
    (addresses := keeper_addresses(run)).read_notes()
    former |= addresses.ever_used()
    return former | {address: index for index, address in enumerate(run.config.run.keepers)}


def check_not_left_behind(run: Run, keepers: Sequence[str]) -> None:
    """Refuse to move copies that an earlier move left here, as the run may have gone on from others.

    That move itself may be made again, and must be if it was cut short.
    """
    everyone = range(len(run.config.run.keepers))
    was_edited = any(has_other_keepers(run, index) for index in everyone)
    is_repeated = tuple(keepers) == keeper_addresses(run).current and not was_edited
    if is_repeated or any(moving_mark(run, index).exists() for index in everyone):
        return
    begun = [index for index in everyone if startup_state_on_disk(run, index).has_history]
    unused = [index for index in begun if unused_mark(run, index).exists()]
    if unused and len(begun) - len(unused) <= len(everyone) // 2:
        raise HeadraceError(
            f"Keepers {unused} have not run in {run.directory} since the last move, so these may be old "
            "copies: gather their directories from where they ran or, if they have not run, add --at-hand."
        )


def move_keepers(run: Run, keepers: Sequence[str], patience_s: float = 0) -> None:
    """Waits up to `patience_s` for keepers that are still running to exit."""
    text = _settings_with(run, keepers, was_moved=has_begun(run))
    moved = replace(run, config=parse_config(text, "the keepers"))
    check_keeper_hosts(moved.config)
    count = len(run.config.run.keepers)
    _check_in_sight(run)
    with ExitStack() as exits:
        for index in range(max(count, len(keepers))):
            exits.enter_context(locked(run.keeper_lock(index), "stop its keeper first", patience_s))
            check_has_locks(run.keeper_lock(index))
        check_keeper_count(run)
        if begun := has_begun(run):
            check_directories(run)
            check_settled(run)
            note_begun(run)
            check_can_move(run)
        if begun and len(keepers) != count:
            raise HeadraceError(f"This run began with {count} keeper(s): give as many.")
        former = former_keepers(run) if begun else {}
        for index, address in enumerate(keepers):
            if former.setdefault(address, index) != index:
                raise HeadraceError(f"{address} was keeper {former[address]}'s address: choose another port.")
            if keeper_addresses(run).is_retired(address):
                raise HeadraceError(
                    f"Keeper {index} was replaced, and {address} is not used again: give "
                    f"{keeper_addresses(run).locate(address)}, or choose another port."
                )
        known = {peer_address(address): index for address, index in former.items()}
        move = move_in_own_network if begun and count > 1 and needs_own_network(known) else move_members
        _write(run.directory / FORMER_FILE, json.dumps(former).encode())
        here = _at(run, exits.enter_context(free_keepers(len(keepers))))
        marks = [moving_mark(run, index) for index in range(len(keepers))]
        for mark in marks:
            _write(mark, b"")
        move(here, known, peer_addresses(moved))
        _write(run.directory / "run.toml", text)
        for index, mark in enumerate(marks):
            if not record_identity(moved, index):
                raise HeadraceError(f"Cannot write in {mark.parent}: check its file system, and try again.")
            if begun:
                _write(unused_mark(run, index), b"")
            durable.remove(mark)


def give_keepers(run: Run, count: int, exits: ExitStack) -> None:
    """Sees that a run on this machine has at least so many. Their ports stay claimed until `exits` ends."""
    if count <= (present := len(run.config.run.keepers)):
        return
    if (is_fixed := was_founded(run) or has_begun(run)) or "keepers" in _settings(run).get("run", {}):
        remedy = "start a new run" if is_fixed else f"take `keepers` out of {run.directory / 'run.toml'}"
        raise HeadraceError(
            f"This run has {present} keeper(s), and not {count}: ask for no more, or {remedy}."
        )
    _write(run.directory / "run.toml", _settings_with(run, exits.enter_context(free_keepers(count))))


def found_anew(run: Run) -> None:
    """For the copied run.toml of an earlier run, whose leftover processes the new one is to turn away."""
    if was_founded(run) or has_begun(run):
        raise HeadraceError(
            f"A run has begun in {run.directory}: copy only its run.toml and secret into an empty directory."
        )
    check_not_live(run)
    remove_orders_to_forget(run.directory)
    document = _settings(run)
    document.setdefault("run", {})["founding"] = 1 + secrets.randbelow((1 << 63) - 1)
    _write(run.directory / "run.toml", tomlkit.dumps(document).encode())


def note_format(run: Run) -> None:
    """Tells the ranks, which read only run.toml, if an earlier release began the run. So does a move."""
    if _lacks_format(run):
        _write(run.directory / "run.toml", tomlkit.dumps(_settings(run)).encode())


def _lacks_format(run: Run) -> bool:
    matters = bool(run.config.training.held_out_share) and not run.config.run.format
    return matters and not has_format_since(run, 8) and has_begun(run)


def _settings(run: Run) -> tomlkit.TOMLDocument:
    document = tomlkit.parse((run.directory / "run.toml").read_text("utf-8-sig"))
    if _lacks_format(run):
        document.setdefault("run", {})["format"] = TOOK_SHORT_STRETCHES
    return document


def _settings_with(run: Run, keepers: Sequence[str], was_moved: bool = False) -> bytes:
    document = _settings(run)
    document.setdefault("run", {})["keepers"] = list(keepers)
    if was_moved:
        document.setdefault("run", {})["was_moved"] = True
    return tomlkit.dumps(document).encode()


def _check_in_sight(run: Run) -> None:
    """Refuse to move keepers whose data cannot be seen from here, since they would begin the run anew.

    That a directory exists proves nothing, because every move creates them all for its locks.
    """
    count = len(run.config.run.keepers)
    missing = [index for index in range(count) if not run.keeper_directory(index).is_dir()]
    if ((run.directory / FORMER_FILE).exists() or was_founded(run)) and len(missing) > count // 2:
        raise HeadraceError(
            f"The directories of keepers {missing} are not in {run.directory}: put them back "
            "or gather them there, or else start a new run."
        )
    if was_founded(run) and not has_begun(run):
        raise HeadraceError(
            f"The keepers' directories in {run.directory} have been emptied: put their files back, "
            "or start a new run."
        )


def _at(run: Run, keepers: Sequence[str]) -> Run:
    return replace(run, config=msgspec.structs.replace(run.config, run=RunSettings(tuple(keepers))))


def _write(path: Path, content: bytes) -> None:
    if not replace_durably(path, memoryview(content)):
        raise HeadraceError(f"Cannot write {path}: check its file system, and try again.")
