"""Peers that know the secret but make no sense, as one with a bug or of another version might.

They do not tell plausible lies: whoever has the secret may stop the run, or speak as its keeper.
"""

import fcntl
import os
import socket
import struct
from contextlib import ExitStack
from random import Random

import msgspec

from headrace.core.columns import checksum, encode_schema
from headrace.core.layout import Layout, Member
from headrace.core.messages import (
    ATTEMPT_BITS,
    Ask,
    Attach,
    BatchRef,
    Block,
    FeederJoin,
    FeederReport,
    FeederReports,
    Gradient,
    Hello,
    KeepersReplaced,
    Lane,
    Saved,
    Slice,
    StagerJoin,
    Stop,
    WantBatch,
    WantFile,
    WantUpdates,
    all_messages,
)
from headrace.core.samples import PutId, Span
from headrace.core.stored.records import EventBatch, pack_rows
from headrace.ring import layout as ring
from headrace.ring.handover import _token
from headrace.transport.frames import MAX_PAYLOAD_BYTES, frame
from tests.hostile.absurd import absurd_message, with_payload
from tests.hostile.attacker import await_hang_up, framed, messages, proved, raw, say, say_and_leave
from tests.hostile.target import live_target
from tests.system.rig import until

HUGE = 2**62
LINKS_FOR_EACH_MESSAGE = 6


def is_no_news(message):
    """News of a keeper's replacement goes ahead of the answer."""
    return not isinstance(message, KeepersReplaced)


class Insider:
    def __init__(self, target):
        self.target, self.run = target, target.run
        (self.keeper,) = self.run.config.run.keepers
        self.relay, self.rings = target.ports("feeder-0")
        self.sessions = self.run.local_address("stager", "stager-0")
        with proved(self.keeper, self.run, FeederJoin(7, "")) as sock:
            layout = msgspec.msgpack.decode(next(filter(is_no_news, messages(sock))).layout, type=Layout)
        self.model, self.stagers = layout.model, layout.members()
        (self.stager,) = [member for member in self.stagers if member.name == "stager-0"]

    def dial(self, address, *opening):
        return proved(address, self.run, *opening)

    def lane(self, lane):
        address = self.stager.intake if lane == "samples" else self.stager.address
        return self.dial(address, Hello(7, self.stager.id, lane))

    def session(self, version=-1):
        return self.dial(self.sessions, Attach(7, "ghost", self.model, version, 0, 0))

    def pointer(self):
        with self.dial(self.keeper, Ask()) as sock:
            return next(filter(is_no_news, messages(sock))).pointer

    def ways_in(self):
        """Each port, both at its first message and in each state that a good opening leads to."""
        ports = [self.keeper, self.relay, self.sessions, self.stager.address, self.stager.intake]
        return [
            *(lambda address=address: self.dial(address) for address in ports),
            *(lambda lane=lane: self.lane(lane) for lane in Lane.__args__),
            lambda: self.dial(self.keeper, FeederJoin(7, "")),
            lambda: self.dial(self.keeper, WantFile(self.pointer().segment)),
            lambda: self.dial(self.relay, FeederJoin(7, "")),
            self.session,
        ]


def test_every_message_on_every_link_with_senseless_values(tmp_path):
    random = Random(0)
    with live_target(tmp_path) as target:
        for way_in in Insider(target).ways_in():
            for kind in all_messages() * LINKS_FOR_EACH_MESSAGE:
                drawn = [absurd_message(kind, random) for _ in range(5)]
                drawn = [m for m in drawn if not (isinstance(m, Stop) and (m.patience_s or 0) >= 0)]
                say_and_leave(way_in(), b"".join(with_payload(message, random) for message in drawn))
            target.see_it_train()
        target.check_unharmed(false_feeders=True)


def promise_payloads_that_never_come(insider):
    """Together they are larger than the machine's memory."""
    cargoes = {"samples": Block(0, Span(PutId(0, 1, 0, "tiles", 1), 0, 1), b"[]", 1, 0.0)}
    cargoes["gradients"] = Slice(0, 0, 0, 0, 7, 0, 1)
    with ExitStack() as links:
        for lane, cargo in cargoes.items():
            for halvings in range(22):
                for _ in range(5 if halvings == 0 else 1):
                    link = insider.dial(insider.stager.address, Hello(7, insider.stager.id, lane))
                    promise = frame(msgspec.msgpack.encode(cargo), MAX_PAYLOAD_BYTES >> halvings)
                    say(links.enter_context(link), promise)
        insider.target.see_it_train()


def send_blocks_of_impossible_puts(insider):
    for count in (2**40, 2**64 - 1):
        block = Block(
            checksum(b""), Span(PutId(0, 1, 0, "tiles", count), 0, count), encode_schema([]), 2, 0.0
        )
        say_and_leave(insider.lane("samples"), framed(block))


