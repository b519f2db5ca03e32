"""When each machine finished each phase of each version, from the logbooks; and where its time went."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from itertools import pairwise

import numpy as np

from benchmarks.scaling.archive import Machine
from benchmarks.scaling.links import Hardware
from benchmarks.scaling.logbook import SAMPLES

# Each phase, in the order of a round, with the event that ends it. A trainer's phase ends as the next begins.
ENDED_BY = {
    "batch": ("forward", "first"),
    "compute": ("step", "first"),
    "seal": ("partial sum sealed", "last"),
    "row sum": ("sum for stage 1", "last"),
    "column sum": ("sum for stage 2", "last"),
    "mean back": ("stage 2 (the mean) received", "last"),
    "told": ("decision heard", "first"),
    "delivered": ("update delivered", "last"),
    "step": ("optimizer", "last"),
}
LEADERS = {"SUMMING": "closed", "DECIDING": "proposed", "swapped": "decision"}
# What a machine is doing until each of these points. In each it waits only if that point is still to come.
SPENT_UNTIL = {
    "batch": "waiting for a batch",
    "seal": "computing, while its slices go out",
    "closed": "waiting for the others' gradients",
    "proposed": "sending and summing",
    "decision": "on disk: etcd's swap",
    "told": "waiting to be told",
    "delivered": "sending and summing",
    "step": "computing the optimizer's step",
}
CAUSES = FAULT, SLOWER, MORE_WORK, WAITING = "a fault", "a slower machine", "more work", "waiting for others"
STOLEN_SHARE = 0.1  # of its cores, in that version
UNUSUAL = 1.3  # times the median machine's time for a loop, time for a byte, or bytes in that version


@dataclass
class Version:
    """Times are from the window's opening. Machines go by their index."""

    began: float = np.nan  # when the one before it was decided
    leader: dict[str, float] = field(default_factory=dict)
    plans: list[float] = field(default_factory=list)
    dropped_plans: int = 0
    counted: set[int] = field(default_factory=set)  # the machines whose gradients are in it
    ends: defaultdict[str, dict[int, float]] = field(default_factory=lambda: defaultdict(dict))

    def finished(self, phase: str) -> dict[int, float]:
        """Those that were left out held nobody up."""
        return {machine: at for machine, at in self.ends[phase].items() if machine in self.counted}


def read_versions(machines: dict[str, list[Machine]], seconds: float) -> dict[int, Version]:
    """Those that lie wholly in the window, by the version that they build on."""
    versions: defaultdict[int, Version] = defaultdict(Version)
    phase_of = {event: (phase, end) for phase, (event, end) in ENDED_BY.items()}
    for machine in machines["training"]:
        for line in (line for lines in machine.lines.values() for line in lines):
            if line.name == "verdict: applied":
                versions[line.base].counted.add(machine.report.index)
            elif line.name in phase_of:
                phase, end = phase_of[line.name]
                versions[line.base].ends[phase][machine.report.index] = getattr(line, end)
    for ends in (version.ends for version in versions.values()):  # slices may come twice
        ends["mean back"] = {m: min(at, ends["delivered"].get(m, at)) for m, at in ends["mean back"].items()}
    lines = [line for machine in machines["keeper"] for own in machine.lines.values() for line in own]
    for line in sorted(lines, key=lambda line: line.first):
        if line.name in LEADERS:
            versions[line.base].leader[LEADERS[line.name]] = line.first
        elif line.name == "plan":
            versions[line.base].plans.append(line.first)
        elif line.name == "plan dropped":
            versions[line.base].dropped_plans += 1
    for before, version in pairwise(versions[base] for base in range(max(versions, default=0) + 1)):
        version.began = before.leader.get("decision", np.nan)
    return {
        base: version
        for base, version in sorted(versions.items())
        if version.counted and len(version.leader) == len(LEADERS)
        if version.began > 0 and version.leader["decision"] < seconds
    }


def deliveries(training: list[Machine], step_s: float) -> dict[int, list[float]]:
    """By step: how long after its puts began each stager had the last of its samples from feeders."""
    found: defaultdict[int, dict[int, float]] = defaultdict(dict)
    for machine in training:
        for line in (line for lines in machine.lines.values() for line in lines if line.name == SAMPLES):
            own, index = found[line.base], machine.report.index
            own[index] = max(own.get(index, 0.0), line.last - line.base * step_s)
    return {step: list(own.values()) for step, own in sorted(found.items())}


def time_shares(versions: dict[int, Version]) -> dict[str, float]:
    """Of the machines' time from their last step, until nine in ten had made the next."""
    spent_s: Counter[str] = Counter()
    for base, version in versions.items():
        if base - 1 not in versions or not (steps := version.finished("step")):
            continue
        until = np.percentile(list(steps.values()), 90)
        for machine, at in versions[base - 1].ends["step"].items():
            if machine not in steps:
                spent_s["left out of the version"] += version.leader["decision"] - version.began
                continue
            for point, activity in SPENT_UNTIL.items():
                ends_at = version.leader.get(point) or version.ends[point].get(machine, at)
                before, at = at, max(at, min(ends_at, until))
                spent_s[activity] += at - before
    return {activity: seconds / spent_s.total() for activity, seconds in spent_s.items()}


def causes(
    version: Version, training: list[Machine], hardware: dict[int, Hardware], spoilt: Collection[int]
) -> Iterator[tuple[int, str]]:
    """What set each machine apart in this version. The first of `CAUSES` that fits is taken."""
    began, ended = version.began, version.leader["decision"]
    counts = [machine.counted(began, ended) for machine in training]
    usual_kb = np.median([own["received_kb"] + own["sent_kb"] for own in counts])
    usual = Hardware(*np.median(list(hardware.values()) or [(1, 1)], 0))
    for machine, own in zip(training, counts, strict=True):
        index, ms = (
            machine.report.index,
            sum(own[use] for use in ("user", "kernel", "idle", "disk", "stolen")),
        )
        bytes_s, loop_ms = hardware.get(index, usual)
        # One that has just woken is still catching up.
        if index in spoilt or any(s.began < ended and 2 * began - ended < s.ended for s in machine.strikes()):
            yield index, FAULT
        elif (
            own["stolen"] > STOLEN_SHARE * ms
            or max(usual.bytes_s / bytes_s, loop_ms / usual.loop_ms) > UNUSUAL
        ):
            yield index, SLOWER
        else:
            yield index, MORE_WORK if own["received_kb"] + own["sent_kb"] > UNUSUAL * usual_kb else WAITING


def why_last(
    versions: dict[int, Version],
    training: list[Machine],
    hardware: dict[int, Hardware],
    spoilt: Collection[int],
) -> dict[str, dict[str, float]]:
    """The share of each cause among the last machines of some phases and, to compare with, among all."""
    tallies: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for version in versions.values():
        cause = dict(causes(version, training, hardware, spoilt))
        for phase in "batch", "seal", "row sum", "mean back":
            if finished := version.finished(phase):
                tallies[phase][cause[max(finished, key=finished.__getitem__)]] += 1
        tallies["any machine"].update(cause.values())
    return {name: {each: tally[each] / tally.total() for each in CAUSES} for name, tally in tallies.items()}
