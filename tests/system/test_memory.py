"""A paused trainer holds a log's worth of old updates. Its stager's memory must not stay that high."""

import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import headrace
from tests.system.rig import ENV, until

MIB = 1 << 20
LOG_MIB = 24
KEPT_MIB = LOG_MIB - 1  # the updates for a replay, which soon fill their room if nothing is committed
# At rest a stager holds those, its log and 4 MiB. This level is fixed, and not 12 MiB over what is read
# before the pause, since a trainer that fell behind on a busy machine may have raised that for good.
RISEN = (KEPT_MIB + LOG_MIB + 16) * MIB
SIMULATION = """
import headrace, itertools, numpy, time
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=numpy.ones((8, 512), "f4"))
        time.sleep(0.03)
"""
TRAINING = """
import headrace, os, torch
from headrace.trainer.device import Device
Device.pins = os.environ["HEADRACE_NAME"] == "trainer-0"  # all that a stager can tell of a GPU
model = torch.nn.Linear(512, 512)  # 1 MiB
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-4))
for batch in trainer.batches(4):
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def shared_bytes(pid):
    """What the file holds, whoever has it mapped."""
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # a link that has just closed
            if "headrace-arena" in os.readlink(descriptor):
                return 512 * descriptor.stat().st_blocks
    raise AssertionError("the stager has no shared memory")


def level_before_a_pause(run, node):
    """Pauses that node's trainer until its stager's memory has risen by most of a log."""
    stager, trainer = run.pid(f"stager-{node}"), run.pid(f"trainer-{node}")
    before = shared_bytes(stager)
    os.kill(trainer, signal.SIGSTOP)
    try:
        until(lambda: shared_bytes(stager) > RISEN, "for memory to rise")
    finally:
        os.kill(trainer, signal.SIGCONT)
    return before


def see_all_train(run, versions):
    start = until(run.status).get("version", 0)
    until(lambda: (now := run.status()).get("trainers") == 3 and now["version"] > start + versions)


def launch(tmp_path, checkpoint_every_s):
    return headrace.LocalRun(
        tmp_path,
        simulation=[sys.executable, "-c", SIMULATION],
        training=[sys.executable, "-c", TRAINING],
        stagers=3,  # of two nodes, one would wait for the other's check
        trainers=3,
        env=ENV,
        settings={
            "staging": {"unseen_mb": 1, "reservoir_mb": 0.25},
            "training": {"update_log_mb": LOG_MIB, "checkpoint_every_s": checkpoint_every_s},
        },
    )


def test_kept_updates_give_way_to_later_ones_as_commits_come(tmp_path):
    with launch(tmp_path, 2) as run:
        see_all_train(run, 5 * LOG_MIB)
        for _ in range(3):
            version = run.status()["version"]
            until(lambda since=version: run.status().get("committed", 0) > since)
        most = (KEPT_MIB + LOG_MIB + 8) * MIB
        until(lambda: shared_bytes(run.pid("stager-1")) < most, "for memory to be at rest")


def test_what_a_pause_needed_goes_back_unless_a_trainer_pins(tmp_path):
    with launch(tmp_path, 3600) as run:
        see_all_train(run, 5 * LOG_MIB)
        level_before_a_pause(run, 0)  # first, so that it has had the longer to go back
        pinned = shared_bytes(run.pid("stager-0"))
        see_all_train(run, 30)
        usual = min(level_before_a_pause(run, 1), RISEN - 12 * MIB)
        until(lambda: shared_bytes(run.pid("stager-1")) < usual + 4 * MIB, "for memory to go back")
        see_all_train(run, 10)
        assert shared_bytes(run.pid("stager-0")) >= pinned
