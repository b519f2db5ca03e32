"""Draws the overview in a terminal. Every state has a shape as well as a colour, so it reads in a log too."""

import math
import os
import re
import shlex
from collections.abc import Callable, Iterator, Sequence
from statistics import fmean
from typing import Any

from rich.console import Group, RenderableType
from rich.table import Table
from rich.text import Text

from headrace.core.stored.eras import describe_scored
from headrace.core.stored.forgetting import describe_listed
from headrace.core.stored.records import RECENT_SCORES
from headrace.watch.overview import Overview
from headrace.watch.panels import duration

LEVELS = {"ok": "green", "waiting": "blue", "warning": "yellow", "critical": "red"}
MARKS = {
    "training": ("●", "green"),
    "waiting": ("○", "blue"),
    "late": ("L", "bold black on yellow"),
    "catching_up": ("C", "bold black on cyan"),
    "gone": ("X", "bold white on red"),
    "finished": ("●", "dim"),
}
BARS, SHADES = "▁▂▃▄▅▆▇█", "·░▒▓█"
CONTROLS = re.compile(r"[\x00-\x1f\x7f-\x9f]")
TO_BE_EXACT = "--exact reads the whole ledger"
LABEL_WIDTH = 12
MOST_NAMED, MAP_ROWS = 4, 6


def render(seen: Overview, width: int) -> RenderableType:
    seen = _printable(seen)
    if not seen.get("as_of"):
        return _verdict(seen)
    room = max(20, width - LABEL_WIDTH)
    table = Table.grid(padding=(0, 1))
    table.add_column(style="bold", width=LABEL_WIDTH - 1, no_wrap=True)
    table.add_column(overflow="fold")
    for label, lines in {
        "Simulation": _blocks(seen, room),
        **({"Members": _members(seen)} if seen.get("members") else {}),
        **({"Rewinds": _rewinds(seen)} if seen.get("rewinds") else {}),
        **({"Forgotten": _forgotten(seen)} if seen.get("forgotten_steps") else {}),
        "Samples": _samples(seen),
        "Training": _training(seen, room),
        **({"Runs": _runs(seen["runs"])} if seen.get("runs") else {}),
        "Trainers": _trainers(seen, room),
        seen["map"]["shows"].capitalize(): _map(seen["map"], room),
        "Copies": [Text(seen["copies_in_words"])],
        "Buffers": _buffers(seen),
        "Sockets": _sockets(seen),
    }.items():
        table.add_row(label, Text("\n").join(lines), style="dim" if seen["stale"] else "")
    return Group(_verdict(seen), Text(""), table, _source(seen))


def line(seen: Overview) -> str:
    """The overview as one line, for a log."""
    seen = _printable(seen)
    if not seen.get("as_of") or seen["stale"]:
        return str(seen["verdict"]["sentence"])
    samples = seen["samples"]
    used = f"used {samples['used']:,} of {samples['offered']:,}"
    return f"{_versions(seen)}; {used}. {seen['verdict']['headline']}."


def _verdict(seen: Overview) -> Text:
    found = seen["verdict"]
    text = Text(found["sentence"])
    text.stylize(f"bold {LEVELS[found['level']]}", 0, len(found["headline"]))
    for incident in found["incidents"]:
        text.append(f"\n  - {incident['sentence']}")
    return text


def _source(seen: Overview) -> Text:
    if seen["stale"]:
        return Text(f"STALE: as it was {duration(seen['age_s'])} ago", "bold red")
    if seen["live"]:
        return Text(f"{seen['phase']}, with keeper {seen['keeper']} in charge", "dim")
    whence = "read from the ledger" if seen["exact"] else f"the keeper's running totals: {TO_BE_EXACT}"
    if seen.get("may_be_behind") or seen.get("superseded"):
        whence += "; if the run was resumed, other keepers have more"
    return Text(f"closed {duration(seen['age_s'])} ago (close {seen.get('close')}); {whence}", "dim")


