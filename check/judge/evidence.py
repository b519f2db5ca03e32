"""All that is known of a run: what its clients recorded and, apart, what Headrace claimed.

A *sample* is a tuple of rank, incarnation, step, kind and index. A put goes by its first sample. A gradient
goes by its column `c` of the model, and lists each sample with its freshness, salt, member and chance.
"""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Container
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow.parquet

from check import records
from check.clients.data import target_steps
from check.records import Event, Mix

Sample = tuple[Any, ...]
NEVER = math.inf


class Record(NamedTuple):
    mix: Mix
    lives: dict[str, list[Event]]  # each further `Trainer` of one process is a life too, with one more "+"
    claims: dict[str, Event]  # each reading of the ledger, such as "crashed-TIME", and at last "final"
    attached: tuple["Record", ...] = ()  # each with the ranks' lives, and what befell them and the feeders


class Fate(NamedTuple):
    state: str
    reason: str | None = None
    version: int | None = None
    process: str | None = None


UNKNOWN = Fate("open")


def load(root: Path) -> Record:
    lives, claims = defaultdict(list), {}
    for path in sorted(filter(Path.is_file, (root / "records").iterdir())):
        if path.suffix == ".json":
            claims[path.stem] = json.loads(path.read_text())
            for table in path.with_suffix(".tables").glob("*.parquet"):
                claims[path.stem].setdefault("tables", {})[table.stem] = pyarrow.parquet.read_table(table)
            continue
        starts = 0
        for event in records.read(path):
            starts += event["e"] == "start"
            lives[path.name + "+" * (starts - 1)].append(event)
    others = tuple(_with_simulation(load(each), lives) for each in sorted(root.glob("attached-*")))
    return Record(claims.pop("mix"), dict(lives), claims, others)


def _with_simulation(record: Record, first: dict[str, list[Event]]) -> Record:
    def is_shared(e: Event) -> bool:
        lives = e.get("lives", [e.get("life", "")])
        return any(life.startswith(("rank", "feeder")) for life in lives) or (
            "sides" not in e and any(node.startswith("s") for node in e.get("nodes", []))
        )

    ranks = {life: events for life, events in first.items() if life.startswith("rank")}
    return record._replace(lives=record.lives | ranks | {"site": [*filter(is_shared, first["cluster"])]})


def process_of(life: str) -> str:
    return life.rstrip("+")


def salt_of(put: Event) -> int:
    """Samples that span ranks have one that all their ranks share, and a file has its own in every epoch."""
    return int(next(put[name] for name in ("saved", "history", "salt") if name in put))


def samples_of(batch: Event) -> list[Sample]:
    return [tuple(sample[:5]) for sample in batch["samples"]]


def fresh_of(gradient: Event) -> list[Sample]:
    return [tuple(sample[:5]) for sample in gradient["samples"] if sample[5]]


