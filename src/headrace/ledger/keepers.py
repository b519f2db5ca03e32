"""Putting a question to a run's keepers, of which any may be down or frozen."""

import threading
import time
from queue import Empty, SimpleQueue
from typing import NamedTuple

from headrace.core.messages import Answer, Message, Unavailable
from headrace.wire.blocking import Connection
from headrace.wire.run import Run


class Replies(NamedTuple):
    answer: Answer | None  # the active keeper's
    alive: list[int]  # keepers that replied at all, the active one first
    error: str = ""  # why none can take charge, if one of them knows


def ask(run: Run, question: Message, timeout_s: float) -> Replies:
    """All are asked at once, so a frozen keeper costs time only if none is active."""
    replies: SimpleQueue[tuple[int, Message | None]] = SimpleQueue()

    def ask_one(index: int, address: str) -> None:
        reply = None
        try:
            with Connection(run, address, timeout_s) as connection:
                connection.send(question)
                reply = connection.receive(timeout_s)
        except OSError:
            pass  # down, which is a reply too
        finally:
            replies.put((index, reply[0] if reply else None))

    keepers = run.config.run.keepers
    for index, address in enumerate(keepers):
        threading.Thread(target=ask_one, args=(index, address), daemon=True).start()
    deadline = time.monotonic() + timeout_s
    alive: list[int] = []
    error = ""
    for _ in keepers:
        try:
            index, reply = replies.get(timeout=max(0.0, deadline - time.monotonic()))
        except Empty:
            break
        if isinstance(reply, Answer):
            return Replies(reply, [index, *alive])
        if reply is not None:
            alive.append(index)
        if isinstance(reply, Unavailable):
            error = error or reply.error
    return Replies(None, alive, error)
