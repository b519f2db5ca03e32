"""`python -m observer check RECORD_DIRS... --run RUN_DIR`: what was violated, then a line of JSON."""

import argparse
import json
import sys
from pathlib import Path

from observer.checks import check
from observer.history import History
from observer.outside import freeze_at_commit, recoveries
from observer.watch import samples_on_disk


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m observer")
    verbs = parser.add_subparsers(dest="verb", required=True)
    checking = verbs.add_parser("check", help="hold a run's ledger against the records")
    checking.add_argument("records", nargs="+", type=Path, help="searched at any depth")
    checking.add_argument("--run", required=True, type=Path)
    checking.add_argument(
        "--truncated", action="append", default=[], metavar="HOST", help="a host whose last records were lost"
    )
    checking.add_argument("--examples", type=int, default=2, help="how many to print of each wording")
    scanning = verbs.add_parser("scan", help="look for the bytes of samples on this machine's disk")
    scanning.add_argument("directories", nargs="+", type=Path)
    freezing = verbs.add_parser("freeze", help="stop this machine's keeper just after the next commit")
    freezing.add_argument("--run", required=True, type=Path)
    freezing.add_argument("--pid", required=True, type=int)
    timing = verbs.add_parser("recovery", help="time the recovery from faults that came from outside")
    timing.add_argument("records", nargs="+", type=Path)
    timing.add_argument("--faults", required=True, type=Path, help="JSON: a list of {fault, start, end}")
    args = parser.parse_args()

    if args.verb == "freeze":
        return 0 if freeze_at_commit(args.run, args.pid) else 1
    if args.verb == "recovery":
        for row in recoveries(History.read(args.records), json.loads(args.faults.read_text())):
            print(json.dumps(row))
        return 0
    if args.verb == "scan":
        found = [str(path) for directory in args.directories for path in samples_on_disk(directory)]
        print(json.dumps({"files_with_samples": found}))
        return 1 if found else 0
    verdict = check(args.records, args.run, args.truncated)
    print(*verdict.examples(args.examples), json.dumps(verdict.summary()), sep="\n")
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
