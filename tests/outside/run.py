"""Runs Headrace under faults, records what its clients saw, and judges that. See README.md."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True  # nothing is ever written beside the check

import data  # noqa: E402
import disks  # noqa: E402
import faults  # noqa: E402
import judge  # noqa: E402
import psutil  # noqa: E402
from cluster import HEADRACE, Cluster, until  # noqa: E402

import clients  # noqa: E402

STYLES = ["plain", "plain", "slow", "accumulate", "edit", "ahead", "ahead", "fetch", "loader"]
# A drain may outlast its 100 s only while it trains on so many fresh samples in 5 s, and by so long after.
BRISK_SAMPLES, AFTER_DRAIN_S = 100, 15
RARE_SETTINGS = [
    ("simulation.ring_mb", 0.1),
    ("run.lost_after_s", 2),
    ("drops.max_age_s", 1),
    ("staging.stock", "memory"),
    ("staging.feeder_links", 1),
    ("training.max_replays", 0),
    ("training.replay_share", 0),
    ("training.grace_ms", 300),
    ("staging.held_out_mb", 0.1),
    ("staging.unseen_mb", 0.3),
]


def draw_mix(seed, changes):
    """The run's shape. A seed that ends in 0 has no faults: under a light load if 20 divides it, and
    otherwise overloaded."""
    r, calm = random.Random(seed), seed % 10 == 0
    more = random.Random(f"more {seed}")
    stagers = changes.get("stagers") or r.choice([1, 2, 3, 4, 4, 5, 6, 8])
    nodes = r.sample(range(stagers), min(stagers, r.choice([2, 3, 4, 4]))) + [
        r.randrange(stagers) for _ in range(r.choice([0, 1]) + (stagers < 3))
    ]
    mix = {
        "calm": calm,
        "light": r.random() < 0.3 if not calm else seed % 20 == 0,
        "uneven": seed % 20 == 0 or r.random() < 0.4,
        "odd": not calm,
        "feeders": r.choice([2, 3]),
        "ranks": 4,
        "stagers": stagers,
        "trainers": [[node, r.choice(STYLES), r.choice([16, 16, 24])] for node in nodes],
        "group_size": r.choice([0, 2, 3]),
        "rows": r.choice([1, 1, 6]),
        "compute_s": r.choice([0.02, 0.05]),
        "boxes": r.random() < 0.6,
        "targets": r.choice([None, 1, 3]),
        "held_out": r.random() < 0.5,
        "members": r.choice([0, 0, 0, 200]),
        "member_steps": r.choice([12, 40]),
        "ema": r.random() < 0.3,
        "compaction": r.random() < 0.6,
        "shrink": r.random() < 0.15,
        "bf16": r.random() < 0.15,
        "tls": r.random() < 0.2,
        "apart": r.random() < 0.4,
        "short_log": r.random() < 0.4,
        "bad_disk": r.randrange(3),
        "commit_s": r.choice([2, 4]),
        "replay_share": r.choice([0.5, 0.5, 0.25]),
        "resume": not calm and r.random() < 0.35,
        "early_death": r.random() < 0.5,
        "closing_fault": not calm and r.random() < 0.7,
        "stop": not calm and r.random() < 0.4,
        "train_on": r.choice([0, 0, 10]),
        "keepers": more.choice([3] * 8 + [1, 5]),
        "busy_end": not calm and more.random() < 0.3,
        "names": {},
        "sleeper": 0.3,
        "retune": r.random() < 0.4,
        "settings": {name: value for name, value in RARE_SETTINGS if not calm and r.random() < 0.12},
        "pad_kb": r.choice([0, 0, 16, 64]) * (not calm),
        "interrupts": not calm and r.random() < 0.3,
    } | changes
    mix.setdefault("step_s", 1.0 if mix["light"] else r.choice([0.04, 0.1]))
    if mix["calm"] and mix["light"]:  # about a fifth of what the trainers could take
        mix |= {
            "members": 6 * bool(mix["members"]),
            "member_steps": 12,
            "step_s": 1.5,
            "rows": 1,
            "trainers": [[*t[:2], 48] for t in mix["trainers"]],
        } | changes
    elif mix["calm"]:
        mix |= {
            "members": 0,
            "step_s": 0.03,
            "compute_s": 0.05,
            "settings": {"drops.policy": "weighted", "drops.rank_weights": {"1": 2.0}}
            if seed % 40 == 30
            else {},
        } | changes
    mix["train_on"] *= mix["settings"].get("training.replay_share") != 0
    members, mix["bad_disk"] = mix["members"], mix["bad_disk"] % mix["keepers"]
    settings = {
        "run": {"seed": seed, "tls": "all" if mix["tls"] else "control"},
        "simulation": {
            "ranks": 2 * members or mix["ranks"],
            "ranks_per_member": 2 if members else 0,
            "memory_mb": 256,
        },
        "staging": {
            "group_size": mix["group_size"],
            "memory_mb": 700,
            "unseen_mb": 16 if mix["light"] else r.choice([2, 16]) + mix["pad_kb"] / 8,
            "reservoir_mb": r.choice([1, 8]),
        },
        "training": {
            "checkpoint_every_s": mix["commit_s"],
            "wire_dtype": "bfloat16" if mix["bf16"] else "float32",
            "replay_share": mix["replay_share"],
            "update_log_mb": 1 if mix["short_log"] else 0,
            "train_on_versions": mix["train_on"],
            "evaluate_every": 7,
            "held_out_steps": 14,
            "held_out_share": 0.15 if mix["held_out"] else 0,
            "held_out_members": [1, 4] if members and mix["held_out"] else [],
        },
        "ledger": {
            "compact_after_mb": 0.05 if mix["compaction"] else 32,
            "shrink_after_s": 15 if mix["shrink"] else 0,
        },
    }
    for name, value in mix["settings"].items():
        settings.setdefault(name.split(".")[0], {})[name.split(".")[1]] = value
    return mix | {"settings": settings, "seed": seed}


def recovers(c, after, seconds=60):
    if not c.advances(seconds, by=3):
        c.wrong(
            "R1",
            f"no new versions for {seconds} s after {after}, with everything started again; status: "
            f"{c.status}",
        )
        return False
    return True


def settle(c):
    """Once faults have ended, every trainer contributes, and commits come."""
    since, committed = time.time(), c.status.get("committed") or 0
    if not until(lambda: all(c.applied.get(t.life, 0) > since for t in c.trainers), 45):
        c.wrong(
            "G9",
            "45 s after the last fault, nothing of "
            f"{[t.life for t in c.trainers if c.applied.get(t.life, 0) <= since]} has been applied",
        )
    if not until(lambda: (c.status.get("committed") or 0) > committed, 5 * c.mix["commit_s"] + 10):
        c.wrong("C4", f"no commit after version {committed}, long after the last fault")
    c.record("settled")
    time.sleep(8 if c.mix["light"] else 4)


def close(c, stop, fault, name, end_ranks=True, absent=()):
    """Ends the run, perhaps with a fault in its closing, and waits for every role to exit."""
    until(lambda: all(rank.life in c.latest for rank in c.ranks), 10)
    c.ending, stop = True, stop or c.mix["members"] > 6
    c.record("ending", stop=stop)
    began, lives = time.time(), [trainer.life for trainer in c.trainers]
    if busy := c.mix["busy_end"] and not absent and clients.in_step(c):
        clients.busy_at_the_end(c)
    if end_ranks and not (stop and c.random.random() < 0.5):
        c.send(c.ranks, signal.SIGTERM)

    def ask():
        c.record("stop asked", patience_s=(patience_s := c.random.choice([1, 20])))
        return subprocess.Popen(
            [*HEADRACE, "stop", c.run, "--patience-s", str(patience_s), "--no-wait"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    asking = ask() if stop else None
    if fault:
        moment = c.random.choice(["draining", "closing", "closing", "last version"])
        until(lambda: c.status.get("phase") != "running", 30)
        if moment == "closing":
            until(
                lambda: (
                    c.status.get("phase") in ("closing", "closed")
                    or not all(r.process for r in c.feeders + c.trainers)
                ),
                40,
            )
        elif moment == "last version":
            until(lambda: not c.advances(0.25, by=1), 40)
        c.record("fault", name=f"in closing: {moment}")
        faults.blow(c)
    deadline, fresh = time.time() + 100, c.fresh_applied
    while not until(lambda: c.status.get("phase") == "closed", 5):
        # With no stop, a drain lasts as long as its samples. No more are put, and each is fresh only once.
        if not stop and c.fresh_applied >= fresh + BRISK_SAMPLES:
            deadline = max(deadline, time.time() + AFTER_DRAIN_S)
        fresh = c.fresh_applied
        if time.time() >= deadline:
            break
        if stop and asking.poll():  # it found no keeper in charge
            asking = ask()
    if c.status.get("phase") != "closed":
        c.wrong("R5", f"the run has not closed 100 s after its end, and is not draining briskly: {c.status}")
    if busy and not stop and not fault:
        c.record("sheltered", promise="V11", began=began, lives=lives, why="busy at the end")
    c.record("closed")
    if end_ranks:
        c.send(c.ranks, signal.SIGTERM)
    roles = [role for role in (c.roles if end_ranks else c.services + c.trainers) if role not in absent]
    with c.down(roles):
        until(lambda: not any(role.process for role in roles), 6 if fault and not busy else 40)
        left = [role for role in roles if role.process]
        if left and not fault:
            c.wrong("R6", f"{[role.life for role in left]} still ran 40 s after the close")
        c.kill(left)
        until(lambda: not any(role.process for role in roles), 5)
        for role in roles:
            role.due = None
    if name:
        c.read_claims(name)


def resume(c, quickly=False):
    """Closes the run and opens it again. A node may sleep through both."""
    if c.random.random() > c.mix["sleeper"]:
        return reopen(c, quickly, []) and recovers(c, "a resume")
    node = c.random.choice([c.random.choice(c.trainers).node, c.random.choice(c.feeders).node])
    c.record("fault", name="through a close and a resume")
    with c.paused(c.on(node)) if c.random.random() < 0.5 else c.cut([node], faults.others(c, [node])):
        opened = reopen(c, quickly, c.on(node))
        c.advances(c.random.choice([0, 8]))
    return opened and recovers(c, "a resume")


def reopen(c, quickly, absent):
    """With ranks that ran on, or with new ones. One of those may die before it meets a feeder."""
    run_on = bool(absent) or (c.random.random() < 0.3 and not c.mix["members"])
    name = None if quickly and c.random.random() < 0.7 else f"closed-{time.time():.0f}"
    close(
        c,
        run_on or c.random.random() < 0.5,
        not absent and c.random.random() < (0.9 if quickly else 0.3),
        name,
        not run_on,
        absent,
    )
    c.record("resuming")
    c.retune() if not absent else None
    if c.random.random() < 0.25 and len(c.keepers) > 1:
        faults.spoil_disk(c, c.keepers[c.mix["bad_disk"]])
    with c.lock:
        c.ending, c.status = False, {}
        c.closes = getattr(c, "closes", 0) + 1
        for keeper in c.random.choice([c.keepers, c.random.sample(c.keepers, 1)]):
            keeper.flags = [f"--resume={c.closes}"]
        for keeper in c.keepers:
            keeper.due = time.time()
    if not until(lambda: c.status.get("live") and c.status.get("phase") == "running", 40):
        c.wrong("R7", f"the run is not open 40 s after --resume; status: {c.status}")
        return False
    for keeper in c.keepers:
        keeper.flags = []
    if c.mix["early_death"] and not run_on:
        c.ranks[1].job["die_after"], c.ranks[1].due = 2, time.time()
        until(lambda: "die_after" not in c.ranks[1].job and not c.ranks[1].process, 10)
    for role in c.roles:
        if not role.process:
            role.due = time.time() + c.random.uniform(0, 1)
    return True


def close_and_resume(c):
    return recovers(c, "the fault before") and resume(c, quickly=True)


def play(c, seconds, chosen):
    mix = c.mix
    with c.down(c.ranks if mix["calm"] else []):
        with c.down(c.roles):
            c.start()
        until(
            lambda: not mix["calm"] or (all(t.life in c.latest for t in c.trainers) and c.status.get("live")),
            60,
        )
    if not recovers(c, "the start", 90):
        return False
    until(lambda: (c.status.get("committed") or 0) > 0, 20)
    end, resumed = time.time() + seconds, not mix["resume"]
    if mix["calm"]:
        until(
            lambda: mix["members"] and all(rank.job["turn"] == 2 for rank in c.ranks),
            60 if mix["members"] else seconds / 2,
        )
    else:
        faults.copy_disk(c)
    deck = faults.DECK | disks.DECK | clients.DECK | {close_and_resume: 1}
    if chosen:
        named = {fault.__name__: {fault: 1} for fault in deck} | {
            "disks": disks.DECK,
            "clients": clients.DECK,
        }
        deck = {fault: odds for name in chosen for fault, odds in named[name].items()}
    deck = {fault: odds for fault, odds in deck.items() if mix["keepers"] > 1 or "disk" not in fault.__name__}
    while not mix["calm"] and time.time() < end:
        fault = c.random.choices(list(deck), list(deck.values()))[0]
        if fault is faults.pause:
            clients.in_step(c, 10)
        c.record("fault", name=fault.__name__)
        if fault(c) is False:
            return False
        c.record("healed")
        if c.random.random() < 0.75 or "disk" in fault.__name__:
            if not recovers(c, fault.__name__):
                return False
            time.sleep(c.random.uniform(0, 2))
        if not resumed and time.time() > end - seconds / 2:
            resumed = True
            if not (recovers(c, fault.__name__) and resume(c)):
                return False
    if not recovers(c, "the last fault"):
        return False
    settle(c)
    close(c, mix["stop"], mix["closing_fault"], "final")
    return True


def stranger(c):
    """A copy of the settings with another secret learns nothing, and stops nothing."""
    until(lambda: c.version > 3, 90)
    subprocess.run([*HEADRACE, "init", c.root / "stranger"], capture_output=True, check=True)
    shutil.copy(c.run / "run.toml", c.root / "stranger")
    for verb in (["stop", "--no-wait"], ["export", "-o", c.root / "stolen.pt"]):
        if (
            subprocess.run(
                [*HEADRACE, verb[0], c.root / "stranger", *verb[1:]], capture_output=True
            ).returncode
            == 0
        ):
            c.wrong("Q10", f"headrace {verb[0]} worked with another secret")


def no_good_copy(c):
    for path in (f for keeper in c.keepers for f in (c.disk(keeper) / "checkpoint").iterdir()):
        path.write_bytes((content := path.read_bytes())[:-1] + bytes([content[-1] ^ 1]))
    for promise, verb in (("C6", ["export", c.run, "-o", c.root / "old.pt"]), ("L2", ["audit", c.run])):
        if subprocess.run([*HEADRACE, *verb], capture_output=True).returncode == 0:
            c.wrong(promise, f"headrace {verb[0]} exited with 0, with every copy of the checkpoint damaged")
        c.record("refused", promise=promise)


def record_run(root, mix, seconds, chosen):
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(2))
    c = Cluster(root, mix, mix["seed"])
    (c.records / "mix.json").write_text(json.dumps(mix))
    threading.Thread(target=stranger, args=[c], daemon=True).start() if mix["calm"] else None
    finished = play(c, seconds, chosen)
    with c.down(c.roles):
        c.kill(c.roles, children=False)
        c.watcher.kill()
        c.forker.kill()
        time.sleep(2)
        c.running = False
    if not finished:
        c.read_claims("final")
    elif mix["calm"]:
        no_good_copy(c)
    left = [
        " ".join(p.cmdline())
        for p in psutil.process_iter()
        if p.pid != os.getpid()
        and p.status() != psutil.STATUS_ZOMBIE
        and "stranger" not in " ".join(p.cmdline())
    ]
    if left + os.listdir("/dev/shm"):
        c.wrong("Q2", f"left behind: {left + os.listdir('/dev/shm')}")
    for path in root.rglob("*"):
        if path.is_file() and path.parent.name != "net" and data.MARK.tobytes() in path.read_bytes():
            c.wrong("Q1", f"{path} has a sample's bytes")
    for path in (root / "logs").iterdir():
        text = path.read_text(errors="replace")
        if "Traceback" in text and path.name.split("-")[0] not in ("trainer", "rank"):
            c.wrong("R4", f"{path.name} logged {text[text.index('Traceback') :][:1500]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="for how long faults are drawn")
    parser.add_argument(
        "--faults",
        default="",
        help="draw only from these, such as in_restore,disk, or the decks disks and clients",
    )
    parser.add_argument(
        "--mix", default="{}", help='JSON that overrides the seed\'s mix, such as {"resume": true}'
    )
    parser.add_argument(
        "--keep",
        type=Path,
        help="a new directory for the records and logs; otherwise only a failed run's are kept",
    )
    parser.add_argument("--judge", type=Path, help="only judge a directory that was kept")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        return record_run(
            options.inside,
            draw_mix(options.seed, json.loads(options.mix)),
            options.seconds,
            options.faults.replace(",", " ").split(),
        )
    root = (options.judge or options.keep or Path(tempfile.mkdtemp(prefix="headrace-check-"))).resolve()
    try:
        if not options.judge:
            root.mkdir(parents=True, exist_ok=True)
            private = [
                "unshare",
                *["--map-root-user"] * (os.getuid() != 0),
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--mount-proc",
                "--kill-child",
            ]
            argv = [*private, sys.executable, Path(__file__).resolve(), *sys.argv[1:], "--inside", root]
            subprocess.run(
                argv,
                env={**os.environ, "OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"},
                timeout=options.seconds + 1200,
                check=True,
            )
        verdict = judge.judge(judge.load(root / "records"))
    except Exception:  # which must not pass for a violation
        traceback.print_exc()
        print(json.dumps({"seed": options.seed, "error": "the check itself failed", "kept": str(root)}))
        return 2
    if verdict["violations"] or options.keep or options.judge:
        verdict["kept"] = str(root)
    else:
        shutil.rmtree(root)
    print(json.dumps(verdict))
    return 2 if "check" in verdict["violations"] else 1 if verdict["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
