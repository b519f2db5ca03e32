"""The longer a run has lasted, the longer each new manifest holds a keeper's loop.

Promised: a run lasts, and only the history on disk grows.
Happens: at the target's rate the archive gains 38,000 parts a day. A keeper that is given a manifest of a day's parts, none
of them new, spends many times as long in one turn of its loop as with an hour's. It answers nobody meanwhile.
Cause: each manifest lists every part, and storage/repair.py, `LedgerRepair._take_manifest`, goes through all of it on the loop.
"""

import time

import _tools as tools
import msgspec

from headrace.core.archive import ArchivePart, Manifest
from headrace.core.records import ArchiveRef, FileRef
from tests.storage.test_ledger_repair import SEGMENTS, Keeper

PARTS_A_DAY = 38_000


def longest_turn_ms(count):
    """On a core. The parts are of a generation that the keeper has seen, so it fetches none."""
    keeper, clock = Keeper(), []
    keeper.start(scrub_mb_s=0.01)
    old = [FileRef("archive", 1, digest, 1) for digest in range(2 * count)]
    parts = [ArchivePart(old[n], (old[count + n],), (n, n), (0, 0), 1, n, 1, 0.0) for n in range(count)]
    for generation, listed in (1, []), (2, parts):
        summary = keeper.file("archive", generation, b"summary")
        manifest = Manifest(keeper.pointer.segment, 0, None, summary, listed)
        file = keeper.file("archive", generation, msgspec.msgpack.encode(manifest))
        archive = ArchiveRef(file, SEGMENTS, keep_from=SEGMENTS)
        keeper.noted = keeper.pointer = msgspec.structs.replace(keeper.pointer, archive=archive)
        clock = [time.thread_time()]
        keeper.world.run(3, or_until=lambda: clock.append(time.thread_time()))
        if not keeper.platter.holds(summary):
            raise tools.CannotTell("the keeper did not take the manifest")
    return 1e3 * max(after - before for before, after in zip(clock, clock[1:]))


def judge(_):
    hour, day = (min(longest_turn_ms(count) for _ in range(2)) for count in (PARTS_A_DAY // 24, PARTS_A_DAY))
    return day > 4 * hour, f"the longest turn takes {hour:.0f} ms after an hour, and {day:.0f} ms after a day"


tools.main(judge)
