"""`python -m benchmarks.results.draw` draws docs/performance.png from the records beside this file.

Every dot is one run, so that the spread shows. A bar is the median, and a dashed line is the target.
"""

from statistics import median

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

from benchmarks.results import records

Bar = tuple[str, list[float], float | None]  # label, runs, target
PAUSED = {"trainer": 100, "node": 300, "keeper": 750} | dict.fromkeys(
    ("ddp_node", "torchft_node", "torchft_keeper")
)


def figures(name: str, key: str, args: str | None = None) -> list[float]:
    return records.series(name, key, args).values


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
        ("SST,\nDDP", figures("goodput", "peer.goodput_mb_s", ""), None),
        ("Ours", ours, 0.7 * figures("goodput", "ideal_mb_s")[0]),
        ("watched", figures("goodput", "goodput_mb_s", "--no-peer --watched"), 0.98 * median(ours)),
        ("Base,\nin turn", records.series("goodput", "goodput_mb_s", baseline=True).values, None),
        ("Ours,\nin turn", figures("goodput", "goodput_mb_s", "--no-peer"), None),
    ]


def scaling() -> list[Bar]:
    at = {n: records.scaling(n).values for n in (8, 32, 128)}
    return [("8", at[8], None), ("32", at[32], None), ("128 machines", at[128], 0.8 * median(at[8]))]


def main() -> None:
    panels: dict[str, list[Bar]] = {
        "Goodput with pauses, MB/s (more is better)": goodput(),
        "Worst delay from a 2 s pause, ms (less)": [
            (kind.replace("_", "\n"), figures("straggler", f"{kind}_ms"), target)
            for kind, target in PAUSED.items()
        ],
        "A round over Gloo's all-reduce (less)": [
            (f"{mb} MB", figures("allreduce", f"gloo_ratio_{mb}mb"), target)
            for mb, target in ((1, 0.6), (16, None), (64, 1.5), (400, None))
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
    figure.savefig(records.DOCS / "performance.png", dpi=100)


if __name__ == "__main__":
    main()
