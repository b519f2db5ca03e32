"""Prints the results of `headrace audit` and `headrace ledger fate`. The checks are in `ledger/`."""

from collections import Counter
from collections.abc import Iterable, Mapping
from statistics import fmean
from typing import Any

from rich.console import Console
from rich.padding import Padding
from rich.table import Column, Table

import headrace
from headrace.core.errors import HeadraceError
from headrace.core.stored.eras import describe_forgotten, describe_scored
from headrace.core.stored.forgetting import describe_listed, describe_unsure
from headrace.core.stored.redundancy import describe_copies
from headrace.ledger.fates import ANY_RANK

MOST_SHOWN = 20
SHARES = ("asked", "kept", "used")
BANDS = 6  # of ranks, and of steps, in the table of bias


def audit(ledger: "headrace.Ledger", console: Console, status: Mapping[str, Any] | None = None) -> bool:
    """Print the audit, and return whether it found no violation. `status` is as `read_past` gives it."""
    tell_caveats(ledger, console)
    totals = ledger.totals()
    grid = Table.grid(padding=(0, 2))
    for justify in ("left", "right", "right"):
        grid.add_column(justify=justify)
    rows = {key: totals[key] for key in ("offered", "used")}
    rows |= {"held out": totals["held_out"]} if totals["held_out"] else {}
    rows |= {f"dropped: {reason}": count for reason, count in totals["dropped"].items() if count}
    rows |= {key: totals[key] for key in ("in_flight", "open", "unaccounted")}
    for name, count in rows.items():
        grid.add_row(name, f"{count:,}", f"{count / max(1, totals['offered']):.1%}")
    state = "closed" if ledger.closed else "not closed"
    console.print(f"The run is {state}; its latest checkpoint is version {ledger.committed:,}.", grid)

    for rank, incarnation, step in (ranges := ledger.open_ranges())[:MOST_SHOWN]:
        if rank == ANY_RANK:
            console.print("Open range: any rank that was never heard of, since simulation.ranks is not set.")
        elif incarnation:
            console.print(f"Open range: rank {rank} (incarnation {incarnation}), from step {step} on.")
        else:
            console.print(
                f"Open range: rank {rank}, from step {step} on, if it had a start that left no record."
            )
    console.print(f"{len(ranges) or 'No'} open range(s).")
    _tell_of_nodes(ledger, console)
    if status and "copies" in status:
        console.print(f"Copies, as last recorded: {describe_copies(status)}.")
    console.print(
        f"The longest step blocked a rank for {ledger.max_block_ms():,.0f} ms; "
        f"less waits for a core, {ledger.max_block_ms(raw=False):,.0f} ms."
    )
    _tell_of_the_past(ledger, status or {}, console)
    _tell_of_ranks(ledger, console)
    _tell_of_members(ledger, console)
    if totals["offered"]:
        console.print(Padding(_bias(ledger), (1, 0), expand=False))
    _tell_of_unrecorded(ledger, console)

    violations = ledger.audit()
    for violation in violations[:MOST_SHOWN]:
        console.print(f"Violation of {violation.promise}: {violation.sentence}", style="red")
    for sentence in (unproven := ledger.unproven())[:MOST_SHOWN]:
        console.print(f"P1 is not shown: {sentence}", style="yellow")
    if violations:
        console.print(f"The audit failed, with {len(violations)} violation(s).", style="bold red")
    elif unproven:
        doubt = f"The audit found no violation, but cannot show P1 for {len(unproven)} step(s)."
        console.print(doubt, style="bold yellow")
    else:
        console.print("The audit passed: the records agree with all five promises.", style="bold green")
    return not violations


def tell_caveats(ledger: "headrace.Ledger", console: Console) -> None:
    for caveat in ledger.caveats:
        console.print(caveat, style="yellow")


def parse_sample(sample: str) -> tuple[int, int, int]:
    try:
        rank, step, index = map(int, sample.split(":"))
    except ValueError:
        raise HeadraceError(f"Write the sample {sample!r} as RANK:STEP:INDEX, such as 3:120:7.") from None
    return rank, step, index


def tell_fate(ledger: "headrace.Ledger", sample: str, kind: str | None, console: Console) -> None:
    """Print the fate of every sample named RANK:STEP:INDEX. There is one for each kind and incarnation."""
    rank, step, index = parse_sample(sample)
    found = [each for each in ledger.samples_at(rank, step, index) if kind in (None, each.kind)]
    member = f"member {ledger.member_of(rank)}, " if ledger.is_ensemble else ""
    for identity in found:
        fate = ledger.fate(identity)
        details = {"reason": fate.reason, "version": fate.version, "process": fate.process}
        known = "".join(f", {name} {value}" for name, value in details.items() if value is not None)
        console.print(
            f"{sample} ({member}{identity.kind}, incarnation {identity.incarnation}): {fate.state}{known}"
        )
    counted = {
        steps.incarnation: steps.reason
        for steps in ledger.unrecorded()
        if steps.rank == rank and steps.first_step <= step <= steps.last_step
    }
    for incarnation in sorted(counted.keys() - {identity.incarnation for identity in found if kind}):
        console.print(
            f"{sample} (incarnation {incarnation}): dropped, reason {counted[incarnation]}, "
            "if it was offered in a kind of which only a count was recorded"
        )
    if found or counted:
        return
    if not ledger.may_lack(rank, step):
        raise HeadraceError(f"The ledger has no sample {sample}: check the rank, step, index and kind.")
    console.print(f"{sample}: open; if it was offered, its record has not left its node")


