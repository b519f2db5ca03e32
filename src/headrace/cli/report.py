"""What `headrace audit` prints. The ledger does the checking; this tells the result."""

from collections import Counter
from typing import Any

from rich.console import Console
from rich.table import Table

import headrace
from headrace.core.errors import HeadraceError

MOST_SHOWN = 20
BANDS = 8  # of ranks, and of steps, in the table of bias


def audit(ledger: "headrace.Ledger", console: Console) -> bool:
    """Whether the promises held."""
    totals = ledger.totals()
    grid = Table.grid(padding=(0, 2))
    for justify in ("left", "right", "right"):
        grid.add_column(justify=justify)
    rows = {key: totals[key] for key in ("offered", "used")}
    rows |= {f"dropped: {reason}": count for reason, count in totals["dropped"].items() if count}
    rows |= {key: totals[key] for key in ("in_flight", "open", "unaccounted")}
    for name, count in rows.items():
        grid.add_row(name, f"{count:,}", f"{count / max(1, totals['offered']):.1%}")
    state = "closed" if ledger.closed else "not closed"
    console.print(f"The run is {state}; its latest checkpoint is version {ledger.committed:,}.", grid)

    for rank, incarnation, step in (ranges := list(ledger.open_ranges()))[:MOST_SHOWN]:
        console.print(f"Open range: rank {rank} (incarnation {incarnation}), from step {step} on.")
    console.print(f"{len(ranges) or 'No'} open range(s).")
    if totals["offered"]:
        console.print("Bias, as the share of each part that was used:", _bias(ledger))

    violations = ledger.audit()
    for violation in violations[:MOST_SHOWN]:
        console.print(f"Violation: {violation}", style="red")
    if violations:
        console.print(f"The audit failed, with {len(violations)} violation(s).", style="bold red")
    else:
        console.print("The audit passed: the records agree with all five promises.", style="bold green")
    return not violations


def tell_fate(ledger: "headrace.Ledger", sample: str, kind: str | None, console: Console) -> None:
    """Of every sample that answers to RANK:STEP:INDEX: there is one for each kind and incarnation."""
    try:
        rank, step, index = map(int, sample.split(":"))
    except ValueError:
        raise HeadraceError(f"Write the sample {sample!r} as RANK:STEP:INDEX, such as 3:120:7.") from None
    found = [
        headrace.SampleId(rank, lot.incarnation, step, lot.kind, index)
        for lot in ledger.lots()
        if (lot.rank, lot.step) == (rank, step) and kind in (None, lot.kind) and 0 <= index < lot.count
    ]
    for identity in found:
        fate = ledger.fate(identity)
        details = {"reason": fate.reason, "version": fate.version, "process": fate.process}
        known = "".join(f", {name} {value}" for name, value in details.items() if value is not None)
        console.print(f"{sample} ({identity.kind}, incarnation {identity.incarnation}): {fate.state}{known}")
    if found:
        return
    if not any(open_rank == rank and step >= first for open_rank, _, first in ledger.open_ranges()):
        raise HeadraceError(f"The ledger has no sample {sample}: check the rank, step, index and kind.")
    console.print(f"{sample}: open; if it was offered, its record has not left its node")


def _bias(ledger: "headrace.Ledger") -> Table:
    offered: dict[str, Counter[Any]] = {part: Counter() for part in ("kind", "rank", "step")}
    used: dict[str, Counter[Any]] = {part: Counter() for part in offered}
    for lot in ledger.lots():
        count = sum(len(indices) for fate, indices in ledger.fates(lot) if fate.state == "used")
        for part in offered:
            offered[part][getattr(lot, part)] += lot.count
            used[part][getattr(lot, part)] += count

    grid = Table.grid(padding=(0, 2))
    for part, counts in offered.items():
        keys = sorted(key for key, count in counts.items() if count)
        width = 1 if part == "kind" else -(-len(keys) // BANDS)
        cells = []
        for band in (keys[first : first + width] for first in range(0, len(keys), width)):
            share = sum(used[part][key] for key in band) / sum(counts[key] for key in band)
            cells.append(f"{band[0]}{f'-{band[-1]}' if band[1:] else ''}: {share:.0%}")
        grid.add_row(f"by {part}", "  ".join(cells))
    return grid
