"""With `simulation.ranks` at 0, a stop that falls between two members does not end an ensemble's own driver.

Promised (docs/reference/commands.md): after the close the launcher lets a rank work on only if it "had finished before a
stop", and kills "all others after 3 s".

What happens: a driver loops over `Producer(member=...)`, and is preparing its second member when `headrace stop` closes
the run. The launcher waits while it simulates the remaining members for nobody. With `control`, `simulation.ranks` is 3.

Cause: launch/reaper.py, `_did_its_part`: with no count of ranks, only those that are open at the close are unfinished, so
this driver looks like one that has finished.
"""

import sys

from _rig import Place, conclude, until

import headrace

DRIVER = """
import pathlib, sys, time, numpy as np, headrace
place = pathlib.Path(sys.argv[1])
for member in range(3):
    with headrace.Producer(member=member) as out:
        for step in range(125 if member else 10):
            out.put(step, x=np.ones((32, 4), "f4"))
            began = time.monotonic()
            while time.monotonic() < began + 0.1: pass
    (place / "between").touch()
    while not (place / "stopped").exists():
        time.sleep(0.05)
(place / "finished").touch()
"""
SETTINGS = {"simulation": {"ranks": 3 if "control" in sys.argv else 0, "ranks_per_member": 1}}

with Place() as place:
    simulation = [sys.executable, "-c", DRIVER, str(place.path)]
    training = [sys.executable, str(place.path / "train.py")]
    with headrace.LocalRun(
        place.path / "run", simulation=simulation, training=training, settings=SETTINGS
    ) as run:
        if not until(lambda: (place.path / "between").exists() and run.status().get("version", 0) > 2, 30):
            conclude(2, "The first member was not trained on.")
        code, said = place.run("stop", "run", timeout_s=20)
        if code != 0:
            conclude(2, f"The stop ended with {code}: {said}")
        (place.path / "stopped").touch()
        run.wait(20)
    if (place.path / "finished").exists():
        conclude(1, "After the stop, the launcher waited 25 s while the driver simulated two more members.")
conclude(0, "The stop ended the driver.")
