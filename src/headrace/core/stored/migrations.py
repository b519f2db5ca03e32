"""Reads what earlier releases stored, so that all other code knows only today's format.

Segments and the archive's files are named by their digests and never rewritten, so a resumed run holds files
of several formats. Each stored record therefore says which it is in, and is brought up to date as it is read.
Reading changes nothing on disk. A resume replaces etcd's keys in its ordinary swaps, and small files by
renaming, so a crash leaves each of them whole in one format or the other.

Formats 1 to 5, and the one before that had no number, only ever added fields at the end. None of their
records has a `format`, and all are read as the fifth. tests/stored has a run of each.

This module names records, and imports none: it is handed the type that is wanted.
"""

import json
import os
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec import Raw, Struct, inspect, msgpack
from numpy.typing import NDArray

from headrace.core.bounded_files import read_whole
from headrace.core.settings.config import Config, HeldOutDraw
from headrace.core.stored.checksums import seal_json, unseal_json

FORMAT = 9
UNMARKED = 5  # the format of a record that does not say
NAMES_SAVES = 7  # the first in which a close names its saved samples, and those have each of their uses
NOTES_REACH = 8  # the first in which the ledger says how many steps a pair or a window reaches
COMMON_FOUNDING = 1  # which releases up to format 7 gave to every run that they resumed with none

T = TypeVar("T")
Upgrade = Callable[[Any], Any]  # of plain lists and dictionaries


# Records.

# The fields of each record that is stored as a list, if they have since moved or gone. "-" has no successor.
FORMER_PLACES = {
    "Account": "is_stager last_batch holding lost signed_off ended_at used - - has_heir - term",
    "Commit": "file state time used_since overrules untrained",
    "EventBatch": "writer number rows counts opened_ranks finished_ranks last scores relayed puts - "
    "failed_ranks trainers handoffs corrections unexcused - failed_unasked - latest unordered_ranks",
    "Incarnation": "began_by - - feeders last_step closed unrecorded noted",
    "PartialSum": "id stager state contributions fresh fresh_bytes receipt measures",
    "Version": "decision partials time -",
}
# Today's name for each key that has been renamed.
FORMER_KEYS = {
    "MetricsHistory": {"scene": "current"},
    "Summary": {"pages": "event_batches", "complete_to": "feeders"},
}
FORMER_TAGS = {"EventBatch": "Page", "SavedMetrics": "Remembered"}


class Outlived(Struct, array_like=True, tag=True):
    """A row on which nothing rests. Rows stay packed in their event batches, so it must still decode."""


def _event_batch(old: dict[str, Any]) -> dict[str, Any]:
    """It counted what crossed each link, and corrected dead feeders' counts."""
    doubted = sum(handoff[4] for handoff in old.get("handoffs", ()))
    superseded = sorted({correction[0] for correction in old.get("corrections", ())})
    return old | {"counts": old["counts"] | {"doubted": doubted}, "superseded": superseded}


def _log_state(old: dict[str, Any]) -> dict[str, Any]:
    """It had estimates of the samples that were lost. They now only say that there were some."""
    counts = old["counts"]
    counts["doubted"] = counts.pop("dropped/link_lost", 0)
    counts["lost_earlier"] = counts.pop("dropped/lost", 0)
    return old


def _commit_pointer(old: dict[str, Any]) -> dict[str, Any]:
    """A commit could overrule the digest that was on record for its version."""
    if old.get("commit") and old.get("decision"):
        commit = dict(zip(FORMER_PLACES["Commit"].split(), old["commit"][1:], strict=False))
        if commit.get("overrules") and commit["file"][1] == old["decision"][0]:
            return old | {"state": commit["state"]}
    return old


def _summary(old: dict[str, Any]) -> dict[str, Any]:
    """It did not say which feeder had met a start of an unknown rank. None has the id 0."""
    return old | {"met_unnamed_starts": [0] if [None, 0] in old.get("started", ()) else []}


# What has changed in more than its name or place. Each is given the old fields by name.
FORMER_MEANINGS: dict[str, Upgrade] = {
    "CommitPointer": _commit_pointer,
    "DecidedVersion": lambda version: {"version": version},  # etcd had the bare Version
    "EventBatch": _event_batch,
    "LogState": _log_state,
    "Summary": _summary,
}


class _Marked(Struct):
    format: int = UNMARKED


_marked = msgpack.Decoder(_Marked | list[Raw]).decode