def _printable(value: Any) -> Any:
    """Remove control characters, since names are the user's own text and must not move the cursor."""
    if isinstance(value, dict):
        return {key: _printable(each) for key, each in value.items()}
    if isinstance(value, list):
        return [_printable(each) for each in value]
    return CONTROLS.sub("?", value) if isinstance(value, str) else value


def _blocks(seen: Overview, room: int) -> Iterator[Text]:
    limit_ms, points = seen["blocks"]["limit_ms"], seen["blocks"]["points"]
    raw_ms, unexcused_ms = seen["max_block_ms"], seen["blocks"]["unexcused_ms"]
    less = f" ({unexcused_ms:,.1f} less waits for a core)" * (raw_ms > limit_ms)
    worst = Text(f"worst block {raw_ms:,.1f} ms{less}, of {limit_ms} allowed")
    if not points:
        yield worst
        return
    step, latest_ms, _ = seen["blocks"]["latest"]
    yield worst + f"; {latest_ms:,.1f} ms in step {step:,}"
    bars, alarm = Text(), "bold white on red" if unexcused_ms > limit_ms else "yellow"
    for ms in _squeeze([ms for _, ms, _ in points], room - 20, max):
        bars.append(*(("!", alarm) if ms > limit_ms else (_pick(BARS, ms / limit_ms), "green")))
    yield bars + Text(f" by step; █ is {limit_ms}", "dim")


def _rewinds(seen: Overview) -> Iterator[Text]:
    for rewind in seen["rewinds"]:
        (first, last), member = rewind["steps"], rewind["member"] if seen.get("members") else None
        who, option = ("", "") if member is None else (f"member {member} ", f" --member {member}")
        command = f"headrace forget {shlex.quote(seen['run'])} --steps {first}-{last}{option}"
        yield Text(f"{who}went back from step {last} to {first}. If those steps were bad:")
        yield Text(f"  {command}")


def _forgotten(seen: Overview) -> Iterator[Text]:
    yield Text(f"steps {describe_listed(seen)}")


def _members(seen: Overview) -> Iterator[Text]:
    parts = []
    for state, own in seen["members"].items():
        first = ", ".join(map(str, own["first"][:MOST_NAMED])) + ", ..." * (own["count"] > MOST_NAMED)
        which = "" if state in ("waiting", "finished") else f" ({first})"
        name = "unfinished" if state == "running" and seen["phase"] == "closed" else state.replace("_", " ")
        if own["count"]:
            parts.append(Text(f"{own['count']:,} {name}{which}", "bold red" if state == "failed" else ""))
    yield Text(", ").join(parts) or Text("none yet")


def _samples(seen: Overview) -> Iterator[Text]:
    samples = seen["samples"]

    def part(name: str, count: int) -> str:
        return f"{count:,} {name} ({min(1, count / max(1, samples['offered'])):.0%})"

    parts = [
        f"{'at least ' if seen.get('at_least') else ''}{samples['offered']:,} offered",
        f"{samples['staged']:,} staged",
        part("used", samples["used"]),
    ]
    parts += [f"{samples[key]:,} {key.replace('_', ' ')}" for key in ("held_out", "open") if samples.get(key)]
    text = Text(", ".join([*parts, f"{samples['in_flight']:,} in flight", ""]))
    yield text.append(f"{samples['unaccounted']:,} unaccounted", "bold red" if samples["unaccounted"] else "")
    by_size = sorted(samples["dropped"].items(), key=lambda item: -(item[1] or 0))
    drops = [part(*item) for item in by_size if item[1]]
    if unknown := [reason for reason, count in by_size if count is None]:
        lost = seen["lost_processes"]
        cause = f"{lost:,} process{'es' * (lost > 1)} lost, " if lost else ""
        drops.append(f"{' and '.join(unknown)} unknown: {cause}see --exact")
    if (age_s := seen.get("losses_age_s", 0)) >= 1:
        drops.append(f"what was lost is as of {age_s:.0f} s ago")
    yield Text("dropped: " + (", ".join(drops) or "none"))


