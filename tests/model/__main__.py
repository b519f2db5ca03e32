"""Check one instance of a model, or show how the protocol goes wrong without one of its guards."""

import argparse
import sys

from tests.model.cases import BUGS, LARGE, SMALL, planted
from tests.model.tlc import check

cases = SMALL | LARGE | {bug: planted(bug) for bug in BUGS}
parser = argparse.ArgumentParser(prog="python -m tests.model", description=__doc__)
parser.add_argument("name", choices=cases, metavar="NAME", help=", ".join(cases))
parser.add_argument("--workers", type=int, default=4)
parser.add_argument("--heap-gb", type=int, default=4)
arguments = parser.parse_args()
sys.exit(check(cases[arguments.name], arguments.workers, arguments.heap_gb))
