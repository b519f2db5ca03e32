"""P2: each sample ends in exactly one state, and that state is true.

A ledger that has not closed lags behind, so it is held only to what it already says.
"""

from collections import Counter
from collections.abc import Iterator

from observer import records
from observer.claims import Claims, Fate
from observer.history import History
from observer.records import Lot, Sample
from observer.truth import Truth


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for violation in claims.audit:
        yield f"the audit says: {violation}"
    for lot, count in Counter(sample[:4] for sample in unaccounted(history, claims)).items():
        yield f"{count} of {lot} are unaccounted for"
    yield from _lots(history, claims, truth)
    yield from _totals(claims)
    yield from _open_ranges(history, claims)
    for lot, fates in claims.fates.items():
        for fate, indices in fates:
            if fault := _false_fate(history, claims, truth, fate, [(*lot, i) for i in indices]):
                yield f"{lot}: the ledger says {fate}, but {fault}"
    if claims.closed:
        for lot in {s[:4] for s in truth.trained if truth.used_in(s)} - claims.fates.keys():
            yield f"samples of {lot} were used, but the ledger does not know the lot"
    yield from _fresh_once(history, truth)


def unaccounted(history: History, claims: Claims) -> list[Sample]:
    """Those that the ledger admits to, and those that a closed ledger leaves out or leaves in flight."""
    missing = ("unaccounted", "in_flight") if claims.closed else ("unaccounted",)
    samples = [
        (*lot, index)
        for lot, fates in claims.fates.items()
        for fate, indices in fates
        if fate.state in missing
        for index in indices
    ]
    if claims.closed:
        for lot, [(asked, _), *_] in history.puts.items():
            if lot not in claims.counts and not claims.in_open_range(lot):
                samples += [(*lot, index) for index in range(asked.count)]
    return samples