def _versions(seen: Overview) -> str:
    if seen["version"] < 0:
        return "no version yet"
    losses = {"loss": seen["loss"], "held-out loss": seen.get("held_out_loss")}
    known = "".join(f", {name} {loss:.4g}" for name, loss in losses.items() if loss is not None)
    if steps := seen.get("held_out_steps"):
        known += f" on {describe_scored(seen.get('held_out_samples'), steps)}"
    return f"version {seen['version']:,} (committed {seen['committed']:,}){known}"


def _training(seen: Overview, room: int) -> Iterator[Text]:
    rates = seen["rates"]
    yield Text(_versions(seen))
    if (mean := seen.get("held_out_mean")) is not None:
        yield Text(f"held-out loss {mean:.4g} over the last {RECENT_SCORES} evaluations")
    if scores := seen.get("scores"):
        each = (
            f"{name} {score['value']:.4g} at version {score['version']:,}" for name, score in scores.items()
        )
        yield Text("scores: " + ", ".join(each))
    if metrics := seen.get("metrics"):
        yield Text(", ".join(f"{name} {value:.4g}" for name, value in sorted(metrics.items())))
    if rates["versions_s"]:
        yield Text(f"{rates['used_bytes_s'] / 1e6:,.2f} MB/s in {rates['versions_s']:.1f} versions/s", "dim")
    if (gaps := seen.get("long_gaps")) and (gap := gaps["longest"]):
        where = f" ({', '.join(gap['nodes'][:MOST_NAMED])})" if gap["nodes"] else ""
        longest = f"the longest, {gap['seconds']:.2f} s, waited for {gap['why']}{where}"
        yield Text(f"gaps of over two rounds: {gaps['count']:,}; {longest}", "dim")
    for name, key, colour in (("training", "training", "blue"), ("held-out", "held_out", "magenta")):
        if len(points := seen["curves"][key]) > 1:
            losses = _squeeze([loss for _, loss in points], room - 34, fmean)
            levels = [math.log(loss) for loss in losses] if min(losses) > 0 else losses
            low, span = min(levels), max(levels) - min(levels) or 1.0
            bars = "".join(_pick(BARS, (level - low) / span) for level in levels)
            yield Text.assemble((bars, colour), (f" {name}, {losses[0]:.3g} to {losses[-1]:.3g}", "dim"))


def _runs(runs: list[dict[str, Any]]) -> Iterator[Text]:
    width = max(len(os.path.basename(run["run"])) for run in runs)
    for run in runs:
        loss, steps = run["held_out_loss"], run["held_out_steps"]
        covers = f" on {describe_scored(run.get('held_out_samples'), steps)}" if steps else ""
        parts = [
            f"held-out loss {loss:.4g}{covers}" if loss is not None else "",
            f"version {run['version']:,}" if (run["version"] or 0) > 0 else "",
            f"{run['used']:,} used" if run["used"] else "",
            f"{run['lagged']:,} lagged" if run["lagged"] else "",
            run["phase"],
        ]
        yield Text(f"{os.path.basename(run['run']):{width}}  {', '.join(filter(None, parts))}")


