"""Finds the bottleneck: the stage that limits the stream.

Two things tell the stages apart: why samples are dropped, and where the trainers' time goes. Drops while
trainers starve point upstream of them, and drops while they are busy point at what they are busy with.
"""

import math
from statistics import median

from headrace.core.settings.config import MB
from headrace.core.stored.records import Reason
from headrace.watch.situation import Finding, Situation, plural

NOTICEABLE = 0.02  # of the samples offered
HUNGRY = 0.25  # of the trainers' time
BUSY = 0.5  # of the trainers' time, spent computing
MOSTLY = 0.6  # of the trainers' time
STRAGGLER = 1.5  # times the median batch
HEAVY_MODEL_BYTES = MB  # below this a round is all latency, and fewer bytes gain nothing
SLOW_SYNC_S = 0.01  # a local SSD takes about a millisecond
LEAST_EVIDENCE_S, LEAST_STEPS = 2.0, 2.0
SHED = (Reason.KEEP_RATE, Reason.THINNED, Reason.BUFFER_FULL, Reason.TOO_OLD)

# With these the run loses samples that its trainers have time for.
WASTEFUL = ("copying", "ring", "network", "buffers", "max_age", "straggler", "disk")


def bottleneck(run: Situation) -> Finding | None:
    """Name the limiting stage, or return None while there is too little evidence."""
    if at_source := _at_the_source(run):
        return at_source
    shares = run.time_shares
    if not any(shares.values()) or run.current.overall.seconds < LEAST_EVIDENCE_S:
        return None
    if run.spare_share > HUNGRY:
        return _why_starved(run, run.dropped(*SHED))
    longer = run.current.longer or run.current.lately
    shed, taken = _shed_and_taken(longer.counts)
    if shed > NOTICEABLE:  # while full buffers are run down, more is taken than kept
        return _why_busy(run, max(1 - shed, taken), f"{shed:.0%} of samples shed")
    # Samples are offered in bursts and taken steadily, so the two may differ by a step and mean nothing.
    steps = longer.seconds / run.current.step_s if run.current.step_s else 0.0
    if not run.finished and steps < LEAST_STEPS:
        return None
    if not run.finished and taken < 0.9 - 1 / steps:
        return _why_busy(run, taken, f"buffers filling, with {taken:.0%} of samples trained on")
    if shares["computing"] < BUSY:  # large buffers hide it, by shedding nothing
        evidence = f"{_lost(shed)}, but trainers computing only {shares['computing']:.0%} of the time"
        return _slow_disk(run, evidence) or _straggler(run, evidence) or _overhead(run, evidence)
    return Finding(
        "none",
        "",
        f"{_lost(shed)}, and trainers computing {shares['computing']:.0%} of the time",
        "change nothing",
    )


def _shed_and_taken(counts: dict[str, int]) -> tuple[float, float]:
    """As shares of what was offered. A backlog is shed all at once, so no more counts than was not taken."""
    offered = counts.get("offered", 0) - counts.get(f"dropped/{Reason.RUN_ENDED}", 0)
    taken = max(0, counts.get("used", 0)) + counts.get("held_out", 0)
    shed = min(sum(counts.get(f"dropped/{reason}", 0) for reason in SHED), offered - taken)
    return max(0, shed) / max(1, offered), taken / max(1, offered)


def _at_the_source(run: Situation) -> Finding | None:
    late, no_room = run.dropped(Reason.DEADLINE), run.dropped(Reason.RING_FULL)
    if late > no_room:  # a pair goes with its target, for whatever reason that went
        late += run.dropped(Reason.TARGET_DROPPED)
    else:
        no_room += run.dropped(Reason.TARGET_DROPPED)
    simulation = run.config.simulation
    if late > max(NOTICEABLE, no_room):
        longer = "raise simulation.deadline_ms (to 450 at most), " if simulation.deadline_ms < 450 else ""
        return Finding(
            "copying",
            "the ranks' copying",
            f"{late:.0%} of samples dropped at the {simulation.deadline_ms:g} ms deadline",
            f"{longer}call out.reserve() at start-up, or put less in a step",
        )
    if no_room <= NOTICEABLE:
        return None
    evidence = f"{no_room:.0%} of samples dropped from full rings"
    if run.current.lately.transit_s > max(0.5, run.current.step_s):
        return _network(run, evidence)
    return Finding(
        "ring",
        "the size of the ranks' rings",
        evidence,
        f"raise simulation.ring_mb from {simulation.ring_mb:g} to hold two steps of a rank"
        if simulation.ring_mb
        else "raise simulation.memory_mb to hold two steps of a node",
    )


def _network(run: Situation, evidence: str) -> Finding:
    return Finding(
        "network",
        "the way from feeders to stagers",
        f"{evidence}, and samples {run.current.lately.transit_s:.1f} s on the way",
        "give each feeder a core of its own, and check the network",
    )


