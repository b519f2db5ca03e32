"""A script that is started by hand ends training on early: by its own choice, or by a failure."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import headrace
from headrace.launch.team import team_command
from tests.system.rig import ENV, PATIENCE_S
from tests.system.test_outstanding import Site

SCRIPT = """
import os, sys, torch, headrace
size, error, is_ok = int(sys.argv[1]), eval(sys.argv[2]), sys.argv[3] == "True"
mesh, model = headrace.team_mesh() if size > 1 else None, torch.nn.Linear(2, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01), mesh=mesh)
is_last = size == 1 or torch.distributed.get_rank() == size - 1
try:
    for batch in trainer.batches(4):
        trainer.backward(loss := model(batch["x"]).square().mean())
        trainer.step(loss)
        if is_last and headrace.status(os.environ["HEADRACE_RUN"]).get("training_on"):
            raise error
except type(error):
    trainer.close(ok=is_ok)
except headrace.HeadraceError:
    assert not (is_last or is_ok)
"""
SUCCEEDS = {
    (1, "ValueError()", True): True,
    (1, "ValueError()", False): False,
    (1, "KeyboardInterrupt()", False): False,
    (2, "ValueError()", True): True,
    (2, "ValueError()", False): False,
}


def succeeds(directory, size, error, is_ok):
    settings = {"simulation": {"ranks": 1}, "training": {"train_on_versions": 10**6}}
    with headrace.LocalRun(directory, settings=settings) as run:
        (site := Site(directory, run)).put(16)
        site.producer.close()
        command = team_command(size, [sys.executable, "-c", SCRIPT, str(size), error, str(is_ok)])
        env = os.environ | ENV | {"HEADRACE_RUN": str(directory), "HEADRACE_NODE": "stager-0"}
        subprocess.run(command, env=env, check=True, timeout=3 * PATIENCE_S)
        run.wait(3 * PATIENCE_S)
    seen = headrace.overview(directory)
    assert seen["succeeded"] or seen["verdict"]["code"] == "training_on_cut"
    return seen["succeeded"]


def test_a_close_in_an_except_ends_training_on_with_success_only_if_it_is_ok(tmp_path):
    """Side by side, since each run waits half a minute for another trainer."""
    with ThreadPoolExecutor(len(SUCCEEDS)) as pool:
        runs = {case: pool.submit(succeeds, tmp_path / str(at), *case) for at, case in enumerate(SUCCEEDS)}
    assert {case: run.result() for case, run in runs.items()} == SUCCEEDS
