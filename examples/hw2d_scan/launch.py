"""Runs the scan and its training together on this machine. The first few members are held out."""

import argparse
import sys
from pathlib import Path

from plasma import EVERY

import headrace

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("run", type=Path)
parser.add_argument("--seed", type=int, default=0, help="of the members' noise, and of the first weights")
parser.add_argument("--members", type=int, default=24)
parser.add_argument("--held-out", type=int, default=3)
parser.add_argument("--at-once", type=int, default=4)
parser.add_argument("--steps", type=int, default=1200, help="of each member, after its spin-up")
parser.add_argument("--train-on", type=int, default=200, help="versions, after the last member has ended")
options = parser.parse_args()


def command(script, option):
    return [sys.executable, str(Path(__file__).with_name(script)), f"--seed={options.seed}", option]


samples = options.members * (options.steps // EVERY + 1)
settings = {
    "training": {"held_out_members": list(range(options.held_out)), "train_on_versions": options.train_on},
}
with headrace.LocalRun(
    options.run,
    simulation=command("simulate.py", f"--steps={options.steps}"),
    members=options.members,
    at_once=options.at_once,
    training=command("train.py", f"--samples={samples}"),
    trainers=2,
    stagers=2,
    settings=settings,
) as run:
    print(f"To watch it, run `headrace status {options.run}`.", flush=True)
    run.wait()
if not headrace.overview(options.run)["succeeded"]:
    sys.exit(f"The run failed: see `headrace status {options.run}`, and {options.run / 'logs'}.")
