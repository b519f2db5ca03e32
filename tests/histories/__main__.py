"""Plays many histories: `python -m tests.histories --seeds 0:5000 --jobs 4`, or with `--real`."""

import argparse
import logging
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib import import_module
from pathlib import Path
from tempfile import TemporaryDirectory

from tests.histories.model import play


def fails(seed, is_real):
    logging.disable(logging.WARNING)  # of the disks that are full on purpose
    player = import_module("tests.histories." + ("real" if is_real else "in_process")).Job
    with TemporaryDirectory() as top:
        try:
            play(seed, Path(top), player, 3 if is_real else 8)
        except Exception:
            traceback.print_exc()
            return True
    return False


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0:100", type=lambda text: range(*map(int, text.split(":"))))
    parser.add_argument("--jobs", default=1, type=int)
    parser.add_argument("--real", action="store_true", help="as real processes: about a minute each")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        failed = sum(pool.map(partial(fails, is_real=options.real), options.seeds))
    print(f"{failed} of {len(options.seeds)} histories failed.")
    sys.exit(failed > 0)
