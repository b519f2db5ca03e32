"""A long run at 3x overload under the check from outside, in which nothing but the ledger may grow.

It uses every way in, and takes a fault now and then. Anything may be paused or cut off, but only one process
of each role is ever killed, since a restart would hide a leak. levels.json in the run's directory has every
reading; the directory is kept if anything was violated or a target was missed.
"""

import itertools
import json
import threading
import time

from benchmarks import chaos
from check import story
from check.cluster.cluster import Cluster
from check.cluster.levels import Levels
from check.faults import cards
from check.faults.moments import ANNOUNCED
from check.records import now

MORTAL = ("keeper-0", "feeder-1", "rank-3", "stager-3", "trainer-3")
HARMLESS = ("pause", "cut", "mute", "deafen", "split", "send NaN", "go back", "a step larger")
KEPT_CHECKPOINTS = 16
GLANCE_EVERY_S = 0.02
GLANCES_A_SAMPLE = 100


def main(argv: list[str]) -> dict:
    parser = chaos.parser("soak", __doc__)
    parser.add_argument("--minutes", type=float, default=30.0)
    parser.add_argument("--every", type=float, default=40.0, help="seconds from one fault to the next")
    parser.add_argument("--commits", type=int, default=KEPT_CHECKPOINTS, help="before levels are read")
    parser.set_defaults(trainers=4, size="small", wire="float32", ways=chaos.WAYS)
    args = parser.parse_args(argv)
    mix = chaos.mix_of(args, 60 + 60 * args.minutes)
    return chaos.perform(play, mix, 900 + 120 * args.minutes) | {"minutes": args.minutes}


def draw(c: Cluster) -> chaos.Draw:
    pick = c.random.choice
    if c.random.random() < 1 / 3:
        card = pick([*(cards.hitting(("kill", victim)) for victim in MORTAL), cards.tampering(MORTAL[-1])])
    else:
        deck = cards.cards(c.random)
        card = pick([card for card in deck if card.name.startswith(HARMLESS) and "kill" not in card.name])
    return card, pick([*ANNOUNCED, "transfer", "checkpoint"]), pick(cards.SECONDS)


def play(c: Cluster) -> None:
    options, levels, over = c.mix["options"], Levels(c.run), threading.Event()

    def read() -> None:
        for glances in itertools.takewhile(lambda _: not over.wait(GLANCE_EVERY_S), itertools.count()):
            levels.glance()
            if glances % GLANCES_A_SAMPLE == 0:
                pids = {role.name: process.pid for role in c.roles if (process := role.process)}
                levels.sample(pids, round(now() - start, 1))

    story.begin(c)
    story.settle(c)
    c.commits(options["commits"])  # until then, the history of checkpoints is still filling up
    start = now()
    (reader := threading.Thread(target=read, daemon=True)).start()
    try:
        chaos.measure(c)
        for number in range(1, int(60 * options["minutes"] / options["every"]) + 1):
            chaos.fire(c, *draw(c))
            time.sleep(max(0.0, start + number * options["every"] - now()))
        chaos.measure(c)
    finally:
        over.set()
        reader.join()
    judge_levels(c, levels)
    story.close(c)


def judge_levels(c: Cluster, levels: Levels) -> None:
    series = {f"{name}: {gauge}": points for (name, gauge), points in levels.series.items()}
    (c.root / "levels.json").write_text(json.dumps(series))
    worst = {}  # of each role and gauge, the one that rose most
    for level in sorted(levels.compare(), key=lambda level: level.after - level.before):
        c.expect("Q3", level.flat, str(level))
        role = "".join(letter for letter in level.name if letter not in "-0123456789")
        worst[f"{role}: {level.gauge}"] = [round(level.before, 1), round(level.after, 1)]
    c.record("figures", figures={"levels": dict(sorted(worst.items()))})
