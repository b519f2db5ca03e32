"""Makes one trainer late, or pauses one node, and reads off the board what that cost it and the others.

Disturbances come one at a time. The next begins once the victim is in a version again.
"""

import os
import signal
import time
from typing import Any, NamedTuple

import numpy as np

from benchmarks.harness.layered import BACKWARD_SHARE
from benchmarks.harness.records import sleep_until
from benchmarks.step.board import MISSED, Batches, Board
from benchmarks.step.runs import Run
from benchmarks.step.timing import version_gaps_ms

PAUSE_S = 2.0
RETURN_PATIENCE_S = 12.0  # a victim that is not back by then is reported as locked out
CALM_ROUNDS, AFTERMATH_ROUNDS = 4, 1
BEFORE_FORWARD = -1


class Disturbance(NamedTuple):
    victim: int
    began: float
    ended: float


def missed_rounds(run: Run) -> dict[str, Any]:
    """A trainer is two rounds late, before it has sent anything or when it has sent half of its gradient."""
    usual_ms, each = _usual_ms(run), []
    for victim, layer in zip(_victims(run), [BEFORE_FORWARD, run.setup.layers // 2] * 2, strict=False):
        delay = _delay(run, victim, 2 * usual_ms / 1000, layer)
        effects = _await_return(run, delay, usual_ms)
        batches = run.board.begun(victim)
        base = int(batches["base"][batches["began"] <= delay.began][-1])
        round_ms = round(float(version_gaps_ms(run.board, base, base + 1)[0]), 1)
        each.append({"late": "forward" if layer < 0 else "backward", "round_ms": round_ms} | effects)
    return {"round_ms": round(float(np.mean([one["round_ms"] for one in each])), 1)} | _summary(
        each, usual_ms
    )


def pauses(run: Run) -> dict[str, Any]:
    """A node is paused in each phase of its trainer's step."""
    usual_ms, compute_ms, each = _usual_ms(run), run.setup.compute_ms, []
    phases_ms = {
        "forward": compute_ms * (1 - BACKWARD_SHARE) / 2,
        "mid_backward": compute_ms * (1 - BACKWARD_SHARE / 2),
        "late_backward": compute_ms * 0.97,
        "early_step": compute_ms + 0.15 * (usual_ms - compute_ms),
        "late_step": compute_ms + 0.7 * (usual_ms - compute_ms),
    }
    for victim, (phase, after_ms) in zip(_victims(run), phases_ms.items(), strict=False):
        each.append({"phase": phase} | _await_return(run, _pause(run, victim, after_ms), usual_ms))
    return {"added_ms": max(one["added_ms"] for one in each)} | _summary(each, usual_ms)


def lock_outs(run: Run) -> dict[str, Any]:
    """Late starts that leave a trainer out of step by different parts of a round, and then one pause."""
    usual_ms, victims, each = _usual_ms(run), _victims(run), []
    for rounds in 0.4, 0.8, 1.3, 2.6:
        delay = _delay(run, victims.pop(0), rounds * usual_ms / 1000, BEFORE_FORWARD)
        each.append({"late_rounds": rounds} | _await_return(run, delay, usual_ms))
    pause = _pause(run, victims.pop(0), run.setup.compute_ms / 2)
    each.append({"phase": "mid_backward"} | _await_return(run, pause, usual_ms))
    return _summary(each, usual_ms)


def longest_streak(batches: Batches) -> int:
    """The most of these batches in a row whose gradients are in no version."""
    longest = streak = 0
    for version in batches["version"].tolist():
        streak = streak + 1 if version == MISSED else 0
        longest = max(longest, streak)
    return longest


def effects_of(board: Board, disturbance: Disturbance, until: float, usual_ms: float) -> dict[str, Any]:
    """From the disturbance's beginning to `until`.

    `added_ms` is the longest that any other trainer waited for a step to return, less the usual time. So it
    includes a trainer that is held up alone, for example to give the victim a snapshot. `version_added_ms`
    is the same for the run's versions, and `lost_ms` adds that up over all of them. `rounds_away` counts
    versions from the disturbance's end to the victim's first, which is included; it is None if there was
    none. `miss_streak` is the longest of any trainer.
    """
    victim, longest_ms, streak = disturbance.victim, 0.0, 0
    for trainer in board.present():
        batches = board.finished(trainer)
        streak = max(streak, longest_streak(batches[batches["ended"] > disturbance.began]))
        if trainer != victim:
            times = np.append(batches["ended"][batches["ended"] <= until], until)
            longest_ms = max(longest_ms, 1000 * np.diff(times)[times[1:] > disturbance.began].max())
    applied = board.applied()
    first, resumed, last = (
        int(applied["version"][applied["ended"] <= moment].max())
        for moment in (disturbance.began, disturbance.ended, until)
    )
    back, excess_ms = _back_in(board, disturbance), version_gaps_ms(board, first, last) - usual_ms
    return {
        "victim": victim,
        "added_ms": round(longest_ms - usual_ms),
        "version_added_ms": round(float(excess_ms.max())),
        "lost_ms": round(float(excess_ms.sum())),
        "miss_streak": streak,
        "rounds_away": None if back is None else back - resumed,
    }


def _back_in(board: Board, disturbance: Disturbance) -> int | None:
    """The first version with a gradient that the victim began after the disturbance."""
    batches = board.finished(disturbance.victim)
    back = batches["version"][(batches["began"] > disturbance.ended) & (batches["version"] != MISSED)]
    return int(back[0]) if len(back) else None


def _await_return(run: Run, disturbance: Disturbance, usual_ms: float) -> dict[str, Any]:
    """The victim's return may cost the others something too, so the round after it is included."""
    give_up_at = disturbance.ended + RETURN_PATIENCE_S
    run.wait_until(lambda: _back_in(run.board, disturbance) or time.monotonic() > give_up_at, "a return")
    run.wait_for_version(run.board.newest() + AFTERMATH_ROUNDS)
    return effects_of(run.board, disturbance, time.monotonic(), usual_ms)


def _summary(each: list[dict[str, Any]], usual_ms: float) -> dict[str, Any]:
    away = [one["rounds_away"] for one in each]
    return {
        "miss_streak": max(one["miss_streak"] for one in each),
        "rounds_away": None if None in away else max(away),
        "usual_ms": round(usual_ms, 1),
        "each": each,
    }


def _usual_ms(run: Run) -> float:
    """The median of all the versions so far but the first, of which few were disturbed."""
    run.wait_for_version(2 + CALM_ROUNDS)
    return float(np.median(version_gaps_ms(run.board, 2, run.board.newest())))


def _victims(run: Run) -> list[int]:
    """Spread over both rows, and over the places in a row."""
    return [victim % run.setup.trainers for victim in (0, 5, 2, 7, 4)]


def _delay(run: Run, victim: int, delay_s: float, layer: int) -> Disturbance:
    own = run.board.trainers[victim]
    own["delayed"], own["delay_layer"] = 0, layer
    own["delay_s"] = delay_s  # last, since the trainer acts on it
    run.wait_until(lambda: own["delayed"], f"trainer {victim} to be late")
    return Disturbance(victim, float(own["delayed"]), float(own["delayed"]) + delay_s)


def _pause(run: Run, victim: int, after_ms: float) -> Disturbance:
    """Freeze the trainer and its stager, this long after its next batch begins."""
    own, setup = run.board.trainers[victim], run.setup
    names, number = (f"stager-{victim * setup.stagers // setup.trainers}", f"trainer-{victim}"), own["begun"]
    pids = [run.pids()[name] for name in names]
    run.wait_until(lambda: own["begun"] > number, f"trainer {victim} to begin a batch", 0.002)
    sleep_until(own["batches"][number]["began"] + after_ms / 1000)
    began = time.monotonic()
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE_S)
    finally:
        ended = time.monotonic()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    return Disturbance(victim, began, ended)
