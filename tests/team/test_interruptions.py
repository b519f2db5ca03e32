"""However one trainer is interrupted, its team commits, and only a `close` ends a loop with no error.

`HEADRACE_TEAM_MOMENTS=50` adds as many random cases, for each kind of loop in each of three layouts.
"""

import os
import random
from functools import partial
from itertools import product

import pytest

import headrace
from tests.team.interruptions import Case, train
from tests.team.mixes import Mix
from tests.team.rig import Rig

# How many of the two loops end with no error.
ENDED = {"close": 2, "thread": 2, "except ok": 2, "busy": 2, "SIGUSR1": 1}
CASES = {
    "plain2": [
        Case("batches", "SIGUSR1", "forward", 1),  # whose handler closes, and then dies
        Case("batches", "close", "forward", 1),
        Case("batches", "close", "on_version", 1),
        Case("batches", "close", "evaluate", 0),
        Case("batches", "raise", "between", 1),
        Case("batches", "except ok", "between", 0),
        Case("batches", "except", "between", 1),  # which is a failure, in its own loop too
        Case("batches", "busy", "forward", 0),
    ],
    "fsdp2": [
        Case("loader", "close", "forward", 0),
        Case("batches", "thread", "between", 1),
        Case("loader", "SIGINT", "forward", 1),
        Case("batches", "raise", "backward", 1),
        Case("batches", "raise", "on_version", 0),
    ],
}
for loop in ("batches", "loader", "lightning") if "HEADRACE_TEAM_MOMENTS" in os.environ else ():
    pick = random.Random(loop).choice
    ways = [(name, "anywhere") for name in ("SIGINT", "SIGTERM", "SIGUSR1") * 2]
    ways += product(["raise", "close"], ["forward", "backward", "on_version"])
    for layout in "fsdp2", "ddp2", "tp2":
        count = int(os.environ["HEADRACE_TEAM_MOMENTS"])
        CASES[f"{layout}-{loop}"] = [Case(loop, *pick(ways), n % 2) for n in range(count)]


@pytest.mark.parametrize("kind", CASES)
def test_an_interrupted_team_commits_what_it_holds(tmp_path, kind):
    rig = Rig(tmp_path, Mix(), checkpoint_every_s=1000)
    with rig.running():
        for case in CASES[kind]:
            (team := rig.start(kind.split("-")[0], partial(train, case))).ends()
            notes, told = [row for row in rig.notes() if row["name"] == team.name], "\n".join(team.logs())
            held = max((row.get("held", 0) for row in notes), default=0)
            assert headrace.Ledger.open(rig.directory).committed >= held > 0, f"{case}\n{told}"
            closes = [row["committed"] >= row["closed"] for row in notes if "closed" in row]
            ended = ENDED.get(case.way, 0)
            assert closes == [True] * (case.way in (*ENDED, "except")), f"{case}\n{told}"
            if (case.loop, case.way) != ("lightning", "SIGUSR1"):  # its next collective finds a dead teammate
                assert sum("ended" in row for row in notes) == ended, f"{case}\n{told}"
            assert "Leaving the run failed" not in told, case
        rig.finish()
    assert all(version.survives for version in headrace.Ledger.open(rig.directory).versions())
    if "lightning" not in kind:  # which does not clip here
        rig.check_against_plain_pytorch()
