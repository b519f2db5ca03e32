"""Faults on real processes under 3x overload, at the worst moments, with the time that each recovery takes.

A run is: a calm stretch, the seed's schedule of faults, and another calm stretch. A third of the seeds then
crash everything. The cluster, the faults and the judge are those of `python -m check`. The seed fixes the
schedule, not the timing, so a failure may need a few runs to come back. Its directory is kept if anything
was violated or a target was missed. The seed varies the sizes of step and model, the wire's dtype and the
ways in. With --layered, the model is larger and slower, and some nodes have two trainers.
"""

import argparse
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from check import story
from check.cluster.cluster import Cluster
from check.faults import cards
from check.faults.moments import MOMENTS, at
from check.judge.evidence import load
from check.judge.verdict import judge
from check.mix import FRAMEWORKS, PLAIN, draw_mix
from check.records import Mix, now, until
from check.run import record_run

RECOVERY_S = 10.0
HEALED_GOODPUT = 0.8
OVERLOAD, BATCH = 3, 16
SIZES = ("small", "steps", "model", "both")  # large steps are sent in one hop, and a large model in slices
WAYS = ("meshes", "c", "held-out")
EXTRAS = ("boxes", "loaders", "habits", "compaction", "tls", *FRAMEWORKS)
AT_COMPACTION = (
    "kill active keeper", "pause active keeper", "kill keeper majority", "lose power everywhere",
    "keeper with an old disk", "full disk",
)  # fmt: skip

Draw = tuple[cards.Card, str, float]  # with its moment, and its seconds


