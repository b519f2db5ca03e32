"""A new run in the place of one whose simulation is still running."""

import os
import shutil
import subprocess

import headrace
from tests.cli.programs import simulation, training
from tests.system.rig import until

# It waits for no receipt: a put that is on its way as the first run ends is lost, and never turns `staged`.
STEADY = "out = headrace.Producer()\n"
STEADY += "for step in range(9000): out.put(step, x=np.ones((8, 2), 'f4')); time.sleep(0.1)"


def test_it_says_why_it_gets_no_samples_and_gets_them_with_the_old_settings_and_secret(tmp_path):
    directory, old = tmp_path / "run", tmp_path / "old"
    env = os.environ | {"HEADRACE_RUN": str(directory), "HEADRACE_NODE": "feeder-0"}
    with headrace.LocalRun(directory) as run:
        rank = subprocess.Popen(simulation(producers=0, then=STEADY), env=env)
        until(lambda: run.status().get("ranks"))
    try:
        directory.rename(old)
        with headrace.LocalRun(directory):
            until(lambda: "of another run" in headrace.overview(directory)["verdict"]["sentence"])
        shutil.rmtree(directory)
        directory.mkdir()
        for name in "run.toml", "secret":
            shutil.copy(old / name, directory)
        with headrace.LocalRun(directory, training=training(batch=8)) as run:
            until(lambda: run.status().get("samples", {}).get("used"))
            headrace.stop(directory)
        assert headrace.Ledger.open(directory).audit() == []
    finally:
        rank.kill()
        rank.wait()
