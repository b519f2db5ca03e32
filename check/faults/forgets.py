"""The user forgets some steps with `headrace forget`, while something dies, and may retrain afterwards."""

import subprocess
import time

from check.cluster.cluster import HEADRACE, Cluster
from check.faults.retrains import retrain
from check.records import now, until


def forget(c: Cluster) -> None:
    if not (c.in_step() and (latest := c.seen.latest.get(c.ranks[0].name)) and latest.get("step", 0) > 4):
        return
    last = latest["step"] - 3 if c.random.random() < 0.5 else c.random.randrange(latest["step"] - 3)
    first, current = max(0, last - c.random.randrange(8)), c.random.random() < 0.5
    member = 0 if c.mix["members"] else None
    argv = [*HEADRACE, "forget", str(c.run), "--steps", f"{first}-{last}", *["--current"] * current]
    argv += [] if member is None else ["--member", str(member)]
    named = {"first": first, "last": last, "member": member, "current": current, "asked_at": now()}
    c.record("forgetting", **named)
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
        time.sleep(c.random.uniform(0, 4))
        if victims := c.random.choice([[], [], [c.leader()], [c.random.choice(c.stagers)]]):
            c.kill(victims)
        until(lambda: command.poll() is not None, 90)
        command.kill()
        said = command.communicate()[0]
    if command.returncode == 0:
        c.record("forgot", **named, v=c.seen.version)
    is_told = command.returncode == 0 or (member is not None and "has put none" in said)
    c.expect("Q20", is_told, f"steps {first} to {last} could not be forgotten: {said}")


def forget_and_retrain(c: Cluster) -> None:
    forget(c)
    retrain(c)
