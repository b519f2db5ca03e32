"""Decides, step by step, which attributes a kind's samples have.

Each is true of the sample's own step. But samples whose attributes differ never share a batch, so one that
follows the steps, such as an adaptive `dt`, cannot be passed on. Once it has changed it reads None, and
`scalars` is the way to have it. An attribute that gives the values their meaning must not change at all.

clients/adios2/description.cpp does the same, and tests/plugin/test_twins.py holds the two together.
"""

import json
import logging
import re
from collections.abc import Iterable
from typing import Any

import numpy as np

from headrace.bridge.arrays import Attributes, listed
from headrace.core.columns import EMPTIED
from headrace.ring.declaration import MAX_ATTRIBUTES_BYTES

log = logging.getLogger(__name__)

STREAM_KEY = "/"  # in `samples.attributes`, for those that belong to no field
MOST_STREAM_BYTES = 4096  # of those attributes, which travel with every block
MOST_FIELD_BYTES = MAX_ATTRIBUTES_BYTES - 2 * MOST_STREAM_BYTES
MOST_ADDITIONS = 5  # steps that bring new attributes. A writer may make up a name in each.
MOST_NOTICES = 16
# A difference of two large numbers may keep only half of their digits.
SINGLE_ROUNDING, ROUNDING = (float(np.finfo(dtype).eps) ** 0.5 for dtype in ("f4", "f8"))
GIVES_MEANING = re.compile("unit(?!y)|^grid|^position$", re.IGNORECASE)  # `immunity` is no unit
PLAIN_UNITS = {"unit", "units", "unitSI", "gridSpacing", "gridGlobalOffset", "gridUnitSI"}

Key = tuple[str, str]  # an attribute's owner, and its name


class Description:
    def __init__(self, kind: str, *, takes_all: bool) -> None:
        self._kind, self._takes_all = kind, takes_all
        self._first: dict[Key, Any] = {}  # as first heard, also those with no room in a sample
        self._changed: set[Key] = set()
        self._wanted: dict[Key, Any] = {}  # in the latest step
        self._given: dict[str, Attributes] = {}  # those of them that have room
        self._told: set[Key] = set()
        self._additions = self._notices = 0

    def note(self, owner: str, attributes: Attributes) -> None:
        """Call it for the stream's own in every step, also in one that lacks the kind."""
        for name, now in attributes.items():
            if not _gives_meaning(name) and self._first.setdefault((owner, name), now) != now:
                self._changed.add((owner, name))

    def of_step(self, owners: dict[str, Attributes], paths: list[str]) -> dict[str, Attributes]:
        """Raises ValueError if a unit or the grid has changed. `paths` are the fields' in the stream."""
        for owner, attributes in owners.items():
            self.note(owner, attributes)
            self._check_units(owner, attributes, paths)
        keys = {(owner, name) for owner, attributes in owners.items() for name in attributes}
        if new := keys - self._wanted.keys():
            self._additions += 1
            if self._additions > MOST_ADDITIONS:
                self._tell("lacks %s, since new attributes keep coming: write all in the first step.", new)
                keys -= new
        wanted = {key: None if key in self._changed else self._first[key] for key in keys}
        if wanted != self._wanted or not self._given:
            self._tell(
                "has None for %s, which changed: name a number among `scalars` to have each step's.",
                keys & self._changed,
            )
            self._tell(
                "has None for %s, which SST or JSON cannot carry: write one text, or finite real numbers.",
                (key for key, value in wanted.items() if value is None),
            )
            self._tell(
                "lacks %s, which came empty: for a list of strings, set MarshalMethod = BP in the writer.",
                (key for key, value in wanted.items() if value == EMPTIED),
            )
            self._wanted, self._given = wanted, self._shortest(owners, wanted)
        return self._given

    def _check_units(self, owner: str, attributes: Attributes, paths: list[str]) -> None:
        for name, now in attributes.items():
            if not _gives_meaning(name):
                continue
            if _differ(was := self._first.setdefault((owner, name), now), now, name, attributes):
                if owner == STREAM_KEY and not self._is_about(name, paths):
                    self._changed.add((owner, name))
                    continue
                has_moved = name == "gridGlobalOffset" and owner != STREAM_KEY
                fix = "Set `moving = true` for" if has_moved else "Keep steady"
                whose = "the stream" if owner == STREAM_KEY else repr(owner)
                raise ValueError(f"{fix} the {name} of {whose}: it was {was}, and is now {now}.")

    def _is_about(self, attribute: str, paths: list[str]) -> bool:
        """Whether one of the stream's own is about the kind's values, and not another group's."""
        group, _, name = attribute.rpartition("/")
        if not group or any(f"{path.strip('/')}/".startswith(f"{group.strip('/')}/") for path in paths):
            return True
        return self._takes_all and name in PLAIN_UNITS

    def _shortest(self, owners: Iterable[str], wanted: dict[Key, Any]) -> dict[str, Attributes]:
        """As many as fit. A stream may carry its whole input file, and a mesh its coordinates."""
        kept: dict[str, Attributes] = {owner: {} for owner in owners}
        room, left_out = {True: MOST_STREAM_BYTES, False: MOST_FIELD_BYTES - len(json.dumps(kept))}, []
        for size, (owner, name) in sorted((len(json.dumps({key[1]: wanted[key]})), key) for key in wanted):
            room[owner == STREAM_KEY] -= size
            if room[owner == STREAM_KEY] >= 0:
                kept[owner][name] = wanted[owner, name]
            else:
                left_out.append((owner, name))
        self._tell("has no room for the attributes %s.", left_out)
        return kept

    def _tell(self, what: str, keys: Iterable[Key]) -> None:
        if self._notices < MOST_NOTICES and (untold := set(keys) - self._told):
            self._told, self._notices = self._told | untold, self._notices + 1
            paths = sorted(name if owner == STREAM_KEY else f"{owner}/{name}" for owner, name in untold)
            log.warning("The kind %r %s", self._kind, what % listed(paths))


def _gives_meaning(name: str) -> bool:
    """One of the stream's own has its group in its name."""
    return bool(GIVES_MEANING.search(name.rpartition("/")[2]))


def _differ(was: Any, now: Any, key: str, beside: Attributes) -> bool:
    """By more than rounding. Codes work a spacing out again, from the ends of a window that has moved."""
    old, new = np.asarray(was), np.asarray(now)
    if old.shape != new.shape or old.dtype.kind != "f" or new.dtype.kind != "f":
        return bool(was != now)
    scale, spacing = abs(old), np.asarray(beside.get(key.replace("gridGlobalOffset", "gridSpacing")))
    if spacing.shape == old.shape and spacing.dtype.kind == "f":
        scale = abs(spacing)  # an offset may be zero, or many cells
    is_single = all(
        abs(each).max(initial=0) < 1e38 and (each == each.astype("f4")).all() for each in (old, new)
    )
    return bool((abs(new - old) > scale * (SINGLE_ROUNDING if is_single else ROUNDING)).any())
