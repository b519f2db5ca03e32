"""The stager's process: it listens, and runs a `Stager` on the real host, or the next if that is lost."""

import atexit
import gc
import logging
import os
import signal
import sys
import threading
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Any

from headrace.client.close_detector import CloseDetector
from headrace.client.exits import ask_to_be_spared
from headrace.core.errors import HeadraceError
from headrace.core.handlers import start_without_signals
from headrace.core.hung_folders import HUNG_AFTER_S
from headrace.core.settings.privacy import check_parents
from headrace.core.settings.run import Run, check_settled, node_name, rack_name
from headrace.stager.samples.shuffle import MAX_FEEDER_LINKS
from headrace.stager.stager import Stager
from headrace.stager.view import TICK_S
from headrace.storage.sample_files import Folder
from headrace.transport.cards import addresses_of
from headrace.transport.host import RealHost, own_address
from headrace.transport.logs import start_logging
from headrace.transport.machine import node_bytes
from headrace.transport.memory import Arena
from headrace.transport.presence import SEATS, count_trainers
from headrace.transport.role_names import RoleNames

log = logging.getLogger(__name__)

MAX_PEER_LINKS = 512  # a backstop: the layout is what keeps these few
SWITCH_S = 0.0005  # the longest that a link's thread waits for the interpreter while the loop is busy


@dataclass
class Remains:
    """What passes from one incarnation to the next."""

    arena: Arena = field(default_factory=Arena)
    stager: Stager | None = None

    def free_stager(self) -> None:
        """That takes a full collection, which its successor can afford only before it has joined."""
        if self.stager:
            former, self.stager = weakref.ref(self.stager), None
            gc.unfreeze()
            gc.collect()
            if former():  # the threads of its links are still ending
                time.sleep(TICK_S)
                gc.collect()


def serve(run: Run, node: str | None, host: str | None, remains: Remains | None = None) -> bool:
    """One incarnation of a stager. True if it ended by being declared lost."""
    sys.setswitchinterval(SWITCH_S)
    remains = remains or Remains()
    world, arena, endings = RealHost(run, cards=addresses_of(run.config.staging.cards)), remains.arena, []

    def end(expelled: bool) -> None:
        endings.append(expelled)
        world.stop()

    def on_disk_thread(work: Callable[[], Any], done: Callable[[Any], None]) -> None:
        # Not one of the loop's workers: a disk that hangs must not hold up the exit.
        threading.Thread(target=lambda: world.loop.post(partial(done, work())), daemon=True).start()

    stager = Stager(
        world,
        arena,
        run.config,
        end,
        Folder(run),
        on_disk_thread,
        node_bytes(),
        partial(count_trainers, run, node),
        remains.stager,
    )
    remains.free_stager()
    ip = own_address(run, host)
    world.listen_as(names := RoleNames(run, "stager", node), stager.trainers, limit=SEATS, share_fd=arena.fd)
    address = world.listen_on_cards(ip, stager, limit=MAX_PEER_LINKS)
    intake = world.listen_on_cards(ip, stager, limit=MAX_FEEDER_LINKS)
    log.info("Stager %x is listening at %s", stager.view.me, address)
    stager.start(node_name(node), address, intake, rack_name())
    last_assignment = stager.view.assignment

    def in_touch() -> bool:
        nonlocal last_assignment
        before, last_assignment = last_assignment, stager.view.assignment
        return last_assignment is not before or stager.trainers.last_checkpoint.is_coming

    CloseDetector(run).watch(world, in_touch, stager.end_at_close)
    ask_to_be_spared(world, lambda: stager.trainers.last_checkpoint.is_coming)
    world.loop.on_term = partial(stager.leave, partial(end, False))
    atexit.register(gc.freeze)  # or Python frees each block as it exits: a million took 35 s
    world.run()
    if stager.view.is_leaving:  # even if it was declared lost meanwhile, it is not to start again
        raise SystemExit(128 + signal.SIGTERM)
    if endings[0]:
        stager.retire()
        remains.stager = stager
        names.stop()
        world.close()
    return endings[0]


def _check_folder(folder: Path) -> None:
    """Now, since at the close a refusal would cost the samples. A disk that hangs must cost no training."""
    refusals: SimpleQueue[HeadraceError | None] = SimpleQueue()

    def check() -> None:
        refusal = None
        try:
            check_parents(folder)
        except HeadraceError as error:
            refusal = error
        refusals.put(refusal)

    def end_if_refused() -> None:
        if refusal := refusals.get():
            log.error("%s", refusal)
            os._exit(1)  # before it trains on what a stranger may have put there

    start_without_signals(Thread(target=check, daemon=True).start)
    try:
        if refusal := refusals.get(timeout=HUNG_AFTER_S):
            raise refusal
    except Empty:
        log.warning("The disk of %s does not answer, so this stager starts without it", folder)
        start_without_signals(Thread(target=end_if_refused, daemon=True).start)


def run_stager(run: Run, node: str | None, host: str | None) -> None:
    start_logging("stager", node_name(node))
    check_settled(run)
    _check_folder(Folder(run).path)
    remains = Remains()
    while serve(run, node, host, remains):
        log.warning("This stager was declared lost; starting again as a new one")
