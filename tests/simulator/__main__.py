"""Runs a range of seeds, names those that fail, and ends with a line of JSON."""

import argparse
import json
import sys
import time
from collections import Counter
from functools import partial
from multiprocessing import Pool

from tests.simulator.story import simulate


def main() -> int:
    parser = argparse.ArgumentParser("python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", required=True, metavar="A:B", help="from A up to but not including B")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--trace", action="store_true", help="tell the story of each seed")
    parser.add_argument("--messages", metavar="FROM:TO", help="trace every message between these seconds")
    arguments = parser.parse_args()
    seeds = range(*map(int, arguments.seeds.split(":")))
    window = tuple(map(float, arguments.messages.split(":"))) if arguments.messages else None
    run = partial(simulate, trace=arguments.trace or bool(window), messages=window)

    began, failed, counts, recovery_s = time.monotonic(), [], Counter[str](), 0.0
    with Pool(arguments.jobs) as pool:
        for result in pool.imap_unordered(run, seeds) if arguments.jobs > 1 else map(run, seeds):
            counts.update(result.counts)
            recovery_s = max(recovery_s, result.recovery_s)
            failed += [result.seed] * bool(result.violations)
            for _, sentence in result.violations:
                print(f"seed {result.seed}: {sentence}", flush=True)
    figures = {"max_recovery_s": round(recovery_s, 1), "wall_s": round(time.monotonic() - began, 1)}
    figures["share_of_rounds_with_a_miss"] = round(counts["rounds_with_a_miss"] / max(1, counts["rounds"]), 3)
    print(
        json.dumps({"seeds": len(seeds), "failed": sorted(failed), **figures, **dict(sorted(counts.items()))})
    )
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
