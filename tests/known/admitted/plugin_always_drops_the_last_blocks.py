"""When the ADIOS2 plugin runs out of time, the same part of the domain is dropped in every step, or everything is.

Promised: what is kept matches what was offered, by region too; bias that a rank's own limits force is reported; where time
is short "each kind keeps a like part of its samples, whatever the order of the puts. So does each of a kind's puts".
Happens: a step that takes longer to gather than half of `deadline_ms` (made small here; at the default it takes about 1 GB).
Written block by block, the last blocks are never trained on, and the table of bias, which is by rank, cannot show it. Written variable by variable, as most
codes do, every block lacks its last variable, and nothing at all is kept, though there was time for a good part.
Cause: clients/adios2/blocks.cpp, `Blocks::copy`, copies in the order of the `Put`s until `stop_at`, and process.cpp, `Process::put`, drops a box with any late field.
"""

import subprocess
import sys
import time
from collections import Counter
from importlib.util import find_spec
from pathlib import Path

import _tools as tools

BLOCKS, STEPS, WIDTH = 16, 30, 1 << 19
XML = """<adios-config><io name="output"><engine type="plugin">
<parameter key="PluginName" value="headrace"/><parameter key="PluginLibrary" value="headrace_adios2"/>
<parameter key="reserve_mb" value="400"/><parameter key="kinds.fields.tile" value="1, 524288"/>
</engine></io></adios-config>"""


def simulate(scratch, order):
    sys.modules["torch"] = None
    import adios2
    import numpy as np

    block, puts = np.ones((1, WIDTH), "f4"), [(name, row) for name in "abcd" for row in range(BLOCKS)]
    adios = adios2.Adios(str(Path(scratch, "adios2.xml")))
    tools.wait_for(Path(scratch, "go"))
    with adios2.Stream(adios.declare_io("output"), str(Path(scratch, "out.bp")), "w") as stream:
        for _ in range(STEPS):
            stream.begin_step()
            for name, row in puts if order == "variables" else sorted(puts, key=lambda put: put[1]):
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
            print(*batch.kinds["fields"].position[:, 0].tolist(), file=rows)
        trainer.step(torch.zeros(()))


def used_by_block(scratch, plugin, order, deadline_ms):
    import headrace

    scratch.mkdir()
    (scratch / "adios2.xml").write_text(XML)
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch, order), training=tools.me("train", scratch),
        env={"ADIOS2_PLUGIN_PATH": plugin},
        settings={"simulation": {"deadline_ms": deadline_ms}, "training": {"replay_share": 0}, "staging": {"stock": "memory"}},
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers"), "a trainer")
        (scratch / "go").touch()
        run.wait(60)
    if headrace.Ledger.open(scratch / "run").totals()["offered"] != BLOCKS * STEPS:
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
    blocks, variables = (
        used_by_block(scratch / o, build / "adios2", o, deadline_ms) for o in ("blocks", "variables")
    )
    if min(blocks) > 0.8 * STEPS or not sum(blocks):
        raise tools.CannotTell(f"time was not short, or too short: {blocks}")
    return sum(blocks[-4:]) < 0.4 * sum(blocks[:4]) or sum(variables) < 0.2 * sum(blocks), (
        f"steps of {STEPS} in which each block was used: {blocks}; written variable by variable: {variables}"
    )


tools.main(judge, simulate=simulate, train=train)