def send_slices_of_the_far_future(insider):
    values, pointer = bytes(insider.model.nbytes), insider.pointer()
    soon, next_term = pointer.decision.version + 500, pointer.term + 1 << ATTEMPT_BITS
    for stage, base, attempt in [(0, HUGE, 0), (1, HUGE, HUGE), (2, soon, HUGE), (2, soon, next_term)]:
        slices = [
            Slice(checksum(values), stage, base + n, attempt + n, 7, 0, insider.model.elements)
            for n in range(8)
        ]
        for stager in insider.stagers:
            link = insider.dial(stager.address, Hello(7, stager.id, "gradients"))
            say_and_leave(link, b"".join(framed(piece, values) for piece in slices))


def ask_much_and_read_nothing(insider):
    pointer = insider.pointer()
    for link, question in [
        (insider.dial(insider.keeper), WantFile(pointer.commit.file)),
        (insider.dial(insider.keeper), Ask()),
        (insider.lane("catch_up"), WantUpdates(pointer.decision.version - 2, HUGE)),
        (insider.session(), WantBatch(64)),
    ]:
        with link:
            say(link, framed(question) * 100_000)
            insider.target.see_it_train()


def misbehave_as_a_trainer(insider):
    for compute_s in (float("nan"), float("inf"), 1e300, -1.0):
        with insider.session(insider.pointer().decision.version) as link:
            say(link, framed(WantBatch(2**64 - 1 if compute_s < 0 else 4)))
            for ref in (message for message in messages(link, 1.0) if isinstance(message, BatchRef)):
                say(link, framed(Gradient(ref.batch, 1, HUGE, 0, float("nan"), compute_s)))
                break
            insider.target.see_it_train()
    say_and_leave(insider.session(), framed(Saved(HUGE, 1, 4, checksum(b"junk"))))


def report_what_cannot_be_counted(insider):
    for ghost, (counts, ranks) in enumerate([({}, [-1]), ({}, [2**40]), ({"offered": 2**64 - 1}, [])], 100):
        batch = EventBatch(ghost, 1, pack_rows([]), counts, ranks, ranks, False)
        report = FeederReport(ghost, "ghost", 0, [batch], 0.0, 0.0, 0, True, 0.0)
        say_and_leave(insider.dial(insider.keeper, FeederJoin(ghost, "")), framed(FeederReports([report])))
    say_and_leave(insider.dial(insider.keeper), framed(StagerJoin(Member(200, "x" * (20 << 20), "", ""), 0)))


def offer_files_that_are_no_rings(insider):
    headers = [b"", bytes(8), Random(0).randbytes(8192)]
    for rank, slots, names in [(-1, 1, 0), (0, HUGE, 0), (0, -1, 0), (0, 1, HUGE), (0, 1, -8), (0, 1, 3)]:
        headers.append(struct.pack("<4q", ring.MAGIC, rank, slots, names).ljust(4096, b"\0"))
    with ExitStack() as files:
        descriptors = [*os.pipe(), os.open("/", os.O_RDONLY), os.memfd_create("unsealed")]
        for content in headers:
            descriptors.append(fd := os.memfd_create("ring", os.MFD_ALLOW_SEALING))
            os.write(fd, content)
            fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        for fd in descriptors:
            files.callback(os.close, fd)
            socket.send_fds(sock := raw(insider.rings), [_token(insider.run, os.fstat(fd))], [fd])
            await_hang_up(sock)


def test_attacks_aimed_at_memory_and_at_progress(tmp_path):
    with live_target(tmp_path) as target:
        insider = Insider(target)
        for attack in (
            promise_payloads_that_never_come,
            send_blocks_of_impossible_puts,
            send_slices_of_the_far_future,
            ask_much_and_read_nothing,
            misbehave_as_a_trainer,
            report_what_cannot_be_counted,
            offer_files_that_are_no_rings,
        ):
            attack(insider)
            target.see_it_train()
        target.check_unharmed(false_feeders=True)


def test_vast_bursts_do_not_add_up_to_an_assignment_that_stagers_refuse(tmp_path):
    with live_target(tmp_path) as target:
        insider = Insider(target)
        ghosts = [FeederReport(n, "ghost", 0, [], 0.0, 0.0, 0, True, 0.0, 1e30) for n in range(100, 104)]
        say_and_leave(insider.dial(insider.keeper, FeederJoin(100, "")), framed(FeederReports(ghosts)))
        until(lambda: target.local.status().get("feeders", 0) > len(ghosts), "for the ghosts to be heard")
        target.see_it_train()
        assert "Refused" not in target.log("stager-0") + target.log("stager-1")
