"""An ordinary openPMD program hands over nothing until it ends, and by then most of its iterations are dropped.

Promised (README, docs/guides/adios2-and-openpmd.md): an openPMD program streams through the plugin with no change
of code, and (P1) a light load with no faults drops nothing.

The program opens `Series(name, Access.create)`, fills `series.iterations[n]` and closes each iteration, as in
openPMD-api's own first example. In the default, group-based encoding openPMD-api then calls `PerformPuts` for each
iteration, but `EndStep` only as the series closes. So the plugin keeps all the output in the rank's memory, and no
sample is trained on while the simulation runs. It also charges all iterations to one step's deadline: once 200 ms
of copying have added up, every later iteration is dropped as `deadline`. It prints nothing, and the run exits
with 0.

With HEADRACE_TEST_OPENPMD set (see tests/plugin/build-openpmd) this script runs openPMD-api itself. Otherwise it
makes the same calls to ADIOS2.

Cause: `Engine::PerformPuts` in clients/adios2/engine.cpp only copies. `put_frames` is called, and `process.spent_s` is
reset, only by `EndStep`, although `is_needed` sees each new iteration begin.
"""

import os

import _common as common

ITERATIONS = 200
KINDS = {"kinds.fields.take": "rho", "kinds.fields.tile": "1024, 1024", "reserve_mb": "64"}
OPENPMD = f"""
import json, time, numpy as np, openpmd_api as io
engine = {{"type": "plugin", "pretend_engine": "sst", "parameters": {common.PLUGIN | KINDS}}}
series = io.Series("sim.bp", io.Access.create, json.dumps({{"adios2": {{"engine": engine}}}}))
values = np.zeros((1024, 1024), "f4")
for step in range({ITERATIONS}):
    iteration = series.iterations[step]
    rho = iteration.meshes["rho"]
    rho.reset_dataset(io.Dataset(values.dtype, values.shape))
    rho.store_chunk(values)
    iteration.close()
    time.sleep(0.1)
series.close()
"""
SAME_CALLS = f"""
import sys, time, numpy as np, adios2
adios = adios2.Adios(sys.argv[1])
io = adios.declare_io("output")
for name, text in dict(openPMD="1.1.0", iterationEncoding="groupBased", meshesPath="meshes/").items():
    io.define_attribute("/" + name, text)
engine = io.open("sim.bp", adios2.bindings.Mode.Write)
engine.begin_step()
values = np.zeros((1024, 1024), "f4")
for step in range({ITERATIONS}):
    rho = io.define_variable(f"/data/{{step}}/meshes/rho", values, [1024, 1024], [0, 0], [1024, 1024])
    engine.put(rho, values, adios2.bindings.Mode.Deferred)
    engine.perform_puts()
    time.sleep(0.1)
engine.end_step()
engine.close()
"""


def check(tmp):
    env = {"ADIOS2_PLUGIN_PATH": common.build(tmp, plugin=True) / "adios2"}
    if from_source := os.environ.get("HEADRACE_TEST_OPENPMD"):
        env["PYTHONPATH"] = os.pathsep.join(filter(None, [from_source, os.environ.get("PYTHONPATH")]))
    xml = common.plugin_xml(tmp / "plugin.xml", output=KINDS)
    _, ledger, codes, logs = common.run(
        tmp, common.python(tmp, "sim.py", OPENPMD if from_source else SAME_CALLS, xml), env
    )
    if codes["rank-0"]:
        return 2, f"could not tell: {logs['rank-0'][-300:]}"
    if "headrace:" in logs["rank-0"]:
        return 0, f"the plugin refused the program: {logs['rank-0'][-200:]}"
    totals = ledger.totals()
    line = f"of {ITERATIONS} iterations of 4 MB, 0.1 s apart, {totals['used']} were used; dropped: {totals['dropped']}"
    return int(totals["used"] < 0.9 * ITERATIONS), line


common.main(check)
