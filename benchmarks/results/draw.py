"""`python -m benchmarks.results.draw` draws docs/performance.png from the records beside this file.

Every dot is one run, so that the spread shows. A bar is the median, and a dashed line is the target.
"""

import json
from pathlib import Path
from statistics import median
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

HERE = Path(__file__).parent

Bar = tuple[str, list[float], float | None]  # label, runs, target


def figures(name: str, key: str, args: str | None = None) -> list[Any]:
    runs = json.loads((HERE / f"{name}.json").read_text())
    return [run["result"][key] for run in runs if key in run["result"] and args in (None, run["args"])]


def panel(axes: Axes, title: str, bars: list[Bar]) -> None:
    for x, (_, runs, target) in enumerate(bars):
        axes.bar(x, median(runs), 0.6, color="#9cc3e0")
        axes.plot([x + 0.1 * (i - (len(runs) - 1) / 2) for i in range(len(runs))], runs, "k.")
        if target is not None:
            axes.hlines(target, x - 0.4, x + 0.4, "#c0392b", "dashed")
    axes.set_xticks(range(len(bars)), [label for label, _, _ in bars])
    axes.set_title(title, fontsize=10)
    axes.spines[["top", "right"]].set_visible(False)


def goodput() -> list[Bar]:
    ours = figures("goodput", "goodput_mb_s", "")
    return [
        ("SST into DDP", [peer["goodput_mb_s"] for peer in figures("goodput", "peer", "")], None),
        ("Baseline", figures("goodput", "goodput_mb_s", "--no-peer"), None),
        ("Headrace", ours, 0.7 * figures("goodput", "ideal_mb_s")[0]),
    ]


def scaling() -> list[Bar]:
    runs = [run for run in json.loads((HERE / "scaling.json").read_text())["runs"] if not run["destroyed"]]
    at = {n: [run["goodput_mb_s_a_trainer"] for run in runs if run["trainers"] == n] for n in (8, 32, 128)}
    return [("8", at[8], None), ("32", at[32], None), ("128 machines", at[128], 0.8 * median(at[8]))]


def main() -> None:
    panels: dict[str, list[Bar]] = {
        "Goodput with pauses, MB/s (more is better)": goodput(),
        "Worst delay from a 2 s pause, ms (less)": [
            (kind, figures("straggler", f"{kind}_ms"), target)
            for kind, target in (("trainer", 100), ("node", 300), ("keeper", 750))
        ],
        "A round over Gloo's all-reduce (less)": [
            (f"{mb} MB", figures("allreduce", f"gloo_ratio_{mb}mb"), target)
            for mb, target in ((1, 0.6), (64, 1.5), (400, None))
        ],
        "4,096 x 512 on one machine (more)": [
            ("version rate,\nover 8 trainers'", figures("topology", "version_rate_ratio"), 0.8),
            ("participation", figures("topology", "participation"), 0.9),
        ],
        "Stream of 64 KB samples": [
            ("speed over SST's\n(more)", figures("stream", "sst_ratio"), 1.25),
            ("CPU over a plain hop's\n(less)", figures("stream", "cpu_ratio"), 3),
        ],
        "Goodput a trainer machine, MB/s (more)": scaling(),
    }
    figure, grid = plt.subplots(2, 3, figsize=(11, 5.5), layout="constrained")
    for axes, (title, bars) in zip(grid.flat, panels.items(), strict=True):
        panel(axes, title, bars)
    figure.savefig(HERE.parents[1] / "docs" / "performance.png", dpi=100)


if __name__ == "__main__":
    main()
