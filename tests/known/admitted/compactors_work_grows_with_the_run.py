"""The compactor reads, and writes again, a list of every part of the run in each generation.

Promised: the ledger's upkeep does not grow with the length of the run.
Happens: one empty segment is compacted onto an hour's 1,600 parts, and onto a day's 38,000. The second writes over
twenty times as many bytes. With `control` both have an hour's parts.
Cause: `Manifest.parts` (core/stored/archive.py) is one flat list, in one file.
"""

import sys
import time

import _tools as tools
import msgspec
from msgspec.structs import replace

from headrace.core.settings.config import LedgerSettings
from headrace.core.stored.archive import Archive, Manifest
from headrace.core.stored.records import CommitPointer, FileRef, Segment
from headrace.ledger.compaction import compact

HOUR, DAY = 1600, 1600 if "control" in sys.argv else 38_000


def generation(number, pointer, archive, scratch):
    segments = [(FileRef("segment", number, 0, 1), Segment(number, None, float(number), []))]
    return compact(pointer, archive, segments, LedgerSettings(shrink_after_s=0), scratch)


def judge(scratch):
    def read(file):
        return (scratch / file.name).read_bytes()

    first = generation(1, CommitPointer(), None, scratch).archive
    manifest, costs = msgspec.msgpack.decode(read(first.manifest), type=Manifest), []
    for parts in HOUR, DAY:
        archive, began = Archive(replace(manifest, parts=manifest.parts * parts), read), time.process_time()
        files = generation(2, CommitPointer(archive=first), archive, scratch).files
        costs.append((sum(file.nbytes for file in files), round(1e3 * (time.process_time() - began))))
    return costs[1][0] > 2 * costs[0][0], f"bytes written, and ms, for {HOUR} and {DAY} parts: {costs}"


tools.main(judge)
