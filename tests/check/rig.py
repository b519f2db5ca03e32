"""Small runs of the check, each with a story of its own."""

import shutil
import signal
from pathlib import Path

import pytest

from check import story
from check.cluster.site import refusal
from check.faults import scripts
from check.judge.evidence import load
from check.mix import PLAIN, draw_mix
from check.records import until
from check.run import record_run

needs_namespaces = pytest.mark.skipif(bool(why := refusal()), reason=why)

SMALL = PLAIN | {"keepers": 1, "feeders": 1, "stagers": 2, "ranks": 2, "group_size": 2, "rows": 1}
SMALL |= {"trainers": [[0, "plain", 16], [1, "hooked", 24]], "columns": 4096, "targets": None}
SMALL |= {"compute_s": 0.02, "step_s": 0.05, "commit_s": 1, "versions": 45, "patiences_s": [1]}


def record(root: Path, play, plants: str = "", **changes):
    env = {"PLANTS": plants, "PYTHONPATH": str(Path(__file__).parent / "plants")} if plants else {}
    record_run(play, draw_mix(1, SMALL | {"env": env} | changes), root, 280)
    return load(root)


def a_few_versions(c):
    c.start()
    story.recover(c, "the start", 90)
    c.in_step()
    c.demand("R1", c.advances(60, by=c.mix["versions"]), "too few versions came")
    story.close(c)


def a_restore(c):
    """It gives the records something of each sort to spoil. No feeder dies."""
    story.begin(c)
    c.advances(60, by=c.mix["versions"])
    c.commits()
    c.advances(10, by=4)
    c.kill(c.trainers + c.stagers)
    story.recover(c, "the death of every replica")
    story.settle(c)
    c.advances(60, by=c.mix["versions"])
    story.close(c)


def a_followed_restore(c):
    story.begin(c)
    story.settle(c)
    c.kill(c.trainers + c.stagers)
    story.recover(c, "the death of every replica")
    story.settle(c)
    story.close(c)


def an_attached_run(c):
    story.begin(c)
    story.attach(c)
    c.attached[0].advances(60, by=c.mix["versions"])
    story.close(c, stop=True)


def wrong_steps(c):
    story.begin(c)
    for others in ("busy", "paused", "dead"):
        scripts.wrong_step(c, others)
    c.send(c.trainers[:1], signal.SIGUSR1)
    c.await_exits(c.trainers[:1], 60)
    story.settle(c)
    story.close(c)


def more_puts_than_a_ring_has_records(c):
    story.begin(c)
    scripts.ring_runs_out(c)
    until(lambda: c.seen.status["samples"]["dropped"].get("ring_full"), 60)
    story.close(c, stop=True)


def a_lone_keeper_forgets(c):
    [keeper], old = c.keepers, c.root / "old-disk"
    story.begin(c)
    with c.crashed(c.roles):
        shutil.copytree(c.disk(keeper), old)
    story.recover(c, "a crash")
    c.commits(3)
    with c.crashed(c.roles):
        shutil.rmtree(c.disk(keeper))
        shutil.copytree(old, c.disk(keeper))
        (c.run / "reached-0.json").unlink()  # or the keeper would refuse to go on
    c.in_step(60)
    story.close(c)


def no_good_copy(c):
    story.begin(c)
    with c.crashed(c.roles):
        for path in c.disk(c.keepers[0]).glob("checkpoint/*"):
            path.write_bytes(path.read_bytes()[::-1])
        c.record("spoilt")
    c.demand("R1", not until(lambda: c.seen.status["error"], 90), "the run stopped")
