"""Under a loose umask, another user who reads the contact file before the bridge does can read the stream, and starve the run.

Promised (both pages of guarantees): "Without the run's secret, nobody on the same machine or network can read a model or a
sample".

What happens: the guide's openPMD program starts under the usual umask, in a directory that others may look in. Another user
copies its contact file before any bridge is up. The bridge then makes the file private and warns, but the copy still opens the
stream. That user gets every step bit for bit, and then holds one, so that the bridge gets no more.

Cause: SST asks a reader for nothing but what is in STREAM.sst, which the writer makes with its own umask. None of Headrace's code
runs before that, and `keep_private` (bridge/stream.py) cannot take back what has been read.

With `control`, the simulation runs under umask 077.
"""

import json
import os
import select
import subprocess
import sys
import time

from _common import NOBODY, CannotTell, headrace_command, main, times, until, workplace

SIMULATION = """
import os, time, zlib
import numpy as np
import openpmd_api as io

series = io.Series("sim.sst", io.Access.create_linear, "@openpmd.toml")
with open("fields", "a", buffering=1) as notes:
    for step in range(600):
        if os.path.exists("finish"):
            break
        iteration = series.snapshots()[step]
        rho, values = iteration.meshes["rho"], np.random.rand(64, 64).astype("f4")
        print(zlib.crc32(values), file=notes)
        rho.reset_dataset(io.Dataset(values.dtype, values.shape))
        rho[:, :] = values
        iteration.close()
        time.sleep(0.2)
series.close()
"""
WRITER = """
[adios2.engine.parameters]
RendezvousReaderCount = "1"
NetworkInterface = "lo"
QueueFullPolicy = "Discard"
QueueLimit = "2"
"""
BRIDGE = '[kinds.fields]\ntake = ["rho"]\ntile = [16, 16]\n[sst]\nNetworkInterface = "lo"\n'
TRAINING = """
import time, torch, headrace

model = torch.nn.Conv2d(1, 1, 3)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()))
with open("steps", "a", buffering=1) as log:
    for batch in trainer.batches(16):
        loss = model(batch["rho"][:, None]).square().mean()
        loss.backward()
        trainer.step(loss)
        print(time.time(), file=log)
"""
# The interpreter's own files may be out of that user's reach, so all is imported first.
STRANGER = f"""
import json, os, shutil, signal, sys, time, zlib
sys.modules["torch"] = None
import adios2, numpy
os.setgroups([])
os.setgid({NOBODY})
os.setuid({NOBODY})
signal.alarm(100)
if not os.access(sys.argv[1] + ".sst", os.R_OK):
    sys.exit(print("refused", flush=True))
shutil.copyfile(sys.argv[1] + ".sst", sys.argv[2] + ".sst")
print("copied", flush=True)
input()
library, seen = adios2.Adios(), []
io = library.declare_io("stranger")
io.set_engine("SST")
io.set_parameter("NetworkInterface", "lo")
stream = adios2.Stream(io, sys.argv[2], "r")
for _ in stream.steps():
    name = next(name for name in stream.available_variables() if name.endswith("rho"))
    seen.append(zlib.crc32(stream.read(name)))
    if len(seen) == 10:
        print(json.dumps(seen), flush=True)
        time.sleep(100)
"""


def check():
    import headrace

    if os.geteuid() != 0:
        raise CannotTell("only root can start a process as another user")
    with workplace() as place:
        for name, text in {
            "sim.py": SIMULATION,
            "train.py": TRAINING,
            "openpmd.toml": WRITER,
            "bridge.toml": BRIDGE,
        }.items():
            (place / name).write_text(text)
        os.chdir(place)
        quiet, umask = {"stderr": subprocess.DEVNULL}, 0o077 if "control" in sys.argv else 0o022
        processes = [writer := subprocess.Popen([sys.executable, "sim.py"], umask=umask, **quiet)]
        try:
            (theirs := place / "theirs").mkdir()
            os.chown(theirs, NOBODY, NOBODY)
            if not until((place / "sim.sst").exists, 60):
                raise CannotTell("the simulation did not open its stream")
            argv = [sys.executable, "-I", "-c", STRANGER, str(place / "sim"), str(theirs / "sim")]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
            processes.append(other := subprocess.Popen(argv, cwd="/", env={"HOME": "/"}, **pipes))
            if (said := other.stdout.readline()) == b"refused\n":
                return False, "the other user could not read the contact file"
            if not said:
                raise CannotTell("the other user's program ended early")
            bridge = headrace_command("bridge", "sim.sst", "bridge.toml")
            with headrace.LocalRun(
                place / "run", simulation=bridge, training=[sys.executable, "train.py"]
            ) as run:
                if not until(lambda: len(times(place, "steps")) > 10, 60):
                    raise CannotTell("the run did not begin to train")
                other.stdin.write(b"\n")
                said = select.select([other.stdout], [], [], 30)[0] and other.stdout.readline()
                if not said:
                    raise CannotTell("the other user's program said nothing")
                read = set(json.loads(said)) & set(map(int, (place / "fields").read_text().split()))
                if not read:
                    return False, "the other user could not open the stream"
                time.sleep(3)
                count = lambda: (
                    len((place / "fields").read_text().split()),
                    run.status()["samples"]["offered"] // 16,
                )  # noqa: E731
                before = count()
                time.sleep(10)
                made, offered = (now - then for now, then in zip(count(), before))
                (place / "finish").touch()
                ended = until(lambda: writer.poll() is not None, 10)
        finally:
            for process in processes:
                process.kill()
                process.wait()
            os.chdir("/")
    return True, (
        f"another user read {len(read)} steps bit for bit; while that user held one, {offered} of the next {made} steps reached "
        f"the run, and the simulation {'closed' if ended else 'had not closed after 10 s'}"
    )


main(check)