class Evidence:
    def __init__(self, record: Record) -> None:
        self.mix, self.lives, self.claims, _ = record
        self.found: dict[str, list[str]] = defaultdict(list)  # violations, by promise
        self.checked: Counter[str] = Counter()  # how often each promise was put to the test
        self.figures: dict[str, Any] = {}
        self.events: dict[str, list[Event]] = defaultdict(list)  # by name, in order, with the life as "by"
        for life, events in self.lives.items():
            for event in events:
                self.events[event["e"]].append(event | {"by": life})
        for events in self.events.values():
            events.sort(key=lambda event: event["t"])
        self.final = self.claims["final"]
        self.gradients: dict[int, Event] = {e["c"]: e for e in self.events["gradient"]}
        self.outcomes: dict[int, Event] = {e["c"]: e for e in self.events["outcome"]}
        self.trainers: dict[str, Event] = {e["by"]: e for e in self.of("trainer", "start")}
        self.rank_of: dict[str, int] = {e["by"]: e["rank"] for e in self.of("rank", "start")}
        self.node_of: dict[str, str] = {e["life"]: e["node"] for e in self.events["spawn"]}
        self.puts: dict[Sample, Event] = {
            (e["rank"], e["inc"], e["step"], e["kind"], e["first"]): e for e in self.events["put"] if e["n"]
        }
        # Each gradient's weight in the final model.
        self.tally: dict[int, float] = dict(self.final["export"].get("tally", []))
        signals = [e for e in self.events["signal"] if not e["signal"].startswith("SIGUSR") and e["nodes"]]
        self.blows = signals + self.events["cut"] + self.events["mended"]

    def of(self, role: str, name: str) -> list[Event]:
        return [event for event in self.events[name] if event["by"].startswith(role)]

    def check(self, promise: str, holds: object, otherwise: str, *values: object) -> bool:
        """With `values`, the sentence is a format, and is filled in only if it is needed."""
        self.checked[promise] += 1
        if not holds:
            self.found[promise].append(otherwise.format(*values) if values else otherwise)
        return bool(holds)

    @cached_property
    def held(self) -> dict[int, Event]:
        """Each version as a trainer first had it, by an update if any did."""
        ordered = sorted(self.events["version"], key=lambda e: (e["how"] != "update", e["t"]), reverse=True)
        return {e["v"]: e for e in ordered}

    @cached_property
    def listed(self) -> dict[int, Event]:
        """The ledger's versions, with their times on our clock.

        Of the errors that keepers' clocks had, the true one is that which fits the version's first sighting.
        """
        errors = {0, *(offset for e in self.events["skew"] for offset in e["offsets"])}
        sighted = {e["version"]: e["t"] for e in reversed(self.events["status"])}
        listed, seen_at = {}, self.final["t"]
        for claim in reversed(self.final.get("versions", [])):
            v, time = claim["version"], claim["time"] - self.mix["wall_clock_s"]
            seen_at = min(seen_at, sighted.get(v, NEVER), self.held.get(v, {"t": NEVER})["t"])
            past = [time - error for error in errors if time - error < seen_at + 0.1]
            listed[v] = claim | {"time": max(past, default=time)}
        return dict(sorted(listed.items()))

    @cached_property
    def made(self) -> dict[int, Event]:
        """The versions that gradients made. A restore only repeats a mean."""
        return {
            v: e
            for v, e in self.held.items()
            if e["mean"]
            and (self.listed[v]["restores"] is None if v in self.listed else e["how"] == "update")
        }

    @cached_property
    def versions_with(self) -> dict[int, set[int]]:
        """By gradient, the versions in which a trainer saw it."""
        found = defaultdict(set)
        for v, e in self.made.items():
            for c, _ in e["mean"]:
                found[c].add(v)
        return dict(found)

    @cached_property
    def survives(self) -> dict[int, bool]:
        return {v: all(c in self.tally for c, _ in e["mean"]) for v, e in self.held.items()}

    def was_abandoned(self, v: int) -> bool:
        """Whether the user's own retrain undid this version."""
        return any(e["source"] < v < e["v"] for e in self.events["retrained"])

    @cached_property
    def applied(self) -> list[Event]:
        """The gradients that were ever in a version, in order."""
        found = (g for c, g in self.gradients.items() if c in self.versions_with or c in self.tally)
        return sorted(found, key=lambda g: g["base"])

    @cached_property
    def used(self) -> dict[Sample, int]:
        """The samples in the final model, each with the version that had it fresh, or first from a save."""
        return self.used_in(self.tally)

    def used_in(self, tally: Container[int]) -> dict[Sample, int]:
        """A sample whose use a retrain undid comes from an earlier job's save as a replay does."""
        used: dict[Sample, int] = {}
        undone_at: dict[Sample, float] = {}  # when the first such use was
        resumes = [e["t"] for e in self.events["resuming"]]
        for g in self.applied:
            if g["c"] in tally:
                began = max((t for t in resumes if t < g["t"]), default=-math.inf)
                for key in samples_of(g) if undone_at else ():
                    if undone_at.get(key, math.inf) < began:
                        used.setdefault(key, g["base"] + 1)
                used.update(dict.fromkeys(fresh_of(g), g["base"] + 1))
            elif self.was_abandoned(g["base"] + 1):
                for key in fresh_of(g):
                    undone_at.setdefault(key, g["t"])
        return used

    @cached_property
    def from_saves(self) -> set[Sample]:
        """Those of `used` that no gradient in the final model had fresh."""
        return self.used.keys() - {key for g in self.applied if g["c"] in self.tally for key in fresh_of(g)}

    @cached_property
    def scored(self) -> set[Sample]:
        return {key for e in self.events["score"] for key in samples_of(e)}

    @cached_property
    def put_of(self) -> dict[Sample, Event]:
        return {(*key[:4], key[4] + i): put for key, put in self.puts.items() for i in range(put["n"])}

    @cached_property
    def dropped_by_rank(self) -> dict[Sample, str]:
        return {
            (*key[:4], key[4] + i): reason
            for key, put in self.puts.items()
            for reason, indices in put["dropped"].items()
            for i in indices
        }

    @cached_property
    def unfinished(self) -> list[Event]:
        """The puts in which a rank died or was interrupted. Each may or may not have been offered."""
        done = {(e["salt"], e["step"], e["kind"], e["first"], e["n"]) for e in self.events["put"]}
        begun = (
            e
            for e in self.events["putting"]
            if (e["salt"], e["step"], e["kind"], e["first"], e["n"]) not in done
        )
        return [e | {"rank": self.rank_of[e["by"]]} for e in begun]

    @cached_property
    def _boxes(self) -> dict[Sample, Event]:
        """A box that spans ranks may move, and need not offer a sample."""
        puts = (put for put in self.events["put"] if put["n"] or "history" in put)
        return {(put["rank"], put["inc"], put["step"], put["kind"], str(put["box"])): put for put in puts}

    def targets_of(self, put: Event) -> list[Event | None]:
        later = target_steps(put["step"], self.mix["targets"])
        return [
            self._boxes.get((put["rank"], put["inc"], step, put["kind"], str(put["box"]))) for step in later
        ]

    @cached_property
    def readings(self) -> dict[str, dict[Sample, Fate]]:
        """The fates in each reading of the ledger."""
        readings: dict[str, dict[Sample, Fate]] = {name: {} for name in self.claims}
        for name, claim in self.claims.items():
            for lot, parts in claim.get("fates", []):
                for fate, indices in parts:
                    readings[name] |= dict.fromkeys([(*lot[:4], i) for i in indices], Fate(*fate))
        return readings

    @property
    def fates(self) -> dict[Sample, Fate]:
        """The final ones; or none, unless the run closed with a model that can be read."""
        return self.readings["final"] if self.final.get("closed") and self.tally else {}

    @cached_property
    def first_steps(self) -> dict[Sample, int]:
        """The earliest in the final ledger, by rank and incarnation."""
        return {key[:2]: key[2] for key in sorted({key[:3] for key in self.readings["final"]}, reverse=True)}

    @cached_property
    def _begun_after_leaving(self) -> set[Sample]:
        """The incarnations whose first put came after this attached run was detached, or had closed."""
        ends = self.events["detaching"] + self.of("cluster", "closed") if self.mix["place"] else []
        left_at = min((e["t"] for e in ends), default=NEVER)
        earlier = {key[:2] for key, put in self.puts.items() if put["t"] <= left_at}
        return {key[:2] for key in self.puts} - earlier - self.first_steps.keys()

    def is_owed(self, put: Event) -> bool:
        """Whether this run must account for it. An attached run does so from where it joined."""
        if (put["rank"], put["inc"]) in self._begun_after_leaving:
            return False
        joined_at = next((e["t"] for e in self.of("cluster", "attached")), NEVER) if self.mix["place"] else 0
        first_step = self.first_steps.get((put["rank"], put["inc"]), NEVER)
        return bool(put["t"] > joined_at or put["step"] >= first_step)

    @cached_property
    def held_out_steps(self) -> set[tuple[int, int]]:
        """Each rank and step that was scored, or that the ledger calls held out."""
        said = (key for key, fate in self.fates.items() if fate.state == "held_out")
        return {(key[0], key[2]) for key in (*said, *self.scored)}

    @cached_property
    def closings(self) -> list[tuple[float, float]]:
        """From each time that the run was ended, until it was resumed."""
        resumes = [e["t"] for e in self.events["resuming"]]
        return [
            (e["t"], min((t for t in resumes if t > e["t"]), default=NEVER)) for e in self.events["ending"]
        ]
