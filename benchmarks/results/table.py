"""`python -m benchmarks.results.table` writes the table of docs/performance.md from the records."""

import operator
import re
from statistics import median
from typing import NamedTuple

from benchmarks.results.records import DOCS, Series, scaling, series

HEAD = "| Benchmark | Figure | Target | Median | Range | Runs | Commit, machine | |\n" + "|---" * 8 + "|\n"
MACHINES = {
    "epyc": "EPYC",
    "xeon": "Xeon",
    "xeon2": "second Xeon",
    "small": "small EPYC",
    "separate": "separate",
}
MEETS = {"≤": operator.le, "<": operator.lt, "≥": operator.ge}


class Row(NamedTuple):
    benchmark: str
    label: str
    runs: Series
    target: str = ""  # such as "≤ 128"


def figure(name: str, key: str, target: str = "", label: str = "", args: str | None = None) -> Row:
    return Row(name, label or f"`{key}`", series(name, key, args), target)


def over(runs: Series, unit: float) -> Series:
    return runs._replace(values=[value / unit for value in runs.values])


def goodput() -> list[Row]:
    name, key, calm = "goodput", "goodput_mb_s", "--no-faults"
    ours, baseline = series(name, key, ""), series(name, key, baseline=True)
    watched = series(name, key, "--no-peer --watched")
    return [
        Row(name, "`goodput_mb_s`", ours),
        Row(name, "Alternating with the baseline, MB/s", series(name, key, "--no-peer")),
        Row(name, "The baseline's MB/s", baseline),
        figure(name, f"peer.{key}", label="SST into DDP, MB/s", args=""),
        figure(name, "peer_ratio", "≥ 1.25", args=""),
        figure(name, "goodput_share", "≥ 0.7", args=""),
        Row(name, "Watched, over the median unwatched", over(watched, median(ours.values)), "≥ 0.98"),
        figure(name, "peer_ratio", label="`peer_ratio`, no pauses", args=calm),
        figure(name, "goodput_share", label="`goodput_share`, no pauses", args=calm),
    ]


def overload() -> list[Row]:
    """On both machines, since they give different verdicts."""
    targets = dict.fromkeys(("memory_growth", "trainer_bias", "selection_bias"), "≤ 0.05")
    return [
        Row("overload", f"`{key}`", series("overload", key, machine=machine), target)
        for machine in ("small", "xeon2")
        for key, target in (targets | {"shed_at_source": "≥ 0.9"}).items()
    ]


def rows() -> list[Row]:
    weak_scaling = over(scaling(128), median(scaling(8).values))
    return [
        *goodput(),
        figure("topology", "max_sockets", "≤ 128"),
        figure("topology", "version_rate_ratio", "≥ 0.8"),
        figure("topology", "participation", "≥ 0.9"),
        figure("straggler", "trainer_ms", "≤ 100"),
        figure("straggler", "node_ms", "≤ 300"),
        figure("straggler", "keeper_ms", "≤ 750"),
        figure("straggler", "goodput_kept", "≥ 0.9"),
        figure("straggler", "ddp_node_ms"),
        figure("straggler", "ddp_goodput_kept"),
        figure("straggler", "torchft_node_ms"),
        figure("straggler", "torchft_keeper_ms"),
        figure("straggler", "torchft_goodput_kept"),
        figure("allreduce", "gloo_ratio_1mb", "≤ 0.6"),
        figure("allreduce", "gloo_ratio_16mb"),
        figure("allreduce", "gloo_ratio_64mb", "≤ 1.5"),
        figure("allreduce", "gloo_ratio_64mb_bf16"),
        figure("allreduce", "gloo_ratio_400mb", label="`gloo_ratio_400mb`, 8 trainers"),
        figure("allreduce", "node_bytes_ratio", "≤ 3"),
        figure("stream", "sst_ratio", "≥ 1.25"),
        figure("stream", "cpu_ratio", "≤ 3"),
        figure("stream", "trainer_mb_s", label="MB/s a trainer (586 needed)"),
        figure("stream", "other_sizes.1kb.sst_ratio", label="`sst_ratio`, 1 KB"),
        figure("stream", "other_sizes.4mb.sst_ratio", label="`sst_ratio`, 4 MB"),
        figure("stream", "other_sizes.ragged.sst_ratio", label="`sst_ratio`, ragged"),
        figure("handoff", "copy_ratio", "≤ 1.5"),
        figure("handoff", "max_block_ms", "< 500"),
        *overload(),
        figure("ledger", "headroom", "≥ 2"),
        Row("ledger", "GB on disk an hour", over(series("ledger", "bytes_on_disk_an_hour"), 1e9)),
        figure("learning", "worst_region_loss_ratio", "≤ 1.15"),
        figure("learning", "control_loss_ratio", "≥ 1.3"),
        figure("cutting", "copy_ratio", label="`copy_ratio`, the worst case"),
        figure("cutting", "cut_gb_s", label="`cut_gb_s`, the slowest case"),
        Row("scaling", "Goodput a trainer at 128, over the median at 8", weak_scaling, "≥ 0.8"),
    ]


def number(value: float) -> str:
    return f"{value:,.0f}" if value >= 50 else f"{value:.3g}"


def verdict(values: list[float], target: str) -> str:
    """The median decides, but a run that missed is never hidden."""
    if not target:
        return ""
    sign, bound = target.split()
    if not MEETS[sign](median(values), float(bound)):
        return "**MISSED**"
    missed = sum(not MEETS[sign](value, float(bound)) for value in values)
    return f"median met; **{missed} of {len(values)} MISSED**" if missed else "met"


def table() -> str:
    text, previous = HEAD, None
    for benchmark, label, (values, commit, machine), target in rows():
        cells = (
            f"`{benchmark}`" if benchmark != previous else "",
            label,
            target,
            number(median(values)),
            f"{number(min(values))} to {number(max(values))}" if len(values) > 1 else "",
            str(len(values)),
            f"{commit}, {MACHINES[machine]}",
            verdict(values, target),
        )
        text, previous = f"{text}| {' | '.join(cells)} |\n", benchmark
    return text


def main() -> None:
    page = DOCS / "performance.md"
    page.write_text(re.sub(r"\| Benchmark \|(.+\n)+", lambda _: table(), page.read_text(), count=1))


if __name__ == "__main__":
    main()
