"""A feeder that slept through the old run's close stops the new run, long after it has commits.

The promises: "Once the new run has a commit, it turns away any process that slept through the old one's close"
(docs/guides/machines.md); and one keeper of three may come back with an empty disk (R1).

What happens: the old feeder is turned away, but never ends, and goes on dialling. Later one keeper of the new
run comes back with an empty disk. If the feeder reaches it before its peers do, the leader steps down, and no keeper
leads again, though the old feeder has been killed.
In the control, the old feeder is killed first. With `restart`, the keeper keeps its disk.

The cause: only `Keeper.on_message` asks `is_of_another_run`, and by that keeper's own pointer, which has no
commit yet. `Peers._hear` (protocol/log/peers.py) and the election take the word that it passes on with no such
question, and nobody drops it once the founding is known.
"""

import shutil
import signal
import sys
import time

from _rig import CONTROL, HEADRACE, main, until, within


def segments(c):
    from headrace.core.records import CommitPointer

    return CommitPointer.from_json((c.run / "keeper-0/head.json").read_bytes()).segment.number


def judge(c):
    c.begin(1, keepers=3, checkpoint_every_s=0.2, lost_after_s=2)
    old = until(120, lambda: (n := segments(c)) > 200 and n, "a longer ledger than the new run's")
    c.signal(signal.SIGSTOP, "feeder")
    c.kill("simulation")
    c.command("stop", "--patience-s", "1")
    others = ["keeper-0", "keeper-1", "keeper-2", "stager-n0", "trainer-n0"]
    until(60, lambda: not any(map(c.is_alive, others)), "the old run to end")

    (new := c.folder / "new").mkdir()
    shutil.copy(c.run / "secret", new)
    settings = (c.run / "run.toml").read_text()
    (new / "run.toml").write_text(settings.replace("checkpoint_every_s = 0.2", "checkpoint_every_s = 30"))
    c.run, c.env["HEADRACE_RUN"], began = new, str(new), time.time()
    for k in range(3):
        c.keeper(k)
    c.start("new-feeder", [*HEADRACE, "feeder", c.run], HEADRACE_NODE="sim2")
    c.start("simulation", c.processes["simulation"].args, HEADRACE_NODE="sim2")
    c.stager("n0")
    c.trainer("n0")
    until(120, lambda: len(c.notes("step", since=began)) > 10, "the new run to train")
    c.signal(signal.SIGCONT, "feeder")
    woken = time.time()
    until(20, lambda: c.contributors(since=woken + 3), "the new run to train beside the old feeder")
    if CONTROL:
        c.kill("feeder")

    for _ in range(3):  # the feeder must reach it before its peers' pointer does
        c.kill("keeper-2")
        time.sleep(1)
        if "restart" not in sys.argv:
            shutil.rmtree(c.run / "keeper-2", ignore_errors=True)
        c.keeper(2)
        time.sleep(7)
    print(f"segments: {old} old, {segments(c)} new; the old feeder lives: {c.is_alive('feeder')}")
    c.kill("feeder")
    killed = time.time()
    if within(15, lambda: c.contributors(since=killed + 2)):
        return False, "the new run trains on"
    until(10, lambda: "The feeder" in c.status()["error"], "a version, or an error")
    return True, f"no version in the 15 s since the old feeder was killed: {c.status()['error']}"


main(judge)