def _tell_of_the_past(ledger: "headrace.Ledger", status: Mapping[str, Any], console: Console) -> None:
    for last in [score for score in ledger.held_out_losses() if score.survives and score.steps][-1:]:
        scored = describe_scored(last.samples, last.steps)
        console.print(f"The last held-out loss is {last.loss:.4g}, on {scored}.")
    if status.get("forgotten_steps"):
        console.print(f"Steps {describe_listed(status)} were forgotten on request.")
    for steps, command in describe_unsure(status):
        console.print(f"Some samples of steps {steps} may not be forgotten: run {command}.", style="yellow")
    for phrase in describe_forgotten(status):
        console.print(f"Forgotten: {phrase}.", style="yellow")
    for sentence in (*status.get("carry_over_errors", ()), *status.get("box_errors", ())):
        console.print(sentence, style="yellow", markup=False)


def _tell_of_nodes(ledger: "headrace.Ledger", console: Console) -> None:
    *nodes, _ = ledger.nodes()
    doubted = [row.node for row in nodes if row.may_lack_starts]
    for node in doubted[:MOST_SHOWN]:
        console.print(f"Starts on node {node} may be missing.")
    if more := doubted[MOST_SHOWN:]:
        console.print(f"So may those on {len(more):,} more: `headrace ledger export` lists them all.")
    starts = len(ledger.summary.incarnations)
    console.print(f"{starts:,} start(s) on {len(nodes):,} node(s) are on record; any other node: unknown.")


def _tell_of_ranks(ledger: "headrace.Ledger", console: Console) -> None:
    """Print the ranks that did not finish, and the steps that bridges never received."""
    failed = [
        (*who, how) for who, how in sorted(ledger.endings().items()) if how in ("aborted", "died", "unknown")
    ]
    for rank, incarnation, how in failed[:MOST_SHOWN]:
        member = f"member {ledger.member_of(rank)}, " if ledger.is_ensemble else ""
        verdict = "is not known to have finished" if how == "unknown" else f"did not finish: it {how}"
        console.print(f"Rank {rank} ({member}incarnation {incarnation}) {verdict}.")
    skips = ledger.skipped_steps()
    for skip in skips[:MOST_SHOWN]:
        which = f"any from {skip.first} on" if skip.last is None else f"{skip.first} to {skip.last}"
        console.print(f"Skipped steps: rank {skip.rank}, {which} of its stream ({skip.reason}).")
    if skips:
        console.print(
            f"Bridges skipped {sum(skip.steps for skip in skips):,} step(s), in {len(skips):,} gap(s)."
        )


def _tell_of_members(ledger: "headrace.Ledger", console: Console) -> None:
    """Of a large ensemble, those that did not finish come first."""
    if not (members := ledger.members()):
        return
    numbers = (Column(name, justify="right") for name in ("offered", "used", "held out", "dropped"))
    table = Table("Member", "", *numbers, box=None, pad_edge=False)
    shown = sorted(members, key=lambda member: (member.state != "failed", member.state != "running"))
    for member, state, *samples in sorted(shown[:MOST_SHOWN]):
        table.add_row(str(member), state, *(f"{count:,}" for count in samples))
    states = ", ".join(f"{count:,} {state}" for state, count in Counter(m.state for m in members).items())
    rest = " `headrace ledger export` lists them all." if len(members) > MOST_SHOWN else ""
    console.print(f"Members: {states}.{rest}", Padding(table, (1, 0, 0, 0), expand=False))


def _tell_of_unrecorded(ledger: "headrace.Ledger", console: Console) -> None:
    """Print the unrecorded steps, which the table of bias cannot show: they have no kind and no keep rate."""
    by_rank: Counter[tuple[int, str]] = Counter()
    for steps in ledger.unrecorded():
        by_rank[steps.rank, steps.reason] += steps.samples
    for (rank, reason), samples in by_rank.most_common(MOST_SHOWN):
        console.print(f"Not in that table: rank {rank} dropped {samples:,} sample(s) whole, as {reason}.")


def _bias(ledger: "headrace.Ledger") -> Table:
    """Shares of what was offered: asked for by the keep rate and the policy, kept by the rank, and used."""
    rows = ledger.bias()
    parts = {
        f"kind {kind}": [row for row in rows if row.kind == kind] for kind in sorted({r.kind for r in rows})
    }
    for band in _bands({row.rank for row in rows}):
        parts[_span("rank", band)] = [row for row in rows if band[0] <= row.rank <= band[-1]]
    table = Table("Bias", *(Column(name, justify="right") for name in SHARES), box=None, pad_edge=False)
    for name, part in parts.items():
        weights = [row.offered for row in part]
        shares = (fmean([getattr(row, share) for row in part], weights) for share in SHARES)
        table.add_row(name, *(f"{share:.1%}" for share in shares))

    steps = ledger.used_by_step()
    for band in _bands(step for step, (_, offered) in steps.items() if offered):
        share = sum(steps[step][0] for step in band) / sum(steps[step][1] for step in band)
        table.add_row(_span("step", band), "", "", f"{share:.1%}")
    return table


def _bands(numbers: Iterable[int]) -> list[list[int]]:
    ordered = sorted(numbers)
    width = max(1, -(-len(ordered) // BANDS))
    return [ordered[first : first + width] for first in range(0, len(ordered), width)]


def _span(noun: str, band: list[int]) -> str:
    return f"{noun}s {band[0]}-{band[-1]}" if band[1:] else f"{noun} {band[0]}"
