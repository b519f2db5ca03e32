"""How much faster is the exchange on two capped network cards than on one, and what if one fails?

Trainers offer at the same moment, and check every element of the mean. A round is timed from the last call of
`step` until the last optimizer is entered, so it includes writing the gradient and the decision. With
--faults, each card of one node in turn goes down, falls silent or gets a hundredth of its rate, in mid-round.
"""

import argparse
import json
import sys
import tempfile
import threading
import time
from pathlib import Path
from statistics import median
from typing import Any

import headrace
from benchmarks.allreduce import GRACE_MS, MB, TOLERANCE, Series, conduct
from benchmarks.harness import nodes
from benchmarks.rounds import lockstep, site
from benchmarks.teams.two_cards import CARDS, FAULTS, TwoCards

FAULT_S = 8.0  # longer than a stager may be silent
AS_BEFORE = 1.25  # times a calm round


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks.teams.stripes", description=__doc__)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--mb", type=int, default=256, help="of the gradient")
    parser.add_argument("--mbit-s", type=int, default=1000, help="of each card")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=[])
    parser.add_argument("--result", type=Path, help=argparse.SUPPRESS)  # given inside the namespaces
    return parser.parse_args(argv)


def time_rounds(options: argparse.Namespace, network: TwoCards, cards: tuple[str, ...]) -> dict[str, Any]:
    def on_its_node(name: str, argv: list[str]) -> list[str]:
        role, _, number = name.partition("-")
        return network.enter(int(number)) * (role in ("stager", "trainer")) + site.number_trainers(name, argv)

    with site.scratch("stripes") as directory:
        conductor = lockstep.Conductor(directory, options.nodes)
        sizes = map(str, (directory, options.mb * MB, options.nodes))
        with headrace.LocalRun(
            directory / "run",
            simulation=[sys.executable, "-m", site.__name__, str(directory), str(100 * options.nodes)],
            training=[sys.executable, "-m", lockstep.__name__, *sizes],
            trainers=options.nodes,
            stagers=options.nodes,
            settings={
                "run": {"keepers": [f"{network.address(-1, 0)}:{nodes.KEEPER_PORT}"]},
                "staging": {"unseen_mb": 4, "reservoir_mb": 4, "cards": list(cards)},
                "training": {"grace_ms": GRACE_MS, "checkpoint_every_s": 1e6},
            },
            env=site.ENVIRONMENT,
            wrap=on_its_node,
        ) as run:
            series = conduct(conductor, options.rounds, [], lambda: None)
            result: dict[str, Any] = {"round_ms": round(median(series.in_hand_ms), 1)}
            print(f"{len(cards) or 1} card(s): {series}", flush=True)
            for fault, card in ((fault, card) for fault in options.faults for card in range(len(cards))):
                name = f"{CARDS[card]}_{fault}"
                result[name] = time_fault(conductor, series, network, fault, card, result["round_ms"] / 1000)
                print(name, result[name], flush=True)
            conductor.dismiss()
            violations = list(site.finish_run(directory, run).audit())
        if violations or series.error > TOLERANCE["float32"] or not series.identical:
            raise SystemExit(f"A mean is off by {series.error:.3g}, or the weights differ, or: {violations}")
    return result


def time_fault(
    conductor: lockstep.Conductor, series: Series, network: TwoCards, fault: str, card: int, calm_s: float
) -> dict[str, float]:
    def play() -> tuple[float, bool]:
        """How long the round took, and whether it had every gradient."""
        whole_before, (turns, *checks) = len(series.versions), conductor.play()
        series.add(turns, *checks)
        return max(turn.in_hand - turn.called for turn in turns), len(series.versions) > whole_before

    threading.Timer(calm_s / 3, network.strike, (fault, 1, card)).start()
    began, rounds = time.monotonic(), []
    while time.monotonic() < began + FAULT_S or len(rounds) < 3:
        rounds.append(play())
    network.mend(1, card)
    mended = time.monotonic()
    site.await_that(lambda: (latest := play())[1] and latest[0] < AS_BEFORE * calm_s, "the card's return", 0)
    return {
        "longest_round_s": round(max(seconds for seconds, _ in rounds), 2),
        "usual_round_s": round(median(seconds for seconds, _ in rounds), 2),
        "whole_share": round(sum(is_whole for _, is_whole in rounds) / len(rounds), 2),
        "back_after_s": round(time.monotonic() - mended, 1),
    }


def main(argv: list[str]) -> dict[str, Any]:
    parse(argv)
    if refusal := nodes.refusal():
        return {"stripe_ratio": None, "stripes": refusal}
    with tempfile.TemporaryDirectory(prefix="headrace-stripes-") as folder:
        result = Path(folder, "result.json")
        if nodes.run_privately("benchmarks.teams.stripes", *argv, "--result", str(result)):
            raise SystemExit("The run on two network cards failed.")
        return json.loads(result.read_text())


def compare(options: argparse.Namespace) -> None:
    network = TwoCards(options.result.parent, options.nodes, options.mbit_s)
    one, two = time_rounds(options, network, ()), time_rounds(options, network, CARDS)
    ratio = round(one["round_ms"] / two["round_ms"], 3)
    options.result.write_text(json.dumps({"stripes": {"one": one, "two": two}, "stripe_ratio": ratio}))


if __name__ == "__main__":
    if (given := parse(sys.argv[1:])).result:
        compare(given)
    else:
        print(json.dumps(main(sys.argv[1:])))