def decode(data: bytes | memoryview, kind: type[T], written_in: int | None = None) -> T:
    """A stored record of any format. `written_in` is for one that has no `format` of its own.

    Raises MsgspecError if it makes no sense.
    """
    if (written_in or _format_of(data)) > UNMARKED:
        return msgpack.decode(data, type=kind)
    return _upgraded(msgpack.decode(data), kind)


def convert(fields: Any, kind: type[T]) -> T:
    """As `decode`, for what JSON gives."""
    if msgspec.convert(fields, _Marked).format > UNMARKED:
        return msgspec.convert(fields, kind)
    return _upgraded(fields, kind)


def _format_of(data: bytes | memoryview) -> int:
    match _marked(data):
        case _Marked(number):
            return int(number)
        case [first, _, _, _, number] if isinstance(msgpack.decode(first), int):  # a segment
            return msgpack.decode(number, type=int)
    return UNMARKED


def _upgraded(old: Any, kind: type[T]) -> T:
    try:
        return msgspec.convert((_upgrade_to(kind) or _same)(old), kind)  # type: ignore[arg-type]
    except (TypeError, LookupError, AttributeError) as error:
        raise msgspec.ValidationError(f"it is of no known format: {error!r}") from None


def _same(value: Any) -> Any:
    return value


@cache
def _upgrade_to(kind: type) -> Upgrade | None:
    return _plan(inspect.type_info(kind))


def _plan(node: inspect.Type) -> Upgrade | None:
    """How to upgrade a value of this type. None if nothing in it has changed, so that it is not walked."""
    match node:
        case inspect.StructType():
            return _plan_record(node)
        case inspect.ListType() | inspect.VarTupleType() if item := _plan(node.item_type):
            return lambda old: [item(each) for each in old]
        case inspect.DictType() if value := _plan(node.value_type):
            return lambda old: {key: value(each) for key, each in old.items()}
        case inspect.TupleType() if any(items := [*map(_plan, node.item_types)]):
            return lambda old: [(items[place] or _same)(each) for place, each in enumerate(old)]
        case inspect.UnionType() if any(plans := [*map(_plan, node.types)]):
            if node.includes_none:
                (only,) = filter(None, plans)
                return lambda old: None if old is None else only(old)
            by_tag = dict(zip(map(_former_tag, node.types), plans, strict=True))
            return lambda old: (by_tag.get(old[0]) or _same)(old)
    return None


def _former_tag(record: Any) -> str:
    return str(FORMER_TAGS.get(record.tag, record.tag))


def _plan_record(record: inspect.StructType) -> Upgrade | None:
    name, inner = record.cls.__name__, {field.name: _plan(field.type) for field in record.fields}
    if name not in {*FORMER_PLACES, *FORMER_KEYS, *FORMER_TAGS, *FORMER_MEANINGS} and not any(inner.values()):
        return None
    places = FORMER_PLACES[name].split() if name in FORMER_PLACES else list(inner)
    keys, reword = FORMER_KEYS.get(name, {}), FORMER_MEANINGS.get(name, _same)
    tag = [record.tag] if record.tag else []

    def upgrade(old: Any) -> Any:
        named = dict(zip(places, old[len(tag) :], strict=False)) if record.array_like else old
        named = {keys.get(key, key): value for key, value in reword(named).items()}
        new = {key: (inner[key] or _same)(value) for key, value in named.items() if key in inner}
        if not record.array_like:
            return new
        return tag + [new[field.name] if field.name in new else _default(field) for field in record.fields]

    return upgrade


def _default(field: inspect.Field) -> Any:
    return field.default_factory() if callable(field.default_factory) else field.default


# Saved samples.


def former_saves(saved_job: int, last_job: int, last_files: int) -> list[tuple[int, int]]:
    """The jobs whose files a run of format 6 may have left, each with the least that it has if it has any."""
    jobs = range(max(0, saved_job), last_job + 1)
    return [(job, last_files if job == last_job else 1) for job in jobs]


# A keeper's small files.


def sealed_pointer(content: bytes) -> bytes:
    """A head.json with its checksum. The first had neither of these keys: no one flipped bit hides both."""
    return content if b'"checksum"' in content or b'"others"' in content else seal_json(content)


