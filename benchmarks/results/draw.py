"""`python -m benchmarks.results.draw` draws docs/performance.png, which compares goodput with the peer's.

The files beside this one hold every recorded run, oldest first. A record has the `commit`, the `machine`, the
`args`, and as `result` figures from the last line that the benchmark printed. To record a run, append it.
The plot takes its runs from current.json, and one peer's from bafda948.json.
"""

import json
from itertools import cycle
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
RECORDS = json.loads((HERE / "current.json").read_text())
EARLIER_COMMITS = {"29413084", "952add5a"}
AHEAD, BEHIND = "#2a6496", "#b9770e"


def recorded(args: str, figure: str) -> list[float]:
    runs = [run for run in RECORDS if run["args"] == args and run["commit"] not in EARLIER_COMMITS]
    return [run["result"][figure] for run in runs]


def ratios(tops: list[float], bottoms: list[float]) -> list[float]:
    """Run by run. A peer that ran once is held against every run."""
    return [top / bottom for top, bottom in zip(tops, cycle(bottoms))]


def weather(case: str) -> list[float]:
    return ratios(*(recorded(f"--only {case} --systems {name}", "share") for name in ("headrace", "ddp")))


def fleet(ours: str, theirs: str) -> list[float]:
    earlier = [run["result"].get("shares", {}) for run in json.loads((HERE / "bafda948.json").read_text())]
    peer = [shares["fleet_ddp"][theirs] for shares in earlier if "fleet_ddp" in shares]
    return ratios(recorded("--only fleet --systems headrace", ours), peer)


def uneven(case: str, peer: str) -> list[float]:
    return ratios(*(recorded(f"--only {name}", "goodput_mb_s") for name in (case, peer)))


def step(case: str) -> list[float]:
    return ratios(
        recorded(f"--only {case} --peer-only", "ddp_ms"), recorded(f"--only {case} --no-peer", "full_ms")
    )


def main() -> None:
    cases = {
        "Links of 1 Gbit/s, with int8 against float32": weather("thin"),
        "One link at a tenth of its speed": weather("bad_link"),
        "Uneven samples, and 4 slow trainers of 16": uneven("calm", "peer"),
        "A few very large samples, 32 M parameters": uneven("heavy", "heavy_peer"),
        "A node pauses every 10 s, 1 M": recorded("--seconds 30", "peer_ratio"),
        "The pauses and slow nodes of a large job": fleet("fleet_share", "fleet"),
        "A process or node is killed every 15 s, 32 M": uneven("churning", "churning_peer"),
        "Even work, no faults, 4 M": fleet("calm", "calm"),
        "Compute times vary, and a hook, 32 M": uneven("hooked", "hooked_peer"),
        "Steps a second with no faults, 1 M": step("general_1m"),
        "The same with no core to spare, 25 M": step("real_25m"),
    }
    figure, axes = plt.subplots(figsize=(8.5, 4.4), layout="constrained")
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
