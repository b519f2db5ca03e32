"""Links that behave as TCP does at its worst: late, stalled by a cut, or broken with a suffix lost.

Messages really are encoded and decoded. A payload is read only as it arrives, so a sender that changes
one too early is caught, and some time passes between `place` and `on_message`.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Union

import msgspec
import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.host import NOTHING, Receiver
from headrace.core.messages import Block, Cargo, Message, all_messages
from headrace.protocol.invariants import Invariants
from tests.simulator.world import Broken, Process, World

OPEN_S = 5.0
KERNEL_BYTES = 16 << 10
LOCAL_S = 5e-5
RETRANSMIT_S, RESEND_SYN_S = 0.2, 1.0  # Linux's least timeouts
TRICKLE_S = 0.05

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Union[tuple(all_messages())]).decode  # noqa: UP007

Cut = tuple[frozenset[str], frozenset[str]]  # nothing gets from the first machines to the second
Frame = tuple[bytes, tuple[Any, ...], int]


@dataclass
class Listener:
    process: Process
    receiver: Receiver
    room: int


class Network:
    def __init__(self, world: World, latency_s: float) -> None:
        self.world, self.latency_s = world, latency_s
        self.lossy = False  # whether closing a link may lose what it was given
        self.cuts: list[Cut] = []
        self.slow: dict[str, float] = {}  # by machine: the most that is added to each message
        self.loss = 0.0  # the share of packets between machines that must be sent again
        self.bytes_per_s: dict[str, float] = {}  # by machine: of each link that carries gradients or weights
        self.losses: dict[str, float] = {}  # by machine: as `loss`, on its links alone
        self.one_way: dict[str, str] = {}  # by machine: "in" or "out", if `bytes_per_s` holds only that way
        self.ambushes: dict[type[Message], Callable[[End], None]] = {}  # each sprung once, by a delivery
        self.show: Callable[[End, Message], None] | None = None
        self.invariants: Invariants | None = None
        # A script's hold: a link stands still while any of these is true of its next message.
        self.holds: list[Callable[[End, Message], bool]] = []
        self.stalled: list[End] = []
        self._listeners: dict[str, Listener] = {}

    def listen(self, process: Process, address: str, receiver: Receiver, limit: int) -> str:
        if address.endswith(":0"):
            address = f"{process.machine}:{10000 + len(self._listeners)}"
        self._listeners[address] = Listener(process, receiver, limit)
        return address

    def dial(self, process: Process, address: str, receiver: Receiver) -> "End":
        near, far = End(self), End(self)
        near.peer, far.peer = far, near
        near.belong(process, receiver)
        near.known = True
        machine, give_up_at = address.partition(":")[0], self.world.now + OPEN_S

        def connect() -> None:
            if near.closed and not far.frames:
                return
            listener, cut = self._listeners.get(address), not self.joins(process.machine, machine)
            if not cut and listener and listener.process.awake and listener.room:
                far.accept(listener)
            elif (cut or (listener and listener.process.alive)) and self.world.now < give_up_at:
                process.after(0.2 if cut else 0.03, connect)
            else:
                near.go_down()

        lost_s = self.retransmit_s(process.machine, machine, 2, RESEND_SYN_S)
        process.after(4 * self.delay_s(process.machine, machine) + lost_s, connect)
        return near

    def retransmit_s(self, source: str, target: str, packets: int, timeout_s: float) -> float:
        """The time lost to so many packets that only a timeout recovers. It doubles with each in a row."""
        lost_s, loss = 0.0, max(self.loss, self.losses.get(source, 0.0), self.losses.get(target, 0.0))
        for _ in range(packets if loss and source != target else 0):
            wait_s = timeout_s
            while self.world.random.random() < loss:
                lost_s, wait_s = lost_s + wait_s, 2 * wait_s
        return lost_s

    def carry_s(self, source: str, target: str, nbytes: int, message: Cargo) -> float:
        ends = [end for end, way in ((source, "out"), (target, "in")) if self.one_way.get(end, way) == way]
        rates = [self.bytes_per_s[end] for end in ends if end in self.bytes_per_s]
        return nbytes / min(rates) if rates and source != target else 0.0

    def delay_s(self, source: str, target: str) -> float:
        draw = self.world.random.random()
        if source == target:
            return LOCAL_S * (1 + draw)
        slow_s = self.slow.get(source, 0.0) + self.slow.get(target, 0.0) if self.slow else 0.0
        return self.latency_s * (0.5 + draw + 8 * draw**40) + slow_s * draw

    def blocks(self, source: str, target: str) -> bool:
        return source != target and any(source in left and target in right for left, right in self.cuts)

    def joins(self, one: str, other: str) -> bool:
        return not self.cuts or not (self.blocks(one, other) or self.blocks(other, one))

    def mend(self, cut: Cut) -> None:
        self.cuts.remove(cut)
        self.retry(within_s=0.4)  # each connection finds out at its own next retransmission

    def retry(self, within_s: float) -> None:
        stalled, self.stalled = self.stalled, []
        for end in stalled:
            end.due_at = max(end.due_at, self.world.now + within_s * self.world.random.random())
            turns, end.missed_turns = end.missed_turns, 0
            end.expect(turns)


class End:
    """Implements core.host.Link. `frames` are on their way to this end; None is the end of the stream."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self.peer: End
        self.process: Process
        self.receiver: Receiver
        self.frames: deque[Frame | None] = deque()
        self.up = self.known = self.closed = self._ended = self._deaf = False
        self.due_at, self.missed_turns, self._nbytes = 0.0, 0, 0
        self._held, self._held_turns, self.received = False, 0, 0
        self._placed: tuple[Cargo, Bytes] | None = None
        self._listener: Listener | None = None
        self._trickles_until = self._stalls_until = 0.0  # of the payload that is arriving

    @property
    def backlog(self) -> int:
        return max(0, self.peer._nbytes - KERNEL_BYTES)

    def send(self, message: Message, *payload: Any) -> None:
        peer, network = self.peer, self._network
        if network.invariants:
            network.invariants.sent(self.process, message, network.world.now)
        if peer._ended or peer.closed or peer._deaf:
            return
        body = encode(message)
        nbytes = len(body) + sum(memoryview(part).nbytes for part in payload) if payload else len(body)
        peer.frames.append((body, payload, nbytes))
        peer._nbytes += nbytes
        if self.up:
            peer.expect(2 if isinstance(message, Cargo) else 1)

    def hold(self, held: bool) -> None:
        self._held = held
        if not held:
            turns, self._held_turns = self._held_turns, 0
            self.expect(turns)

    def use_threads(self) -> None:
        """Time passes between `place` and `on_message` in any case."""

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        """The first few frames may be with the kernel already."""
        frames, random = self.peer.frames, self._network.world.random
        if len(frames) > 1 and not self.peer._ended:
            self._cancel_last(random.randrange(len(frames)), keep)

    def _cancel_last(self, count: int, keep: Callable[[Message], bool]) -> None:
        frames = self.peer.frames
        for frame in reversed([frames.pop() for _ in range(count)]):
            if keep(decode(frame[0])):
                frames.append(frame)
            else:
                self.peer._nbytes -= frame[2]

    def close(self) -> None:
        network = self._network
        self._hang_up(not self.up or (network.lossy and network.world.random.random() < 0.5))

    def finish(self) -> None:
        self._hang_up(lose=False)

    def belong(self, process: Process, receiver: Receiver) -> None:
        self.process, self.receiver = process, receiver
        process.ends[self] = None

    def accept(self, listener: Listener) -> None:
        self.belong(listener.process, listener.receiver)
        self._listener, listener.room = listener, listener.room - 1
        self.up = self.peer.up = True
        self.expect(sum(1 + bool(frame and isinstance(decode(frame[0]), Cargo)) for frame in self.frames))

    def snap(self, noticed_in_s: tuple[float, ...] = (0, 0, 0.05, 1.5)) -> None:
        """Break the link under both of its owners, who find out at different times."""
        for end in (self, self.peer):
            end.due_at += self._network.world.random.choice(noticed_in_s)
            end._end_stream(lose=True)

    def refuse(self) -> None:
        """As a stager does a trainer's bad frame: it falls silent and deaf, but waits for the hang-up."""
        self._deaf = True
        self.peer._end_stream(lose=True)

    def go_down(self) -> None:
        if self.peer._deaf and not self.closed:  # the trainer hangs up once it has read this far
            self.frames.clear()
            self.receiver.on_down(self)
        elif not self.closed:
            self.close()
            if self.known:
                self.receiver.on_down(self)

    def expect(self, turns: int) -> None:
        """A turn delivers a message, or half of one that has a payload."""
        network = self._network
        world, source, process = network.world, self.peer.process.machine, self.process
        for _ in range(turns):
            delay_s = network.delay_s(source, process.machine)
            if network.loss or network.losses:  # mostly, a later message shows a loss before the timeout
                timeout_s = RETRANSMIT_S * world.random.uniform(0.2, 1)
                delay_s += network.retransmit_s(source, process.machine, 1, timeout_s)
            self.due_at = max(self.due_at, world.now + delay_s)
            world.at(self.due_at, process, self.arrive)

    def arrive(self) -> None:
        network = self._network
        if not self.frames:
            return
        if self._held:
            self._held_turns += 1
            return
        cut = network.cuts and network.blocks(self.peer.process.machine, self.process.machine)
        if cut or (network.holds and self._is_held_by_a_script()):
            if not self.missed_turns:
                network.stalled.append(self)
            self.missed_turns += 1
            return
        if (now := network.world.now) < self._stalls_until:
            self.received += now < self._trickles_until
            return network.world.at(min(self._stalls_until, now + TRICKLE_S), self.process, self.arrive)
        if (frame := self.frames[0]) is None:
            return self.go_down()
        body, parts, nbytes = frame
        self.known, payload = True, NOTHING
        self.received += 1
        if self._placed:
            (message, payload), self._placed = self._placed, None
            payload[:] = np.frombuffer(_joined(parts), np.uint8)
            if checksum(payload) != message.check:
                raise Broken("Intact", f"{self.peer.process.name} changed a queued {type(message).__name__}")
        elif isinstance(message := decode(body), Cargo):
            place = self.receiver.place(self, message, nbytes - len(body))
            self._placed = None if self.closed else (message, place)
            if not isinstance(message, Block):
                ends = self.peer.process.machine, self.process.machine
                self._trickles_until = now + network.carry_s(*ends, len(place), message)
                self._stalls_until = self._trickles_until + network.retransmit_s(*ends, 4, RETRANSMIT_S)
            return
        self.frames.popleft()
        self._nbytes -= nbytes
        if network.show:
            network.show(self, message)
        if network.invariants:
            network.invariants.delivered(self.process, message, now)
        self.receiver.on_message(self, message, payload)
        if network.ambushes and (ambush := network.ambushes.pop(type(message), None)):
            ambush(self)

    def _is_held_by_a_script(self) -> bool:
        if (frame := self.frames[0]) is None:
            return False
        message = decode(frame[0])
        return any(holds(self, message) for holds in self._network.holds)

    def _hang_up(self, lose: bool) -> None:
        if self.closed:
            return
        self.closed, self._placed, self._nbytes = True, None, 0
        self.frames.clear()
        del self.process.ends[self]
        if self._listener:
            self._listener.room += 1
        if lose and not self.up:
            self.peer.frames.clear()
        else:
            self.peer._end_stream(lose)

    def _end_stream(self, lose: bool) -> None:
        if self._ended or self.closed:
            return
        kept = list(self.frames)
        if lose:
            del kept[self._network.world.random.randint(0, len(kept)) :]
        # What is still to come has left the sender's memory.
        self.frames = deque((body, (_joined(parts),), nbytes) for body, parts, nbytes in kept)
        self.frames.append(None)
        self._ended = True
        if self.up:
            self.expect(1)


def _joined(parts: tuple[Any, ...]) -> bytes:
    return b"".join(bytes(part.data) if isinstance(part, np.ndarray) else part for part in parts)
