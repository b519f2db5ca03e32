"""A real stager that is declared lost comes back in the same process, with its reservoirs alone."""

import os
import signal
import sys

import headrace
from tests.system.rig import ENV, until

STEPS, COUNT = 30, 16
SIMULATION = f"""
import headrace, numpy, time
with headrace.Producer() as out:
    for step in range({STEPS}):
        out.put(step, x=numpy.full(({COUNT}, 4), step, "f4"))
    time.sleep(600)
"""
TRAINING = """
import headrace, torch
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-6))
for batch in trainer.batches(8):
    (loss := model(batch["x"]).mean()).backward()
    trainer.step(loss)
"""
# Each incarnation notes how many the process still has, once it runs.
SITE = """
import gc, os, sys
if "stager" in sys.orig_argv:
    from headrace.stager.stager import Stager
    start = Stager.start
    def counting(*arguments):
        with open(os.environ["COUNTS"], "a") as file:
            print(sum(type(each) is Stager for each in gc.get_objects()), file=file)
        start(*arguments)
    Stager.start = counting
"""


def test_the_only_stager_sleeps_twice_and_then_saves_every_sample(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SITE)
    counts, directory = tmp_path / "counts", tmp_path / "run"
    with headrace.LocalRun(
        directory,
        simulation=[sys.executable, "-c", SIMULATION],
        training=[sys.executable, "-c", TRAINING],
        env=ENV | {"PYTHONPATH": f"{tmp_path}{os.pathsep}{ENV['PYTHONPATH']}", "COUNTS": str(counts)},
        settings={"staging": {"stock": "memory"}, "training": {"held_out_share": 0.2}},
    ) as run:

        def is_all_in_reservoirs():
            samples = run.status().get("samples", {})
            return samples.get("used", 0) + samples.get("held_out", 0) == STEPS * COUNT

        until(is_all_in_reservoirs)
        pid = run.pid("stager-0")
        for lives in 1, 2:
            os.kill(pid, signal.SIGSTOP)
            try:
                until(lambda lives=lives: run.status().get("lost_processes", 0) >= lives)
            finally:
                os.kill(pid, signal.SIGCONT)
            until(lambda: run.status().get("trainers") == 1)
        assert run.pid("stager-0") == pid and counts.read_text().split() == ["1"] * 3
        headrace.stop(directory)
    saved = [
        item for held_out in (False, True) for item in headrace.SavedSamples(directory, held_out=held_out)
    ]
    assert len({item["@id"] for item in saved}) == len(saved) == STEPS * COUNT
    assert all(item["x"].tolist() == [item["@id"].step] * 4 for item in saved)
