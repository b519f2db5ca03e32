"""`python -m benchmarks.results.draw` draws docs/performance.png, which compares goodput with the peer's.

The files beside this one hold every recorded run, oldest first. A record has the `commit`, the `machine`, the
`args`, and as `result` the last line that the benchmark printed. To record a run, append it. The plot takes
its runs from current.json.
"""

import json
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
RECORDS = json.loads((HERE / "current.json").read_text())
AHEAD, BEHIND = "#2a6496", "#b9770e"


def recorded(figure: str, args: str = "") -> list[float]:
    return [run["result"][figure] for run in RECORDS if figure in run["result"] and args in run["args"]]


def main() -> None:
    fleets = [shares for shares in recorded("shares") if "fleet_ddp" in shares]
    cases = {
        "Links of 1 Gbit/s, with int8 against float32": recorded("thin_ratio"),
        "One link at a tenth of its speed": recorded("bad_link_ratio"),
        "Uneven samples, and 4 slow trainers of 16": recorded("peer_ratio", "calm peer"),
        "A node pauses every 10 s, 1 M parameters": recorded("peer_ratio", "default.toml"),
        "The pauses and slow nodes of a large job": recorded("fleet_ratio_ddp"),
        "A node pauses every 10 s, 25 M": recorded("peer_ratio", "layered.toml"),
        "Even work, no faults": [f["fleet_headrace"]["calm"] / f["fleet_ddp"]["calm"] for f in fleets],
        "Steps a second with no faults, 1 M": [1 / ratio for ratio in recorded("ddp_ratio_1m")],
    }
    figure, axes = plt.subplots(figsize=(8.5, 3.6), layout="constrained")
    for y, runs in enumerate(cases.values()):
        ratio = median(runs)
        axes.barh(y, ratio, 0.6, color=AHEAD if ratio > 1 else BEHIND, alpha=0.6)
        axes.plot(runs, [y + 0.16 * (i - (len(runs) - 1) / 2) for i in range(len(runs))], "k.")
        axes.text(0.02, y, f"{ratio:.2f}", va="center", weight="bold")
    axes.axvline(1, color="k", linewidth=1, linestyle="dashed")
    axes.set_yticks(range(len(cases)), list(cases))
    axes.invert_yaxis()
    axes.set_xlabel("Data trained on a second: Headrace ÷ SST into DDP (a dot is a run)")
    axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(HERE.parents[1] / "docs/performance.png", dpi=110)


if __name__ == "__main__":
    main()
