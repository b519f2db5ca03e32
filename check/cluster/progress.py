"""Keeps up with the records as they grow, only in order to aim faults, to wait, and to time a recovery."""

import json
from itertools import pairwise
from pathlib import Path

from check.records import Event

FOLLOWED = tuple(
    f'{{"e": "{name}"'.encode() for name in ("status", "start", "version", "outcome", "step", "gradient")
)


class Progress:
    def __init__(self, records: Path) -> None:
        self._records = records
        self._offsets: dict[str, int] = {}
        self._fresh_in: dict[int, int] = {}  # how many fresh samples each gradient has
        self.status: Event = {}
        self.latest: dict[str, Event] = {}  # by life; a rank's last step is under its role's name too
        self.applied: dict[str, float] = {}  # when each life last had a gradient applied
        self.version = self.committed = -1
        self.version_times: list[float] = []
        self.intake: list[tuple[float, int]] = []  # the fresh samples of each applied gradient

    def follow(self, lives: list[str]) -> None:
        for life in lives:
            path, offset = self._records / life, self._offsets.get(life, 0)
            if path.exists() and path.stat().st_size > offset:
                with path.open("rb") as file:
                    file.seek(offset)
                    *lines, torn = file.read().split(b"\n")
                    self._offsets[life] = file.tell() - len(torn)
                for line in lines:
                    if line.startswith(FOLLOWED):
                        self._see(life, json.loads(line))

    def _see(self, life: str, event: Event) -> None:
        if event["e"] == "gradient":
            self._fresh_in[event["c"]] = sum(sample[5] for sample in event["samples"])
            return
        self.committed = max(self.committed, event.get("committed") or -1)
        if event["e"] == "status":
            self.status = event
        elif event["e"] == "version" and event["v"] > self.version:
            self.version = event["v"]
            self.version_times += [event["t"]] * (event["how"] == "update")
        elif event.get("status") == "applied":
            self.applied[life] = event["t"]
            self.intake.append((event["t"], self._fresh_in.pop(event["c"], 0)))
        elif event["e"] == "step":
            self.latest[life.split(".")[0]] = event
        self.latest[life] = event

    def fresh_between(self, start: float, end: float) -> int:
        return sum(fresh for when, fresh in self.intake if start <= when < end)

    def longest_gap_s(self, start: float, end: float) -> float:
        times = [start, *sorted(when for when in self.version_times if start < when < end), end]
        return max(later - earlier for earlier, later in pairwise(times))
