"""If the steps in which the ADIOS2 plugin runs out of time come alone among light ones, each loses the same part of the domain.

Promised: what is kept matches what was offered, by region too; where time is short "each kind keeps a like part of its
samples, whatever the order of the puts. So does each of a kind's puts".
Happens: every third step has the whole mesh, which takes longer to gather than half of `deadline_ms` (made small here; at the
default it takes about 1 GB). The others have one block. Of the whole meshes, the last blocks are never trained on.
Cause: a step's size is known only at its end, so `Turns::learn` (clients/adios2/turns.cpp) has blocks take turns only after two
steps running have run out of time. Until then they are copied in the order of the `Put`s.
"""

import subprocess
import sys
import time
from collections import Counter
from importlib.util import find_spec
from pathlib import Path

import _tools as tools

BLOCKS, HEAVY_STEPS, EVERY, WIDTH = 16, 20, 3, 1 << 19
XML = """<adios-config><io name="output"><engine type="plugin">
<parameter key="PluginName" value="headrace"/><parameter key="PluginLibrary" value="headrace_adios2"/>
<parameter key="reserve_mb" value="400"/><parameter key="kinds.fields.tile" value="1, 524288"/>
</engine></io></adios-config>"""


def simulate(scratch):
    sys.modules["torch"] = None
    import adios2
    import numpy as np

    block = np.ones((1, WIDTH), "f4")
    adios = adios2.Adios(str(Path(scratch, "adios2.xml")))
    tools.wait_for(Path(scratch, "go"))
    with adios2.Stream(adios.declare_io("output"), str(Path(scratch, "out.bp")), "w") as stream:
        for step in range(HEAVY_STEPS * EVERY):
            stream.begin_step()
            for row in range(1 if step % EVERY else BLOCKS):
                for name in "abcd":
                    stream.write(name, block, [BLOCKS, WIDTH], [row, 0], [1, WIDTH])
            stream.end_step()
            time.sleep(0.2)


def train(scratch):
    import torch

    import headrace

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for batch in trainer.batches(4):
        model(torch.ones(1)).sum().backward()
        with open(Path(scratch, "rows"), "a") as rows:
            samples = batch.kinds["fields"]
            print(*samples.position[samples.step % EVERY == 0, 0].tolist(), file=rows)
        trainer.step(torch.zeros(()))


def used_by_block(scratch, plugin, deadline_ms):
    import headrace

    (scratch / "adios2.xml").write_text(XML)
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), training=tools.me("train", scratch),
        env={"ADIOS2_PLUGIN_PATH": plugin},
        settings={"simulation": {"deadline_ms": deadline_ms}, "training": {"replay_share": 0}, "staging": {"stock": "memory"}},
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers"), "a trainer")
        (scratch / "go").touch()
        run.wait(60)
    if headrace.Ledger.open(scratch / "run").totals()["offered"] != (BLOCKS + EVERY - 1) * HEAVY_STEPS:
        raise tools.CannotTell((scratch / "run/logs/rank-0.log").read_text()[-500:])
    counts = Counter(int(row) for line in tools.lines(scratch / "rows") for row in line.split())
    return [counts[row] for row in range(BLOCKS)]


def judge(scratch):
    import numpy as np

    wheel, build = Path(find_spec("adios2").origin).parent, scratch / "build"
    options = ["-DHEADRACE_ADIOS2=ON", f"-DADIOS2_ROOT={wheel}", "-DCMAKE_BUILD_TYPE=Release"]
    subprocess.run(["cmake", "-S", "clients", "-B", build, *options], check=True, capture_output=True)
    subprocess.run(["cmake", "--build", build, "-j", "4"], check=True, capture_output=True)
    source, target, times = np.ones((4 * BLOCKS, WIDTH), "f4"), np.ones((4 * BLOCKS, WIDTH), "f4"), []
    for _ in range(5):
        began = time.monotonic()
        target[:] = source
        times.append(time.monotonic() - began)
    deadline_ms = 0.9e3 * min(times)  # so half of it is time for a part of a step
    blocks = used_by_block(scratch, build / "adios2", deadline_ms)
    if min(blocks) > 0.8 * HEAVY_STEPS or not sum(blocks):
        raise tools.CannotTell(f"time was not short, or too short: {blocks}")
    return sum(blocks[-4:]) < 0.4 * sum(blocks[:4]), (
        f"heavy steps of {HEAVY_STEPS} in which each block was used: {blocks}"
    )


tools.main(judge, simulate=simulate, train=train)
