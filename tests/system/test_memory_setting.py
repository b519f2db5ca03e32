"""`memory_mb` and its default, on real processes, as the kernel counts their memory."""

import sys

import psutil
import pytest

import headrace
from headrace.core.settings.memory_budget import PROCESS_BYTES
from tests.system.rig import ENV, until
from tests.system.test_memory import MIB, shared_bytes

SIMULATION = """
import headrace, itertools, numpy, sys, time
x = numpy.ones((int(sys.argv[1]), 1 << 14), "f4")  # 64 kB a sample
with headrace.Producer() as out:
    for step in itertools.count():
        out.put(step, x=x)
        time.sleep(0.05)
"""
TRAINING = """
import headrace, sys, torch
model = torch.nn.Linear(int(sys.argv[1]), 1024)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()))
for batch in trainer.batches(32):
    loss = model(batch["x"][:, : model.in_features]).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def launch(directory, samples, width, **options):
    simulation, training = [sys.executable, "-c", SIMULATION], [sys.executable, "-c", TRAINING]
    return headrace.LocalRun(
        directory,
        simulation=[*simulation, str(samples)],
        training=[*training, str(width)],
        env=ENV,
        **options,
    )


def buffers(run):
    return headrace.overview(run.directory).get("buffers") or {"unseen": {"mb": 0}, "reservoir": {"mean": 0}}


def test_a_flooded_stager_stays_within_the_setting(tmp_path):
    with launch(tmp_path, 512, 256, settings={"staging": {"memory_mb": 320}}) as run:
        until(lambda: buffers(run)["reservoir"]["mean"] > 0.9, "for the reservoir to fill")
        own = psutil.Process(stager := run.pid("stager-0")).memory_info()
        assert 160 * MIB < own.rss - own.shared + shared_bytes(stager) < 320 * MIB


def test_stagers_divide_their_machine_and_a_light_load_touches_little_of_it(tmp_path):
    with launch(tmp_path, 1, 1, stagers=2, trainers=2) as run:
        until(lambda: run.status().get("version", 0) > 3 and buffers(run)["unseen"]["mb"], "for training")
        assert buffers(run)["unseen"]["mb"] * MIB < psutil.virtual_memory().total / 2 / 2 / 2
        assert shared_bytes(run.pid("stager-0")) < 32 * MIB


@pytest.mark.parametrize(("width", "by_weights_alone"), [(8192, True), (2048, False)])
def test_a_model_that_cannot_fit_is_refused_at_the_start(tmp_path, width, by_weights_alone):
    with launch(tmp_path, 1, width, settings={"staging": {"memory_mb": 160}}) as run:
        until(lambda: run.exit_codes().get("trainer-0"), "for the trainer to fail")
        log = (tmp_path / "logs/trainer-0.log").read_text()
        assert "raise staging.memory_mb from 160" in log
        assert ("in __init__" in log) == by_weights_alone
        assert run.status().get("version", -1) == -1


def test_large_batches_take_their_room_from_the_buffers_and_are_cut_to_fit(tmp_path):
    training = TRAINING.replace("batches(32):", "batches(4096):\n    print(batch['x'].nbytes, flush=True)")
    with headrace.LocalRun(
        tmp_path,
        simulation=[sys.executable, "-c", SIMULATION, "512"],
        training=[sys.executable, "-c", training, "1"],
        env=ENV,
        settings={"staging": {"memory_mb": 320}},
    ) as run:
        until(lambda: run.status().get("version", 0) > 20, "for training")
        until(lambda: buffers(run)["unseen"]["mb"], "for the buffer's size")
        lines = (tmp_path / "logs/trainer-0.log").read_text().splitlines()
        batch_bytes = max(int(line) for line in lines if line.isdigit())
        assert batch_bytes > 16 * MIB
        room_mb = (320 - (PROCESS_BYTES + 5 * batch_bytes) / MIB) / 2  # the reservoir is as large
        until(lambda: 0 < buffers(run)["unseen"]["mb"] < room_mb, "for a report from after that batch")
        assert "raise staging.memory_mb" in (tmp_path / "logs/stager-0.log").read_text()


def test_a_sample_that_the_setting_has_no_room_for_is_dropped_as_such_and_training_goes_on(tmp_path):
    huge = 'out.put(step, x=x)\n        out.put(step, "huge", x=numpy.ones((1, 4 << 20), "f4"))'
    with headrace.LocalRun(
        tmp_path,
        simulation=[sys.executable, "-c", SIMULATION.replace("out.put(step, x=x)", huge), "32"],
        training=[sys.executable, "-c", TRAINING, "1"],
        env=ENV,
        settings={"staging": {"memory_mb": 200}},
    ) as run:
        until(lambda: run.status().get("version", 0) > 3, "for training")
        until(lambda: "samples too large" in str(headrace.overview(tmp_path)), "for the finding")
        assert "A sample of 16.0 MB is dropped" in (tmp_path / "logs/feeder-0.log").read_text()
