"""A driver that opens one producer after another, and frees none."""

import re
from pathlib import Path

import numpy as np


def mapped_bytes(inode):
    spans = re.findall(
        rf"^(\w+)-(\w+) .* {inode} +/memfd:", Path("/proc/self/maps").read_text(), re.MULTILINE
    )
    return sum(int(end, 16) - int(start, 16) for start, end in spans)


def test_later_opens_unmap_a_closed_ring_and_its_receipts_stay_true(world):
    world.keeper.confirming = False
    world.spawn()
    first, path = world.producer_and_ring()
    inode, later = path.stat().st_ino, []
    receipt = first.put(0, x=np.arange(3))
    world.until(lambda: receipt.staged or len(world.delivered(receipt)) == 3)
    first.close()

    def left_after_another():
        later.append(world.producer(rank=1 + len(later)))
        later[-1].close()
        return mapped_bytes(inode)

    world.until(lambda: left_after_another() < 4 << 20, timeout_s=20)  # its tables
    assert not receipt.staged
    world.keeper.confirming = True
    world.until(lambda: left_after_another() == 0, timeout_s=20)
    assert receipt.staged
    assert world.delivered(receipt) == {i: {"x": np.int64(i).tobytes()} for i in range(3)}
