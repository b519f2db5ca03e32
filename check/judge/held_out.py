"""A step that is held out is in no gradient, and the held-out losses are those that were scored."""

import math
from collections import defaultdict
from collections.abc import Sequence
from itertools import chain, islice, pairwise, product

from check.clients.data import PAIRED, target_steps
from check.judge.evidence import UNKNOWN, Evidence, process_of, samples_of
from check.records import Event

APART_BELOW = 1000  # stretches. Later ones that are held out may follow each other.
FOR_TRAINING = (
    "used",
    "buffer_full",
    "thinned",
    "skipped",
    "non_finite",
    "fatal",
    "fatal_put",
    "rolled_back",
)
FAIR_TRIAL = 400  # versions, within which some must have been evaluated
MOST_TRIES = 1 << 17  # choices of the batches that a loss may be from
MOST_BATCHES = 8  # that one trainer's draw stands for, as checkpoints are compared on new samples
FEWEST_SHORT = 8  # batches, from which to tell how they are weighted
ROUNDING = 1e-5
MOST_RANGES = 256  # of steps. A score with more joins the nearest.


def judge(ev: Evidence) -> None:
    if not ev.mix["held_out"] or not ev.fates:
        return
    _kept_apart(ev)
    _losses(ev)
    if ev.mix["shapes"]:
        _rare_shapes(ev)
    for key in ev.scored:  # the record of a held-out sample may die with its stager
        fate = ev.fates.get(key, UNKNOWN)
        true = fate.state in ("held_out", "open") or fate.reason in ("lost", "link_lost")
        ev.check("D5", true, "{} was scored, but the ledger says {}", key, fate)
    if not ev.mix["members"]:
        _share(ev)


