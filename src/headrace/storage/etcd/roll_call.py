"""How keepers learn each other's states before any etcd member votes, and hear that a keeper is gone.

A question and its answer are one signed datagram each, on the number of etcd's peer port. The operator's word
is a third kind. It is signed with a token from the keeper's answer, so that it cannot be replayed later.
"""

import contextlib
import hmac
import secrets
import socket
import threading
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.storage.etcd.recovery import StartupState, awaited, lacking, starters
from headrace.storage.etcd.settings import peer_addresses
from headrace.transport.keeper_addresses import located
from headrace.transport.logs import ThrottledLog

ANSWER_WITHIN_S = 0.2
OPERATOR_WAITS_S = 2.0
NONCE_BYTES, SIGNATURE_BYTES, MOST_BYTES = 16, 32, 2048
QUESTION, ANSWER, GONE = b"?", b"!", b"-"
WITHOUT_A_COMMIT = (
    "start the missing keepers on their own directories. To give that commit up, end every process of the "
    "run, start the keepers again, and only then use `headrace go-on`."
)


class RollAnswer(NamedTuple):
    keeper: int
    state: StartupState
    token: bytes


class RollCall:
    """Answers from a thread until closed. Holding the port also keeps a twin off this member's files."""

    def __init__(
        self, run: Run, index: int, state: Callable[[], StartupState], on_gone: Callable[[set[int]], None]
    ) -> None:
        self._run, self._index, self._state, self._on_gone = run, index, state, on_gone
        self._token = secrets.token_bytes(NONCE_BYTES)
        own = peer_addresses(located(run))[index].to_bind()
        self._socket = _socket_for(own.host)
        try:
            self._socket.bind(own)
        except OSError:
            self._socket.close()
            raise
        self._closed = False
        self._thread = threading.Thread(target=self._answer, name="etcd-roll-call", daemon=True)
        self._thread.start()

    def ask(self) -> dict[int, StartupState]:
        """Of those that answer promptly, this member among them."""
        others = set(range(len(self._run.config.run.keepers))) - {self._index}
        answers = _call(self._run, others, ANSWER_WITHIN_S)
        return {self._index: self._state()} | {answer.keeper: answer.state for answer in answers}

    def close(self) -> None:
        self._closed = True
        with contextlib.suppress(OSError):  # it complains of having no connection, but wakes the thread
            self._socket.shutdown(socket.SHUT_RD)
        self._thread.join()
        self._socket.close()

    def _answer(self) -> None:
        run, complain = self._run, ThrottledLog()
        while not self._closed:
            with contextlib.suppress(OSError):
                datagram, asker = self._socket.recvfrom(MOST_BYTES)
                if nonce := _verify(run, QUESTION, datagram):
                    answer = msgspec.msgpack.encode(RollAnswer(self._index, self._state(), self._token))
                    self._socket.sendto(_sign(run, ANSWER + nonce, answer), asker)
                elif gone := _verify(run, GONE + self._token, datagram):
                    self._token = secrets.token_bytes(NONCE_BYTES)
                    self._on_gone(set(gone))
                elif asker:  # none if the socket was shut
                    complain(
                        f"{asker[0]}:{asker[1]}",
                        "its roll call is not signed with the run's secret",
                    )


def go_on_without(run: Run, gone: set[int]) -> None:
    """Tell the waiting keepers, for this outage only, that those others will not come."""
    peers = peer_addresses(located(run))
    everybody = set(range(len(peers)))
    if not gone or not gone <= everybody:
        raise HeadraceError(f"Name the keepers that are gone by their indices, from 0 to {len(peers) - 1}.")
    answers = _call(run, everybody, OPERATOR_WAITS_S)
    present = {
        answer.keeper: msgspec.structs.replace(answer.state, gone=frozenset(gone)) for answer in answers
    }
    if answering := sorted(gone & present.keys()):
        raise HeadraceError(
            f"Keeper {answering[0]} answers, so it is not gone: end it first, if it is broken."
        )
    if lacks := lacking(present):
        raise HeadraceError(f"{lacks}, so going on would lose it: {WITHOUT_A_COMMIT}")
    if silent := sorted(awaited(present, len(peers))):
        raise HeadraceError(f"Keeper {silent[0]} does not answer either: start it, and let UDP reach it.")
    if not starters(present, len(peers)):
        raise HeadraceError("The other keepers have too few logs for a majority: bring one of those back.")
    if not (waiting := [answer for answer in answers if not answer.state.running]):
        raise HeadraceError("No keeper is waiting for another: see `headrace status`.")
    for answer in waiting:
        with _socket_for(peers[answer.keeper].host) as teller, contextlib.suppress(OSError):
            teller.sendto(_sign(run, GONE + answer.token, bytes(gone)), peers[answer.keeper])
    told = _call(run, {answer.keeper for answer in waiting}, OPERATOR_WAITS_S)
    if not any(answer.state.running or gone <= answer.state.gone for answer in told):
        raise HeadraceError("The keepers did not hear that: try again.")


def _call(run: Run, keepers: Collection[int], patience_s: float) -> list[RollAnswer]:
    peers, nonce = peer_addresses(located(run)), secrets.token_bytes(NONCE_BYTES)
    answers: dict[int, RollAnswer] = {}
    with _socket_for(peers[0].host) as asker:
        for index in keepers:
            with contextlib.suppress(OSError):
                asker.sendto(_sign(run, QUESTION, nonce), peers[index])
        until = time.monotonic() + patience_s
        while len(answers) < len(keepers) and (left_s := until - time.monotonic()) > 0:
            asker.settimeout(left_s)
            with contextlib.suppress(OSError, msgspec.DecodeError):
                if body := _verify(run, ANSWER + nonce, asker.recv(MOST_BYTES)):
                    answer = msgspec.msgpack.decode(body, type=RollAnswer)
                    answers[answer.keeper] = answer
    return list(answers.values())


def _socket_for(host: str) -> socket.socket:
    return socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)


def _sign(run: Run, context: bytes, body: bytes) -> bytes:
    return hmac.digest(run.own_key("etcd/roll-call"), context + body, "sha256") + body


def _verify(run: Run, context: bytes, datagram: bytes) -> bytes | None:
    body = datagram[SIGNATURE_BYTES:]
    return body if hmac.compare_digest(datagram, _sign(run, context, body)) else None
