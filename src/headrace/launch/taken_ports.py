"""Moves the keepers of a run on this machine away from ports that somebody else has taken.

Any user may bind a free port, and nothing holds a run's between two launches. Only keepers on loopback are
moved: other machines may have copies of a run.toml that names any others.

It is a module of its own because it needs move.py, which needs rundir.py.
"""

import logging
import socket
import time
from contextlib import ExitStack

from headrace.core.settings.run import Run
from headrace.launch.move import former_keepers, move_keepers
from headrace.launch.rundir import DYING_S, free_keepers
from headrace.storage.etcd.own_network import is_taken
from headrace.storage.etcd.settings import Address, client_addresses

log = logging.getLogger(__name__)


def leave_taken_ports(run: Run, exits: ExitStack) -> Run:
    """The run as it then is. No keeper may be running. Its ports stay claimed until `exits` ends."""
    needed = [Address(host, port + offset) for host, port in client_addresses(run) for offset in (-1, 0, 1)]
    if not all(address.is_loopback for address in needed):
        return run
    give_up_at = time.monotonic() + DYING_S  # the etcd of a launcher that was just killed may have them still
    while (taken := _claim_all(needed, exits)) and time.monotonic() < give_up_at:
        time.sleep(0.2)
    if not taken:
        return run
    keepers = exits.enter_context(free_keepers(len(run.config.run.keepers), but=former_keepers(run)))
    log.warning("Another program has ports %s, so the keepers move to %s.", taken, ", ".join(keepers))
    move_keepers(run, keepers)
    return Run.open(run.directory)


def _claim_all(addresses: list[Address], exits: ExitStack) -> list[int]:
    """Returns the ports that are taken, and then claims none.

    A port looks free until its keeper has bound it, so of two launchers that start together, the one that
    binds an abstract socket of its name has it.
    """
    with ExitStack() as claims:
        taken = []
        for address in dict.fromkeys(addresses):
            name = f"\0headrace-launch-{address.host}:{address.port}"
            try:
                claims.enter_context(socket.socket(socket.AF_UNIX)).bind(name)
            except OSError:
                taken.append(address.port)
            else:
                taken += [address.port] * is_taken(address)
        if not taken:
            exits.enter_context(claims.pop_all())
    return taken
