"""Plays a case of the table through any client, on the simulator's feeders, and judges what they send."""

from collections import Counter
from functools import partial
from math import prod, sqrt

import numpy as np

from headrace.core.columns import LENGTH, POSITION, Columns, parse_schema
from tests.puts import cases
from tests.puts.cases import KIND
from tests.spanning.nodes import Nodes
from tests.spanning.others import at_once, with_ring


class Feeders(Nodes):
    """They keep each sample with its step, corner, chance and weight."""

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.samples = []

    def receive(self, outgoing):
        span, fields = outgoing.span, parse_schema(outgoing.put.schema)
        columns = Columns(outgoing.put.schema, len(span), np.concatenate(outgoing.parts))
        ragged = sum(field.ragged for field in fields)
        for at in range(len(span)):
            parts, sample = columns.cut(at, at + 1), {}
            lengths = (int(part.view(LENGTH)[0]) for part in parts[:ragged])
            for field, part in zip(fields, parts[ragged:], strict=True):
                shape = (next(lengths), *field.shape) if field.ragged else field.shape
                sample[field.name] = part.view(field.dtype).reshape(shape)
            corner = tuple(sample.pop(POSITION).tolist())
            self.samples.append((span.put.step, corner, outgoing.chance, outgoing.weight, sample))


def in_order(sample, is_reversed):
    """A tile's particles come in no particular order."""
    if "e/@matched" in sample:  # each target's rows follow those
        order = np.argsort(sample["e/v"][:, 0])
        for name in (name for name in sample if "e/" in name):
            sample[name] = sample[name][order][..., :: -1 if is_reversed and name.endswith("cell") else 1]
        return sample
    for prefix in (prefix for prefix in ("e/", "target/e/") if f"{prefix}v" in sample):
        v, cell = sample[f"{prefix}v"], sample[f"{prefix}cell"]
        counts = sample.get(f"{prefix}@counts", [len(v)])
        order = np.lexsort((v[:, 0], np.repeat(np.arange(len(counts)), counts)))
        sample[f"{prefix}v"], sample[f"{prefix}cell"] = v[order], cell[order, :: -1 if is_reversed else 1]
    return sample


def exact(sample):
    return {name: (array.dtype, array.shape, array.tobytes()) for name, array in sample.items()}


def judge(case, feeders, is_reversed=False):
    """Once all ranks have closed."""
    feeders.run(4 * feeders.patience_s)
    assert all(feeder.spanning.is_drained for feeder in feeders.feeders)
    if case["match"] and case["tile"] != case["domain"]:  # the table's particles jump anywhere
        assert ["widen the `halo`" in sentence for sentence in feeders.sentences] == [True, True]
    else:
        assert feeders.sentences == []
    seen, due = Counter(), cases.all_samples(case)
    for step, corner, chance, weight, sample in feeders.samples:
        assert exact(in_order(sample, is_reversed)) == exact(cases.sample(case, step, corner))
        assert weight == cases.weight_of(case, step, corner)
        assert np.isclose(chance, min(1, case.keep_rate * weight))
        seen[step, corner] += 1
    assert set(seen.values()) == {1}
    assert {each for each in due if case.keep_rate * cases.weight_of(case, *each) >= 1} <= set(seen) <= due
    totals = feeders.totals()
    assert totals.pop("waiting") == len(seen)  # which is what Nodes calls those that it did not receive
    assert len(seen) + sum(totals.values()) == case.steps * prod(map(len, case.corners))
    assert set(totals) <= {"keep_rate", "no_target"}
    stand_for = sum(1 / chance for _, _, chance, _, _ in feeders.samples)
    assert abs(stand_for - len(due)) <= 5 * deviation(case, due)


def deviation(case, due):
    """The most that the sum of 1 / chance can have. Each put rounds each weight's winners up or down."""
    by_step = Counter()
    for (step, weight), n in Counter((step, cases.weight_of(case, step, at)) for step, at in due).items():
        if (chance := case.keep_rate * weight) < 1:
            by_step[step] += sqrt(min(n * chance, case.ranks / 4)) / chance
            if case.asks and not case["domain"]:  # the gate lets all of a step through, or none
                by_step[step] += n * sqrt(1 / sqrt(case.keep_rate) - 1)
    return sqrt(sum(each**2 for each in by_step.values()))


def play(case, config, openers, is_reversed=False):
    """The ranks use the openers by turns."""
    feeders, outs, answers = Feeders(min(2, case.ranks), config), [], []
    feeders.keep_rate = case.keep_rate
    for rank in range(case.ranks):
        out, ring = with_ring(partial(openers[rank % len(openers)], rank=rank))
        out.declare(KIND, **case.declared)
        feeders.feeders[rank % 2].attach(ring)
        outs.append(out)
    feeders.run(1)
    is_cut = bool(case.declared)
    for step in range(case.steps):
        answers.append([not case.asks or out.wants(step, KIND) for out in outs])
        for rank, out in enumerate(outs):
            values = cases.put(case, rank, step, is_stale=not answers[-1][rank])
            out.put(step, KIND, **values, **({} if is_cut else {POSITION: np.arange(cases.MESH[0])[:, None]}))
        feeders.run(0.05)
    at_once(out.close for out in outs)
    judge(case, feeders, is_reversed)
    assert all(len(set(of_step)) == 1 for of_step in answers)
    wanted = {step for step, of_step in enumerate(answers) if of_step[0]}
    if case.asks and not case["domain"]:  # only the first and last steps may be wanted in vain
        needed = {each for step, *_ in feeders.samples for each in (step, *case.later(step))}
        span = max(case.later(0), default=0)
        assert wanted - needed <= {*range(span + 1), *range(case.steps - span, case.steps)}
    elif case.asks and not case.weight:
        assert len(wanted) < 0.4 * case.steps