def parser(name: str = "chaos", description: str | None = __doc__) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(
        f"python -m benchmarks {name}", description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    add = made.add_argument
    add("--seed", type=int, default=0)
    add("--faults", type=int, default=28)
    add("--only", action="append", default=[], metavar="FAULT", help="draw only from these")
    add("--calm", type=float, default=8.0, help="seconds over which goodput is measured")
    add("--trainers", type=int, default=6, help="on a node each, unless --layered")
    add("--layered", action="store_true", help="a model of 8 MB, whose slices are summed on threads")
    add("--ranks", type=int, default=4, help="on two nodes")
    add("--env", action="append", default=[], metavar="NAME=VALUE", help="for every process")
    add("--directory", help="a new directory, kept whatever happens")
    add("--size", choices=SIZES, help="what is large; by default the seed decides")
    add("--wire", choices=("float32", "bfloat16", "int8"), help="the gradients' dtype; by default likewise")
    add("--ways", choices=WAYS, nargs="*", help="which ways in to add; by default likewise")
    add("--also", choices=EXTRAS, nargs="*", default=[], help="further paths to take")
    return made


def mix_of(args: argparse.Namespace, seconds: float) -> Mix:
    """`seconds` is about how long it will train."""
    rng, seed, also = random.Random(f"ways {args.seed}"), args.seed, args.also
    args.ways = [way for way in WAYS if rng.random() < 0.75] if args.ways is None else args.ways
    args.wire = args.wire or ("float32" if seed % 5 else "bfloat16")
    args.size = args.size or SIZES[seed // 2 % 4]
    stagers, compute_s = (-(-2 * args.trainers // 3), 0.2) if args.layered else (args.trainers, 0.05)
    step_s, pad_kb, ring_mb, unseen_mb = (
        (1.0, 36, 32, 12) if args.size in ("steps", "both") else (0.2, 4, 8, 4)
    )
    styles = ["hooked", "rewrite", "ahead", "accumulate", "plain"] if args.layered else ["hooked"]
    styles = ["loader", "fetch"] * ("loaders" in also) + styles[seed % len(styles) :] + styles
    columns = max(1 << 15, round(args.trainers * seconds / compute_s))
    model_mb = 8 if args.layered else 4 * (args.size in ("model", "both"))
    changes = {
        "stagers": stagers,
        "ranks": args.ranks,
        "trainers": [
            [i * stagers // args.trainers, styles[i % len(styles)], BATCH - 1 + i % 3]
            for i in range(args.trainers)
        ],
        "group_size": min(2 + seed % 2, max(1, stagers // 2)),
        "compute_s": compute_s,
        "step_s": step_s,
        "burst": round(OVERLOAD * args.trainers * BATCH / 2 / compute_s * step_s / args.ranks),
        "pad_kb": pad_kb,
        "columns": columns,
        "rows": max(1, round(model_mb * 1e6 / (12 * columns))),
        "bf16": args.wire == "bfloat16",
        "int8": args.wire == "int8",
        "ghosts": "meshes" in args.ways,
        "held_out": "held-out" in args.ways,
        "c_ranks": [
            r for r in range(args.ranks) if "c" in args.ways and (r % 4 in (0, 3)) == (seed % 2 == 0)
        ],
        "targets": 3 if "boxes" in also else None,
        "framework": next((name for name in FRAMEWORKS if name in also), ""),
        "apart": True,
        "env": dict(pair.split("=", 1) for pair in args.env),
        "settings": {
            "simulation.ring_mb": ring_mb,
            "staging.unseen_mb": unseen_mb,
            "staging.reservoir_mb": 2,
            "staging.held_out_mb": 1,
            "training.update_log_mb": 24,
        },
    }
    changes |= {key: key in also for key in ("boxes", "compaction", "tls")}
    changes |= dict.fromkeys(("ema", "progress", "retune"), "habits" in also)
    return draw_mix(seed, PLAIN | changes) | {"options": vars(args)}


def perform(play: Callable[[Cluster], None], mix: Mix, limit_s: float) -> dict:
    args = argparse.Namespace(**mix["options"])
    directory = Path(args.directory or tempfile.mkdtemp(prefix=f"chaos-{args.seed}-")).resolve()
    say(f"seed {args.seed}, in {directory}")
    record_run(play, mix, directory, limit_s)
    record = load(directory)
    verdict, events = judge(record), record.lives["cluster"]
    for promise, found in verdict["violations"].items():
        say(f"{promise}, {found['count']} times: {found['first']}")
    fired = [e for e in events if e["e"] == "fired"]
    calms = [e for e in events if e["e"] == "calm"]
    recovery_s = max((e["recovery_s"] for e in fired), default=0.0)
    healed = calms[1]["goodput"] / calms[0]["goodput"] if len(calms) == 2 and calms[0]["goodput"] else 0.0
    targets = {
        "max_recovery_s": recovery_s <= RECOVERY_S,
        "healed_goodput": healed >= HEALED_GOODPUT or not calms,
    }
    result = {
        **{key: mix["options"][key] for key in ("seed", "size", "layered", "wire", "ways", "also")},
        "faults_fired": sum(e["landed"] for e in fired),
        "max_recovery_s": recovery_s,
        "healed_goodput": round(healed, 3),
        "violations": sum(found["count"] for found in verdict["violations"].values()),
        "violations_by_promise": {
            promise: found["count"] for promise, found in verdict["violations"].items()
        },
        **verdict["figures"],
        "archive_files": len({path.name for path in directory.glob("k?/keeper-*/archive/*")}),
        "missed_targets": [name for name, met in targets.items() if not met],
        "not_landed": [e["name"] for e in fired if not e["landed"]],
        "skipped": [e["name"] for e in events if e["e"] == "skipped"],
        "moments": verdict["moments"],
        "machine_busy_percent": [e["busy_percent"] for e in calms],  # goodput depends on it
    }
    if result["violations"] or result["missed_targets"] or args.directory:
        return result | {"directory": str(directory)}
    shutil.rmtree(directory)
    return result


def main(argv: list[str]) -> dict:
    args = parser().parse_args(argv)
    schedule(args.seed, args.faults, args.only)  # which refuses an unknown name
    return perform(play, mix_of(args, 60 + 15 * args.faults), 900 + 60 * args.faults)


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {text}", file=sys.stderr, flush=True)


def schedule(seed: int, faults: int, only: list[str]) -> list[Draw]:
    """Cards are dealt without replacement, so a long run has every fault. The long cuts always come."""
    rng, draws = random.Random(seed), []
    while len(draws) < faults:
        deck = (
            [card for card in cards.cards(rng) + cards.LONG_CUTS if card.name in only]
            if only
            else cards.cards(rng)
        )
        if not deck:
            raise SystemExit(f"No fault is called {only}. check/faults/cards.py has their names.")
        draws += [
            (card, rng.choice(MOMENTS), rng.choice(cards.SECONDS)) for card in rng.sample(deck, len(deck))
        ]
    moments = [moment for moment in MOMENTS if moment != "recovery"]  # which would excuse a halt
    for place, card in zip(rng.sample(range(faults), faults), [] if only else cards.LONG_CUTS, strict=False):
        draws[place] = card, rng.choice(moments), cards.LONG_CUT_S
    return draws[:faults]


def measure(c: Cluster) -> None:
    story.settle(c)
    seconds = c.mix["options"]["calm"]
    time.sleep(seconds / 3)  # for the keep rate to find its level
    psutil.cpu_percent()
    began = now()
    time.sleep(seconds)
    goodput = c.seen.fresh_between(began, now()) / seconds
    c.record("calm", began=began, goodput=goodput, busy_percent=psutil.cpu_percent())
    say(f"goodput {goodput:.0f} samples/s, at version {c.seen.version}")


def fire(c: Cluster, card: cards.Card, moment: str, seconds: float) -> None:
    def is_whole() -> bool:
        training = [trainer for trainer in c.trainers if trainer.process and trainer.life in c.seen.applied]
        return all(role.process for role in c.services) and 2 * len(training) >= len(c.trainers)

    def can_train() -> bool:
        ready = [t for t in c.trainers if t.process and not t.struck and t.life in c.seen.latest]
        return sum(bool(k.process) for k in c.keepers) >= 2 and any(c.on(t.node)[0].process for t in ready)

    if not card.can_be_played(c):
        c.record("skipped", name=card.name)
        return say(f"skipped, as {card.needs} cannot be had here: {card.name}")
    c.demand("R1", until(is_whole, 90), "half of the trainers have not trained for 90 s")
    say(f"{card.name}, for {seconds} s, aimed at the moment '{moment}'")
    with c.afterwards:
        landed = cards.play(c, card, moment, seconds)
        c.demand("R1", until(can_train, 90), f"no quorum and trainer were up for 90 s after {card.name}")
        # Whatever struck first, to make a recovery, may have left no quorum together with this fault.
        start = now() if card.halts or moment == "recovery" else c.aimed_at
        c.demand("R1", c.advances(90, by=8), f"no new versions for 90 s after {card.name}")
        recovery_s = round(c.seen.longest_gap_s(start, now()), 2)
    c.record("fired", name=card.name, landed=landed, recovery_s=recovery_s)
    say(
        f"    {'landed' if landed else 'did not land'}, and the longest wait for a version was {recovery_s} s"
    )


def crash(c: Cluster, moment: str, seconds: float) -> None:
    with c.down(c.roles):
        with at(c, moment, c.roles):
            c.kill(c.roles)
        c.await_exits(c.roles)
        c.read_claims("crashed")
        c.retune()


def play(c: Cluster) -> None:
    args = argparse.Namespace(**c.mix["options"])
    story.begin(c)
    measure(c)
    for draw in schedule(args.seed, args.faults, args.only):
        fire(c, *draw)
    for card, _, seconds in schedule(args.seed, args.faults // 5 * c.mix["compaction"], list(AT_COMPACTION)):
        fire(c, card, "compaction", seconds)
    measure(c)
    if args.seed % 3 == 2:
        moment = c.random.choice(["commit", "checkpoint", "applied", "staged"])
        fire(c, cards.Card("crash everything and resume", crash, halts=True), moment, 0)
        story.settle(c)
    story.close(c)
