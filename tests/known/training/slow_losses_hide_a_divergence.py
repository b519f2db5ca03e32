"""A training whose loss is an absolute or relative error, or a likelihood, can diverge with no verdict.

Promise: the verdict "diverging" comes within 50 versions. Cause: such a loss grows too little to be told
from a change of regime, and the weights tell only if they outgrow the samples (journal/diverging.md).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from benchmarks.diverging.main import main

if __name__ == "__main__":
    result = main(["--first=5000", "--runs=16", "--jobs=1"])
    print(
        f"{result['in_time']} of {result['runs']['diverged']} trainings that diverged got the verdict in time"
    )
    sys.exit(result["in_time"] < result["runs"]["diverged"])