def read_settings(path: Path) -> dict[str, Any]:
    """The fields of a keeper's settled.json. Raises OSError, ValueError or MsgspecError if it is damaged.

    The first had no checksum. Where damage has hit that key's name, it stays as a field that is refused.
    """
    fields = msgspec.json.decode(content := read_whole(path), type=dict[str, Any])
    if "checksum" in fields:
        fields = json.loads(unseal_json(content))
        if "settings" in fields:  # up to format 6, they were all that it held
            settings = dict(fields["settings"])
            has_stretches = settings.get("held_out_steps", 1) != 1
            if "format" not in fields and has_stretches and settings.get("held_out_by") == "digits":
                settings["held_out_by"] = "aligned"  # in format 7, no stretch was moved
            return settings
    if fields.get("held_out_by") == "digits" and fields.get("held_out_steps", 1) != 1:
        fields["held_out_by"] = "lattice"  # only single steps went by their digits
    if fields.setdefault("held_out_by", "rank") == "member":  # formats 3 and 4 had one name for two draws
        identity = path.with_name("identity.json")
        is_third = identity.exists() and read_whole(identity).startswith(b'{"format":3,')
        fields["held_out_by"] = "lattice" if is_third else "dealt"
    return fields


def first_keepers(directory: Path) -> tuple[str, ...]:
    """All that format 1 had in place of identity.json. Raises OSError or MsgspecError if it has not."""
    return msgspec.json.decode((directory / "keepers.json").read_bytes(), type=tuple[str, ...])


# A launcher's files.


def former_launch_marks(directory: Path) -> dict[str, Any]:
    """What is now `Lasting`, in the record of a launch, had a file for each fact."""
    restarts: dict[str, int] = {}
    starts = directory / "simulation-starts"  # lines of: date, time, "job", its id, name, perhaps "finished"
    for line in starts.read_text().splitlines() if starts.exists() else ():
        name, *has_finished = line.split()[4:] or ["simulation"]
        restarts[name] = 0 if has_finished else restarts.get(name, 0) + 1
    jobs = {start.stem: False for start in sorted(directory.glob("jobs/*"), key=os.path.getmtime)}
    return {
        "goes_on": (directory / "pausing").exists(),
        "restarts": {name: count for name, count in restarts.items() if count},
        "jobs": jobs | {mark.parent.stem: True for mark in directory.glob("jobs/*/stop-asked")},
    }


# Checkpoints. Their bits name a version, so a replica takes them as they are. What needs PyTorch, such as
# their notes of the optimizer's settings, is in trainer/optimizer/migration.py.


def unnumbered_checksum(
    text: bytes, forms: Sequence[tuple[str, tuple[int, ...]]], arrays: Iterable[NDArray[np.uint8]]
) -> int:
    """Of a state, before formats had numbers. `forms` has each tensor's dtype in PyTorch, and its shape."""
    running, named = xxhash.xxh3_64(text), []
    for (dtype, shape), array in zip(forms, arrays, strict=True):
        in_numpy = getattr(np, dtype.removeprefix("torch."), None)
        named.append((np.dtype(in_numpy).str if in_numpy else dtype, shape))
        running.update(array.data)
    running.update(msgspec.json.encode(named))
    return running.intdigest()


# Held-out steps. A run keeps the draw that it began with, or a step that is put again could be trained on.

_DEAL = 0x8C49C0E027BB73E3
_BY_DEALT_STEP = (0xED77D26410750A77, 0xA503F6EC6F6746A9, 0x9BC2D8F1D82672EF, 0x246859DA53EFFAD3)


def own_draw(config: Config, noted: Collection[str]) -> HeldOutDraw:
    """The draw of a run whose keepers in sight have noted these. With none, run.toml must say."""
    simulation, training = config.simulation, config.training
    has_stretches = training.held_out_steps > 1
    if not noted:
        if has_stretches and config.run.format in (6, 7) and training.held_out_draw == "digits":
            return "lattice" if config.run.format == 6 else "aligned"
        return training.held_out_draw
    if "rank" in noted and not (has_stretches and 1 in (simulation.ranks, simulation.ranks_per_member)):
        return "rank"
    if set(noted) <= {"digits", "aligned"}:
        return "aligned" if "aligned" in noted else "digits"
    return "lattice" if has_stretches or "lattice" in noted else "dealt"


def former_lattice(draw: HeldOutDraw, rank: int, member: int, step: int, turn: int) -> tuple[int, int]:
    """A put's row in the lattice, and its step's turn. `turn` is today's for the steps below 1,000.

    At first each rank had a row, and then each member. Then later steps were dealt among four turns.
    """
    if draw == "rank":
        return rank, turn
    return member, turn if draw == "lattice" or step < 1000 else _BY_DEALT_STEP[
        step * _DEAL % (1 << 64) >> 62
    ]
