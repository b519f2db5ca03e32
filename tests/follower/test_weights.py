"""From a replica to a follower's `state_dict`, with no run in between, in memory that is reused (I10)."""

import fcntl
import io
import os
import socket

import numpy as np
import pytest
import safetensors.torch
import torch

from headrace.core.errors import HeadraceError
from headrace.core.messages import Standing
from headrace.core.stored.records import FileRef
from headrace.follower import mailbox
from headrace.follower.mailbox import MAPPED_FROM_BYTES, MOST_SPARES, Delivery, Postbox, collect, contents
from headrace.storage import snapshot
from headrace.trainer.state.replica import TorchReplica


class Awkward(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = torch.nn.Linear(3, 3), torch.nn.Linear(3, 3)
        self.second.weight, self.norm = self.first.weight, torch.nn.BatchNorm1d(3)
        self.register_buffer("odd", torch.randn(1, dtype=torch.float64))
        self.register_buffer("phase", torch.randn(5, dtype=torch.complex128))
        self.register_buffer("half_precision", torch.randn(3, dtype=torch.bfloat16))
        self.register_buffer("none", torch.empty(0, 2))
        self.register_buffer("mask", torch.rand(7) > 0.5)


@pytest.fixture
def mail():
    programs, own = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with programs:
        postbox = Postbox(own.detach(), os.dup(programs.fileno()))
        yield postbox, programs
        postbox._own.close()
        postbox._programs.close()


def delivered(model, kind, mail, times=1):
    (postbox, programs), room = mail, np.empty(1 << 16, np.uint8)
    replica = TorchReplica(model, torch.optim.Adam(model.parameters()))
    replica.start()
    (saving := replica.begin_giving(kind, room)).start()
    assert saving.wait() is not None
    (data := postbox.allocate(saving.nbytes))[:] = room[: saving.nbytes]
    for _ in range(times):
        postbox.post(Delivery(0, len(data)), data)
        delivery, fd = collect(programs)
        yield snapshot.weights_in(contents(fd, delivery.nbytes), kind)


def test_it_is_an_ordinary_state_dict_whose_changes_nobody_else_sees(mail):
    for weights in delivered(model := Awkward(), "model", mail, times=2):
        torch.testing.assert_close(weights, model.state_dict(), rtol=0, atol=0)
        assert list(weights) == list(model.state_dict()) and weights._metadata == model.state_dict()._metadata
        Awkward().load_state_dict(weights)
        torch.save(weights, io.BytesIO())
        safetensors.torch.save({name: value for name, value in weights.items() if name != "phase"})
        for value in weights.values():
            value.zero_()


def test_asking_for_an_average_that_there_is_not_raises_in_the_follower_alone(mail):
    with pytest.raises(HeadraceError, match="give the Trainer an ema_decay"):
        list(delivered(Awkward(), "ema", mail))


def test_only_the_newest_waits_for_a_program_that_does_not_look(mail):
    (postbox, programs), fds = mail, len(os.listdir("/proc/self/fd"))
    for version in range(1000):
        postbox.post(Delivery(version, 8), postbox.allocate(8))
    delivery, fd = collect(programs)
    os.close(fd)
    assert (delivery.version, collect(programs)) == (999, None)
    assert len(os.listdir("/proc/self/fd")) <= fds + 2 * MOST_SPARES


def test_memory_is_used_again_but_never_while_the_program_has_any_of_it(mail):
    (postbox, programs), random, kept, rooms = mail, np.random.default_rng(0), {}, set()
    for version in range(1, 60):
        (data := postbox.allocate(MAPPED_FROM_BYTES + version))[:] = version
        rooms.add(os.fstat(postbox._rooms[id(data)].fd).st_ino)
        postbox.post(Delivery(version, len(data)), data)
        if random.random() < 0.7:
            delivery, fd = collect(programs)
            contents(os.dup(fd), delivery.nbytes)[:] = 0  # which nobody else sees
            kept[version] = contents(fd, delivery.nbytes)[-100:]
        kept = {number: part for number, part in kept.items() if random.random() < 0.6}
        assert all((part == number).all() for number, part in kept.items())
    assert len(rooms) < 30


def test_no_version_that_a_restore_may_have_undone_is_called_committed():
    standing = Standing(committed=30, restore=(20, 10))
    assert [v for v in range(40) if standing.covers(v)] == [10, *range(20, 31)]
    assert not Standing().covers(0) and Standing(0).covers(0)


def test_a_neighbour_keeps_what_it_borrowed_and_a_late_one_gets_nothing():
    def postbox():
        return Postbox(*(end.detach() for end in socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)))

    def loan_of(version):
        data = owner.allocate(1000)
        data[:] = version
        return owner.lend(FileRef("checkpoint", version, 0, 1000), data)

    owner, neighbour, further = postbox(), postbox(), postbox()
    first = loan_of(1)
    borrowed = neighbour.borrow(first)
    borrowed = further.borrow(neighbour.lend(first.file, borrowed))
    second, third = loan_of(2), loan_of(3)
    assert first.fd != second.fd == third.fd
    assert set(borrowed) == {1} and not borrowed.flags.writeable
    assert neighbour.borrow(second) is None and set(neighbour.borrow(third)) == {3}


def test_followers_under_different_limits_on_memory_are_no_neighbours(monkeypatch):
    def machine_of(job):
        monkeypatch.setattr(mailbox, "limiting_cgroups", lambda: [job])
        return mailbox._machine()

    assert machine_of("/job_1") == machine_of("/job_1") != machine_of("/job_2")


def test_new_memory_gets_a_stamp_although_a_late_borrower_has_locked_it():
    fd = os.memfd_create(mailbox.ROOM_NAME)
    fcntl.flock(late := os.open(f"/proc/self/fd/{fd}", os.O_RDONLY), fcntl.LOCK_SH)
    assert mailbox._Room(fd, mailbox.GRAIN_BYTES).stamp
    os.close(late)