def _trainers(seen: Overview, room: int) -> Iterator[Text]:
    counts = [
        Text.assemble(MARKS[state], f" {count:,} {state.replace('_', ' ')}")
        for state, count in seen["trainer_states"].items()
        if count
    ]
    yield Text("   ").join(counts) or Text("none")
    row = Text()
    for group in seen["grid"]:  # whole groups side by side, so that 512 take a few lines
        if row and len(row) + len(group) > room:
            yield row
            row = Text()
        row += Text.assemble(*(MARKS[cell["state"]] for cell in group), " ")
    if row:
        yield row
    order = ("late", "gone", "catching_up")
    amiss = [cell for state in order for group in seen["grid"] for cell in group if cell["state"] == state]
    for cell in amiss[:MOST_NAMED]:
        yield Text.assemble(MARKS[cell["state"]], f" {cell['name']} on {cell['node']}: {cell['why']}")
    if len(amiss) > MOST_NAMED:
        yield Text(f"and {len(amiss) - MOST_NAMED:,} more; --json lists all", "dim")
    yield from _workplaces(seen)
    shares = seen["time_shares"]
    if any(shares.values()):
        words = "time: {computing:.0%} computing, {exchanging:.0%} in rounds, {starved:.0%} without samples"
        words += ", {between:.0%} between batches" if shares["between"] >= 0.005 else ""
        words += ", {replaying:.0%} on replays alone" if shares["replaying"] else ""
        yield Text(words.format(**shares), "dim")
    cells = [cell for group in seen["grid"] for cell in group if cell["state"] != "gone"]
    if costly := [cell["costly_line"] for cell in cells if "costly_line" in cell]:
        yield Text("{ms:,.0f} ms a version: {what}".format(**max(costly, key=lambda line: line["ms"])))


def _workplaces(seen: Overview) -> Iterator[Text]:
    cells = [cell for group in seen["grid"] for cell in group if cell["devices"] and cell["state"] != "gone"]
    places = [
        f"{cell['name']}: {' '.join(cell['devices'])}, cores {' '.join(dict.fromkeys(cell['cores']))}"
        for cell in cells
    ]
    for lines, style in (places, "dim"), (seen["shared"], "yellow"):
        if lines:
            more = [f"{len(lines) - MOST_NAMED:,} more in --json"] * (len(lines) > MOST_NAMED)
            yield Text("; ".join(lines[:MOST_NAMED] + more), style)


def _map(cover: dict[str, Any], room: int) -> Iterator[Text]:
    if not cover["steps"]:
        yield Text("nothing offered yet")
        return

    def mean(shares: Sequence[float | None]) -> float | None:
        known = [share for share in shares if share is not None]
        return fmean(known) if known else None

    steps = f"steps {cover['steps'][0]:,} to {cover['steps'][-1] + cover['steps_each'] - 1:,}"
    edges = [cover["full_scale"] * edge for edge in (0, 0.25, 0.5, 0.9)]
    key = " ".join(f"{shade} >{100 * edge:.3g}%" for shade, edge in zip(SHADES[1:], edges, strict=True))
    noun, bands = ("member", cover["members"]) if cover["members"] else ("rank", cover["ranks"])
    yield Text(f"{steps}, by {noun}: · none {key}", "dim")
    for rows in _squeeze(range(len(cover["ranks"])), MAP_ROWS, list):
        first, last = bands[rows[0]][0], bands[rows[-1]][1]
        columns = [mean(column) for column in zip(*(cover["shares"][row] for row in rows), strict=True)]
        shades = "".join(
            " " if share is None else SHADES[sum(share > edge for edge in edges)]
            for share in _squeeze(columns, room - 18, mean)
        )
        ranks = f"{first}" if first == last else f"{first}-{last}"
        yield Text.assemble((shades, "cyan"), f" {mean(columns) or 0:4.0%} ", (ranks, "dim"))


def _buffers(seen: Overview) -> Iterator[Text]:
    for name, fill in seen["buffers"].items():
        fullest = f"; fullest {fill['fullest']:.0%}, on {fill['on']}" if fill["on"] else ""
        yield Text(f"{name} {fill['mean']:.0%} of {fill['mb']:g} MB{fullest}")


def _sockets(seen: Overview) -> Iterator[Text]:
    counts = [f"{role} {count['now']} (peak {count['peak']})" for role, count in seen["sockets"].items()]
    yield Text(", ".join(counts) or "not known")


def _squeeze(values: Sequence[Any], room: int, pool: Callable[[Any], Any]) -> list[Any]:
    """At most `room` values, each pooled from as many neighbours as it takes."""
    count = min(len(values), max(1, room))
    return [pool(values[len(values) * n // count : len(values) * (n + 1) // count]) for n in range(count)]


def _pick(marks: str, share: float) -> str:
    return marks[min(len(marks) - 1, int(share * len(marks)))]
