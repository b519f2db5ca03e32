"""A trainer that sees no keeper's directory fails at a normal close, if its stager has missed that.

Promised: "A loop that ends by itself leaves the run's final version in the model."
Happens: a node has only a copy of run.toml and the secret. Its stager is paused while the run closes. The trainer raises.
Cause: the keepers have exited, so nobody is left who could name the final version, or give it.
"""

import shutil
import signal
import time

import _tools as tools
import numpy as np

import headrace


def simulate():
    with headrace.Producer() as out:
        for step in range(10_000):
            out.put(step, x=np.ones((64, 1)))
            time.sleep(0.1)


def judge(scratch):
    directory, far = scratch / "run", scratch / "far"
    settings = {"run": {"lost_after_s": 2.0}, "training": {"wait_for_node_s": 1.0}}
    with tools.Processes() as processes:
        programs = {"simulation": tools.me("simulate"), "training": tools.me("train")}
        with headrace.LocalRun(directory, settings=settings, **programs) as run:
            far.mkdir(0o700)
            for name in ("run.toml", "secret"):
                shutil.copy(directory / name, far)
            stager = processes.start([*tools.HEADRACE, "stager", far, "--node", "far", "--host", "127.0.0.1"])
            trainer = processes.start(tools.me("train"), {"HEADRACE_RUN": str(far), "HEADRACE_NODE": "far"})
            tools.until(lambda: run.status().get("trainers") == 2, "both trainers")
            version = run.status().get("version", 0)
            tools.until(lambda: run.status().get("version", 0) > version + 20, "some training")
            stager.send_signal(signal.SIGSTOP)
            headrace.stop(directory)
            run.wait(60)
        stager.send_signal(signal.SIGCONT)
        tools.until(lambda: trainer.poll() is not None, "the trainer to end")
        return trainer.returncode != 0, f"the trainer exited with {trainer.returncode}"


tools.main(judge, simulate=simulate, train=tools.train_plainly)