def _why_starved(run: Situation, shed: float) -> Finding:
    current, config = run.current, run.config
    idle = f"trainers idle {run.time_shares['starved']:.0%} of the time"
    if (replaying := run.time_shares["replaying"]) >= 0.005:
        idle += f", and replaying for want of fresh samples {replaying:.0%}"
    if run.dropped(Reason.TOO_OLD) > max(NOTICEABLE, shed / 2):
        evidence = f"{run.dropped(Reason.TOO_OLD):.0%} of samples dropped as too old, yet {idle}"
        advice = f"raise drops.max_age_s from {config.drops.max_age_s:g}, or set it to 0"
        return Finding("max_age", "the limit on a sample's age", evidence, advice)
    if shed > NOTICEABLE:
        steps = max(1.0, current.lately.seconds / current.step_s) if current.step_s else 1.0
        burst_mb = run.count("offered_bytes") / steps / max(1, len(current.nodes)) / MB
        enough_mb = math.ceil(max(3 * burst_mb, 2 * config.staging.unseen_mb))
        evidence = f"{shed:.0%} of samples shed, yet {idle}"
        advice = f"raise staging.unseen_mb from {config.staging.unseen_mb:g} to about {enough_mb:,}"
        if not config.staging.unseen_mb:
            advice = f"raise staging.memory_mb until the buffer of unseen samples has about {enough_mb:,} MB"
        return Finding("buffers", "the size of the stagers' buffers", evidence, advice)
    if current.lately.transit_s > max(2.0, 2 * current.step_s):
        return _network(run, idle)
    needed = max(1, math.ceil(len(run.trainers) * (1 - run.spare_share) * 1.25))
    fewer = f", or make do with {plural(needed, 'trainer')}" if needed < len(run.trainers) else ""
    at_limit = config.training.replay_share and run.time_shares["starved"] > HUNGRY
    more = f", raise training.max_replays from {config.training.max_replays:g}" if at_limit else ""
    advice = f"put more samples{more}{fewer}"
    return Finding("simulation", "the simulation", f"{_lost(shed)} and {idle}", advice)


def _why_busy(run: Situation, taken: float, evidence: str) -> Finding:
    shares = run.time_shares
    if found := _slow_disk(run, evidence) or _straggler(run, evidence):
        return found
    if shares["exchanging"] + shares["between"] > MOSTLY:
        return _overhead(run, evidence)
    more = max(1, math.ceil(len(run.trainers) * (1 / max(taken, 1e-3) - 1)))
    more = round(more, 2 - len(str(more)))  # it is an estimate
    return Finding(
        "training",
        "training",
        f"{evidence}, and trainers computing {shares['computing']:.0%} of the time",
        f"add about {plural(more, 'trainer')} to use them all, or go on with a fair sample",
    )


def _straggler(run: Situation, evidence: str) -> Finding | None:
    shares, timed = run.time_shares, [cell for cell in run.trainers if cell["compute_ms"]]
    # One that misses rounds holds nobody up. It is the slowest of those that are waited for that does.
    if shares["exchanging"] > HUNGRY and (punctual := [cell for cell in timed if cell["state"] != "late"]):
        slowest = max(punctual, key=lambda cell: cell["compute_ms"])
        others = [cell["compute_ms"] for cell in punctual if cell is not slowest]
        usual_ms = median(others or [slowest["compute_ms"]])
        if slowest["compute_ms"] > STRAGGLER * usual_ms + 20:
            pace = f"{slowest['compute_ms']:,.0f} ms a batch against the others' {usual_ms:,.0f}"
            advice = f"look at node {slowest['node']}, or lower training.grace_ms"
            return Finding("straggler", slowest["name"], f"{evidence}, and {pace}", advice)
    return None


def _overhead(run: Situation, evidence: str) -> Finding:
    """Trainers have samples, and spend their time on something other than computing."""
    shares = run.time_shares
    if shares["between"] > shares["exchanging"]:
        evidence += f", and {shares['between']:.0%} of the time spent between batches"
        advice = "do less after trainer.step, such as logging or plotting, or use larger batches"
        return Finding("loop", "the rest of the training loop", evidence, advice)
    heavy = run.config.training.wire_dtype != "int8" and run.current.model_bytes > HEAVY_MODEL_BYTES
    other = 'set training.wire_dtype = "int8"' if heavy else "see that stagers have cores to themselves"
    evidence += f", and {shares['exchanging']:.0%} of the time spent in rounds"
    return Finding("exchange", "gradient exchange", evidence, f"use larger batches, or {other}")


def _slow_disk(run: Situation, evidence: str) -> Finding | None:
    """Every version waits for a swap in etcd. The disk is blamed only if its own syncs account for that."""
    current = run.current
    share = min(1.0, run.count("versions") * current.swap_s / (current.lately.seconds or math.inf))
    if run.finished or share <= HUNGRY or current.sync_s < max(SLOW_SYNC_S, current.swap_s / 4):
        return None
    return Finding(
        "disk",
        "the keepers' disk",
        f"{evidence}, a sync taking {1000 * current.sync_s:.0f} ms, and etcd {share:.0%} of each round",
        "put the run directory on a disk that syncs faster, or use larger batches",
    )


def _lost(shed: float) -> str:
    return f"only {shed:.1%} of samples shed" if shed >= 0.0005 else "nothing shed"
