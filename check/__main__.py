"""Runs Headrace under one seed's faults, and judges what its clients saw. The last line is JSON.

It exits with 1 on any violation, and with 2 if the check itself failed.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from check import story
from check.cluster.site import refusal
from check.faults.deck import DECKS
from check.judge.evidence import load
from check.judge.verdict import judge
from check.mix import draw_mix
from check.run import record_run


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m check", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=90, help="for how long faults are drawn")
    add("--faults", default="", help="draw only these, such as in_restore,disk; or from a deck, such as grey")
    add("--mix", type=json.loads, default={}, help='JSON that overrides the seed\'s mix: {"resume": true}')
    add("--keep", type=Path, help="a new directory for the records; otherwise only a failed run's are kept")
    add("--judge", type=Path, help="only judge a directory that was kept")
    args = parser.parse_args()
    args.faults = args.faults.replace(",", " ").split()
    try:
        story.odds(args.faults)
    except ValueError as error:
        parser.error(str(error))
    if unknown := set(args.mix) - set(known := draw_mix(args.seed, {})):
        parser.error(f"The mix has no {', '.join(unknown)}. It has: {', '.join(sorted(known))}.")
    if set(story.odds(args.faults)) <= set(DECKS["teams"]) and not (known | args.mix)["team"]:
        parser.error("""These faults need teams: add --mix '{"team": 2}'.""")
    if args.keep and (args.keep / "records").exists():
        parser.error(f"{args.keep} has a run in it already. Give --keep a new directory.")
    if not args.judge and (why := refusal()):
        parser.error(why)
    return args


def main() -> int:
    args = parse()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # under `&`, its trainers would ignore Ctrl-C
    root = (args.judge or args.keep or Path(tempfile.mkdtemp(prefix="headrace-check-"))).resolve()
    try:
        if not args.judge:
            mix = draw_mix(args.seed, args.mix) | {"seconds": args.seconds, "faults": args.faults}
            record_run(story.play, mix, root, args.seconds + 1200)
        verdict = judge(load(root))
    except Exception:  # which must not pass for a violation
        traceback.print_exc()
        print(json.dumps({"seed": args.seed, "error": "the check itself failed", "kept": str(root)}))
        return 2
    if verdict["violations"] or args.keep or args.judge:
        verdict["kept"] = str(root)
    else:
        shutil.rmtree(root)
    print(json.dumps(verdict))
    return 2 if "check" in verdict["violations"] else 1 if verdict["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