def _lots(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    interrupted = {(put.rank, put.step, put.kind, put.count) for put in history.unfinished_puts}
    truncated = {int(p.started.name) for p in history.in_role("rank") if p.truncated}
    for lot, count in claims.counts.items():
        if lot in history.boxes:
            yield from _boxes(history, claims, truth, lot)
            continue
        if lot in history.puts:
            if count != history.puts[lot][0][0].count:
                yield f"{lot} had {history.puts[lot][0][0].count} samples, but the ledger says {count}"
        elif (lot[0], *lot[2:], count) not in interrupted and lot[0] not in truncated:
            yield f"the ledger has {lot}, which nobody put"
        if sorted(i for _, indices in claims.fates[lot] for i in indices) != list(range(count)):
            yield f"the ledger does not give each sample of {lot} exactly one fate"


def _boxes(history: History, claims: Claims, truth: Truth, lot: Lot) -> Iterator[str]:
    """Each box has its own records, so a crash can leave any of a step's boxes out, but only whole."""
    boxes = [asked for asked, _ in history.boxes[lot]]
    end = boxes[-1].first + boxes[-1].count
    interrupted = [
        put
        for put in history.unfinished_puts
        if (put.rank, put.life, put.step, put.kind, put.first) == (lot[0], boxes[0].life, *lot[2:], end)
    ]
    listed = sorted(index for _, indices in claims.fates[lot] for index in indices)
    known = [box for box in boxes + interrupted if box.first in listed]
    due = [box.first + index for box in known for index in range(box.count)]
    if any(p.truncated and int(p.started.name) == lot[0] for p in history.in_role("rank")):
        due += sorted({index for index in listed if index > max([end - 1, *due])})
    if listed != due:
        yield f"the ledger does not give each sample of whole boxes of {lot} exactly one fate"
    elif claims.counts[lot] != (listed[-1] + 1 if listed else 0):
        yield f"the ledger says that {lot} has {claims.counts[lot]} samples, against its indices"
    for box, receipt in history.boxes[lot]:
        if box in known:
            continue
        if claims.closed and not claims.in_open_range(lot):
            yield f"the ledger lacks the box from index {box.first} of {lot}, and no open range covers it"
        if claims.closed and any(truth.used_in((*lot, box.first + index)) for index in range(box.count)):
            yield f"samples of {lot} were used, but the ledger does not know their box"
        if receipt.kept and any(staged.lot == lot for _, staged in history.of(records.Staged)):
            yield f"{lot} was marked staged, but the ledger lacks its box from index {box.first}"


def _totals(claims: Claims) -> Iterator[str]:
    states, reasons = Counter(), Counter()
    for fates in claims.fates.values():
        for fate, indices in fates:
            states.update({"offered": len(indices), fate.state: len(indices)})
            if fate.state == "dropped":
                reasons[fate.reason] += len(indices)
    for key in ("offered", "used", "held_out", "in_flight", "open", "unaccounted"):
        if claims.totals[key] != states[key]:
            yield f"{key} is given as {claims.totals[key]}, but the fates add up to {states[key]}"
    if Counter(claims.totals["dropped"]) != reasons:
        yield f"the drops are given as {claims.totals['dropped']}, but the fates add up to {dict(reasons)}"


def _open_ranges(history: History, claims: Claims) -> Iterator[str]:
    if claims.closed and history.faultless and claims.open_ranges:
        yield f"no node died or was cut off, yet {claims.open_ranges} are open"
    if claims.closed and any(history.of(records.FeedersSurvived)):
        if claims.doubted_nodes:
            yield f"no feeder died, yet starts on {claims.doubted_nodes} are said to be missing"
        named = {rank for rank, incarnation in claims.incarnations if incarnation}
        # One that ran on past the close may have gone back to an earlier step since.
        named -= {rank for rank, incarnation, _ in claims.open_ranges if incarnation}
        if doubted := sorted(rank for rank in named if (rank, 0) in claims.incarnations):
            yield f"no feeder died, yet ranks {doubted} are said to have had starts that left no record"
    for _, staged in history.of(records.Staged):  # durable from then on, whether or not the ledger has closed
        kept = set(history.puts[staged.lot][0][1].kept_indices)
        if staged.lot not in claims.fates:
            yield f"{staged.lot} was marked staged, but the ledger does not know it"
        elif any(fate.state == "open" and kept & set(indices) for fate, indices in claims.fates[staged.lot]):
            yield f"{staged.lot} was marked staged, but the ledger leaves its fate open"


def _false_fate(history: History, claims: Claims, truth: Truth, fate: Fate, samples: list[Sample]) -> str:
    if fate.state == "used":
        if fate.version not in truth.surviving:
            return "that version does not survive"
        wrong = [s[4] for s in samples if fate.version not in truth.used_in(s)]
        if wrong and not truth.members.get(fate.version, set()) & truth.unrecorded:
            return f"{wrong} are not in that version's gradient"
        return ""
    used = {s[4]: min(truth.used_in(s)) for s in samples if truth.used_in(s)}
    if used and claims.closed:
        return f"these were used (index: version): {used}"
    if fate.state == "open" and samples and not claims.in_open_range(samples[0][:4]):
        return "no open range covers it"
    if fate.state != "dropped":
        return ""
    if not fate.reason:
        return "gives no reason"
    if "lost" in fate.reason and not fate.process:
        return "does not name the lost process"
    if ("lost" in fate.reason or fate.reason == "rolled_back") and history.faultless:
        return "there was no fault"
    never = [s[4] for s in samples if s not in truth.trained]
    if fate.reason == "rolled_back" and never and not truth.unrecorded:
        return f"{never} were never in any version"
    return ""


def _fresh_once(history: History, truth: Truth) -> Iterator[str]:
    first: dict[Sample, int] = {}
    for version in sorted(truth.surviving):
        for key in truth.members.get(version, set()) & history.offers.keys():
            for sample in history.offers[key].offered.fresh:
                if sample in first:
                    yield f"{sample} was used as fresh in version {first[sample]}, and again in {version}"
                first[sample] = version
