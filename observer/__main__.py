"""`python -m observer check RECORD_DIRS... --run RUN_DIR`: what was violated, then a line of JSON."""

import argparse
import json
import sys
from pathlib import Path

from observer.checks import check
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
    args = parser.parse_args()

    if args.verb == "scan":
        found = [str(path) for directory in args.directories for path in samples_on_disk(directory)]
        print(json.dumps({"files_with_samples": found}))
        return 1 if found else 0
    verdict = check(args.records, args.run, args.truncated)
    print(*verdict.examples(args.examples), json.dumps(verdict.summary()), sep="\n")
    return 1 if verdict.violations else 0


if __name__ == "__main__":
    sys.exit(main())
