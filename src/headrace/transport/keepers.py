"""Sends a request to a run's keepers and gathers the replies. Any of them may be down or paused."""

import errno
import socket
import threading
import time
from queue import Empty, SimpleQueue
from typing import NamedTuple

from headrace.core.handlers import start_without_signals
from headrace.core.messages import Answer, Message, Unavailable
from headrace.core.settings.run import Run
from headrace.transport.blocking import Connection
from headrace.transport.handshake import Refused
from headrace.transport.keeper_addresses import keeper_addresses

# A machine that is cut off loses its name server too, and so never comes to look for a route.
NO_ROUTE = (errno.EHOSTUNREACH, errno.ENETUNREACH, socket.EAI_AGAIN)


class Replies(NamedTuple):
    answer: Answer | None  # the leader's
    alive: list[int]  # keepers that replied at all, the active one first
    error: str = ""  # why none can take charge, if one of them knows
    silent: bool = False  # one neither replied nor hung up, so it may be frozen or out of reach, and not dead
    refusal: str = ""  # why something that listens at a keeper's address is no keeper of this run
    waiting: str = ""  # which keepers the others are waiting for, and what can be done about it


def ask(run: Run, question: Message, timeout_s: float) -> Replies:
    """All are asked at once, so a frozen keeper costs time only if none is active."""
    addresses = keeper_addresses(run)
    asked, replies = addresses.current, _ask_all(run, question, timeout_s)
    if not replies.answer:  # the leader may be a replacement, of which a standby or a neighbour knows
        addresses.read_notes()
    if replies.answer or addresses.current == asked:
        return replies
    return _ask_all(run, question, timeout_s)


def _ask_all(run: Run, question: Message, timeout_s: float) -> Replies:
    replies: SimpleQueue[tuple[int, Message | OSError]] = SimpleQueue()

    def ask_one(index: int, address: str) -> None:
        reply: Message | OSError = TimeoutError()
        try:
            with Connection(run, address, timeout_s) as connection:
                connection.send(question)
                if received := connection.receive(timeout_s):
                    reply = received[0]
        except OSError as failure:  # down, which is a reply too
            reply = failure
        finally:
            replies.put((index, reply))

    keepers = keeper_addresses(run).current
    for index, address in enumerate(keepers):
        start_without_signals(threading.Thread(target=ask_one, args=(index, address), daemon=True).start)
    deadline = time.monotonic() + timeout_s
    alive: list[int] = []
    error, silent, refusal, waiting = "", False, "", ""
    for _ in keepers:
        try:
            index, reply = replies.get(timeout=max(0.0, deadline - time.monotonic()))
        except Empty:
            silent = True
            break
        if isinstance(reply, Answer):
            return Replies(reply, [index, *alive])
        if not isinstance(reply, OSError):
            alive.append(index)
        silent |= isinstance(reply, TimeoutError) or getattr(reply, "errno", None) in NO_ROUTE
        if isinstance(reply, Refused):
            refusal = f"Refused {keepers[index]}: {reply}"
        if isinstance(reply, Unavailable):
            error, waiting = error or reply.error, max(waiting, reply.waiting, key=len)
    return Replies(None, alive, error, silent, refusal, waiting)