def _kept_apart(ev: Evidence) -> None:
    def window(rank: int, step: int) -> set[tuple[int, int]]:
        return {(rank, each) for each in (step, *target_steps(step, mix["targets"]))}

    mix = ev.mix
    trained = {(s[0], s[2], s[3]) for g in ev.gradients.values() for s in g["samples"]}
    barred = ev.held_out_steps.union(*(window(key[0], key[2]) for key in ev.scored if key[3] in PAIRED))
    size = 2 if mix["members"] else mix["ranks"]  # a simulation's ranks share halos
    held = {(rank // size, step) for rank, step in ev.held_out_steps}
    ev.checked["H2"] += len(ev.events["score"])
    for rank, step, kind in trained:
        ev.check(
            "H1",
            (rank // size, step) not in held,
            "rank {}'s step {} is held out, and its {} were in a gradient",
            rank,
            step,
            kind,
        )
        if kind in PAIRED:
            ev.check(
                "H3",
                barred.isdisjoint(window(rank, step)),
                "rank {}'s window from {} was trained on, and has a held-out step",
                rank,
                step,
            )
        if mix["members"]:
            ev.check(
                "E2",
                rank // 2 not in mix["settings"]["training"]["held_out_members"],
                "held-out member {} was in a gradient",
                rank // 2,
            )
    sides = {each[:2] for each in trained}, ev.held_out_steps
    for rank, step in {
        (key[0], key[2]) for key, fate in ev.fates.items() if fate.reason == "held_out_overlap"
    }:
        astride = not any(window(rank, step) <= side for side in sides)
        ev.check(
            "D6",
            astride,
            f"rank {rank}'s window from {step} is dropped as held_out_overlap, but is all on one side",
        )


def _scores(ev: Evidence) -> dict[int, dict[str, list[Event]]]:
    """The batches that may count in a loss, by version and trainer."""
    scores: dict[int, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for e in ev.events["score"]:
        if not e["repeat"]:
            scores[e["v"]][e["by"]].append(e)
    return scores


def _losses(ev: Evidence) -> None:
    """A score may be lost on its way, so a loss is the mean of what some of its version's trainers scored.

    One batch of a trainer's may not count: the trial of a sample, or a teammate's rows where it had none.
    """
    scores = _scores(ev)
    known = {key[:4] for key in chain(ev.puts, ev.fates)}  # a rank may die before it has noted its last put
    for v, loss, samples, _, steps, missing in ev.final["scores"]:
        whole = [[own, []] for own in scores[v].values()]
        but_one = [[own, [], *(own[:at] + own[at + 1 :] for at in range(len(own)))] for own, _ in whole]
        choices = islice(chain(product(*whole), product(*but_one)), MOST_TRIES)
        true = any(_is_from(ev, [*filter(None, choice)], loss, samples, steps) for choice in choices)
        given = [[(len(e["samples"]), e["loss"]) for e in own] for own, _ in whole]
        ev.check(
            "H4", true, f"version {v}'s held-out loss is {loss} on {samples} of steps {steps}, from {given}"
        )
        for kind, members, lost in missing:
            puts = [key for key in known if kind in (None, key[3])]
            ends = {member for pair in members for member in pair}
            true = ends <= {key[0] // 2 if ev.mix["members"] else 0 for key in puts}
            true &= {step for pair in lost for step in pair} <= {key[2] for key in puts}
            ev.check(
                "H4", true, f"version {v} misses {kind} of members {members} at {lost}, which nobody put"
            )
    if ev.held_out_steps and len(ev.listed) > FAIR_TRIAL:
        ev.check("H6", ev.final["scores"], f"none of {len(ev.listed)} versions has a held-out loss")


def _is_from(
    ev: Evidence, draws: list[list[Event]], loss: float, samples: int, steps: list[list[int]]
) -> bool:
    """`draws` has each trainer's batches."""
    batches, counts = [*chain(*draws)], [*map(_count, draws)]
    if sum(counts) != samples:
        return False
    scored = {sample[2] for e in batches for sample in e["samples"]}
    named = {step for first, last in steps for step in range(first, last + 1)}
    is_named = scored == named or (scored < named and len(steps) == MOST_RANGES)
    weights = [
        (n, max(n, MOST_BATCHES * own[0]["size"])) if ev.mix["shapes"] else (n,)
        for n, own in zip(counts, draws, strict=True)
    ]
    means = [_mean(draws, each) for each in product(*weights)]
    return is_named and min(means) * (1 - ROUNDING) <= loss <= max(means) * (1 + ROUNDING)


def _count(batches: list[Event]) -> int:
    return sum(len(e["samples"]) for e in batches)


def _mean(draws: list[list[Event]], weights: Sequence[int]) -> float:
    means = (sum(len(e["samples"]) * e["loss"] for e in own) / _count(own) for own in draws)
    return float(sum(weight * mean for weight, mean in zip(weights, means, strict=True)) / sum(weights))


def _rare_shapes(ev: Evidence) -> None:
    """A batch that a rare shape cannot fill counts as a whole one. `_losses` could only bound its weight.

    A whole batch from the same stager shows that it had enough samples. But a batch may also be short because
    its trainer was slow just then, or stand for several, so only most of these losses must be exact.
    """
    scores, exact = _scores(ev), []
    for v, loss, samples, *_ in ev.final["scores"]:
        draws = list(scores[v].values())
        short = {ev.node_of[process_of(own[0]["by"])] for own in draws if _count(own) < own[0]["size"]}
        whole = {ev.node_of[process_of(own[0]["by"])] for own in draws if _count(own) == own[0]["size"]}
        if short and short <= whole and sum(map(_count, draws)) == samples:
            weights = [max(_count(own), own[0]["size"]) for own in draws]
            exact.append(math.isclose(_mean(draws, weights), loss, rel_tol=ROUNDING))
    ev.figures["short_batches"] = {"seen": len(exact), "counted_as_whole": sum(exact)}
    if len(exact) >= FEWEST_SHORT:
        ev.check(
            "H4",
            2 * sum(exact) > len(exact),
            f"a rare shape's short batch counted as a whole one in only {sum(exact)} of {len(exact)} losses",
        )


def _expired(ev: Evidence) -> tuple[set[int], set[int]]:
    """The steps with `too_old` samples, and those where a receipt rules out that a feeder dropped them."""
    receipts = [] if ev.mix["attached"] else ev.events["staged"]  # among several, any run may have staged it
    staged = {(ev.rank_of[e["by"]], *put) for e in receipts for put in e["puts"]}
    old = [key for key, fate in ev.fates.items() if fate.reason == "too_old"]
    arrived = (key for key in old if key in ev.put_of and (*key[:4], ev.put_of[key]["first"]) in staged)
    return {key[2] for key in old}, {key[2] for key in arrived}


def _stretches(held: set[int], trained: set[int], length: int) -> tuple[list[list[int]], list[int]]:
    """Groups the held-out steps. Also numbers the groups that have no room for a whole stretch."""
    groups: list[list[int]] = []
    for step in sorted(held):
        if groups and step < groups[-1][0] + length:
            groups[-1].append(step)
        else:
            groups.append([step])
    split = []
    for steps in groups:
        spans = (range(first, first + length) for first in range(steps[-1] - length + 1, steps[0] + 1))
        stands_alone = steps[0] < (APART_BELOW - 1) * length
        if not any(
            trained.isdisjoint(span) and not (stands_alone and len(held.intersection(span)) > len(steps))
            for span in spans
        ):
            split.append(steps[0] // length)
    return groups, split


def _share(ev: Evidence) -> None:
    """A step shows neither side if it was shed whole before a stager had it, or lost with one unread."""
    training = ev.mix["settings"]["training"]
    held = {step for _, step in ev.held_out_steps}
    for_training = {key[2] for key, fate in ev.fates.items() if (fate.reason or fate.state) in FOR_TRAINING}
    lost = {k[2] for k, f in ev.fates.items() if f.reason == "lost" and (f.process or "").startswith("t")}
    expired, expired_in_stagers = _expired(ev)
    for_training |= expired_in_stagers
    for_training |= {key[2] for e in (*ev.events["took"], *ev.gradients.values()) for key in samples_of(e)}
    shown = held | for_training | lost | expired
    share = ev.figures["held_out_share"] = round(len(held) / len(shown), 3)
    length, last = training["held_out_steps"], max(held | for_training | lost)
    ours, split = _stretches(held, trained := for_training - held, length)
    ev.check("H5", not split, f"only a part of the stretches {split[:5]} is held out")
    # Steps that show no side may hide some. The record of a held-out sample may die with its stager.
    gaps = pairwise([-1, *sorted(held | trained), last + length])
    hidden = sum((after - before - 1) // length for before, after in gaps)
    # Each begins in a cell of a lattice, but one that ends so early may be of the cell before the first.
    fewest, cells = sum(steps[-1] >= length - 1 for steps in ours), (last + 1) / length
    # The most that an even draw is off: journal/one-check.md
    slack = 1.25 + 0.75 * math.log10(math.ceil(cells))
    fair = fewest - slack <= training["held_out_share"] * math.ceil(cells)
    fair &= training["held_out_share"] * math.floor(cells) <= len(ours) - len(split) + hidden + slack
    if len({key[:3:2] for key in ev.puts}) > 1500:
        fair &= 0.07 / 0.15 < share / training["held_out_share"] < 2
    ev.check("H5", fair, f"{len(held)} were held out, of the {len(shown)} steps that reached a stager")
