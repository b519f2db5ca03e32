"""With two bridges, a writer that opens its stream a second time has half of its domain lost without a word.

Promise (docs/guides/adios2-and-openpmd.md): "the samples are the same however many bridges and writers there
are", and "SST leaves steps out without a word. The ledger has them all the same". And P1 in
docs/reference/guarantees.md: "A light load with no faults drops nothing."

What happens: the writer has two phases, and opens and closes `sim` for each. One bridge reads both streams. Of
two bridges, only the first does: the second says `finished` at the first close. So all of the second phase
lacks the lower half of the mesh. No step is listed as skipped, the audit passes, and the launcher exits with 0.
With the argument `wait`, the second stream also has the guide's RendezvousReaderCount, the number of bridges.
By the code, the simulation should then hang in its second Open. That variant has not been run.

Cause: src/headrace/bridge/stream.py, `SstStream.is_opened_again`, is false for every bridge that has not started
the writer; and bridge/service.py, `run_bridge`, lets the first go on with its own share of the rows.

The control has one bridge.
"""

import shlex
import sys

import _rig

WRITER = """
import sys, time
import adios2, numpy as np

adios = adios2.Adios()
for phase, readers in enumerate(sys.argv[1:]):
    io = adios.declare_io(f"phase{phase}")
    io.set_engine("SST")
    io.set_parameters({"RendezvousReaderCount": readers, "NetworkInterface": "lo"})
    with adios2.Stream(io, "sim", "w") as stream:
        print("opened stream", phase, flush=True)
        time.sleep(3)  # any other bridge has time to join
        for step in range(10 * phase, 10 * phase + 10):
            stream.begin_step()
            stream.write("T", np.full((64, 64), step, "f4"), [64, 64], [0, 0], [64, 64])
            stream.write("n", step)
            stream.end_step()
            time.sleep(0.1)
    time.sleep(1)
"""
SETTINGS = 'step = "n"\n[kinds.fields]\ntake = ["T"]\ntile = [16, 16]\n[sst]\nNetworkInterface = "lo"\n'


def check(tmp):
    import headrace

    bridges = 1 if _rig.IS_CONTROL else 2
    (tmp / "bridge.toml").write_text(SETTINGS)
    writer = _rig.python(tmp, "sim.py", WRITER, bridges, bridges if "wait" in sys.argv else 1)
    bridge = [*_rig.HEADRACE, "bridge", "sim.sst", "bridge.toml", "--writer", shlex.join(writer)]
    got = _rig.run(tmp, bridge, "--ranks", bridges, timeout_s=60)
    first, second = (sum(s["step"] // 10 == phase for s in got.samples) for phase in (0, 1))
    if first != 160:
        return 2, f"the first stream gave {first} of 160 tiles: {got.output[-300:]} {got.rank_logs[-300:]}"
    if got.code is None:
        hangs = "opened stream 1" not in got.rank_logs
        return (
            1 if hangs else 2
        ), f"after 60 s the run has not ended; the writer is in its second Open: {hangs}"
    skipped, audit = headrace.Ledger.open(got.run).skipped_steps(), _rig.audit(got.run)[0]
    rows = sorted({s["position"][0] for s in got.samples if s["step"] >= 10})
    line = (
        f"the second stream gave {second} of 160 tiles, from the rows {rows}; {len(skipped)} gaps are listed, "
        f"the audit exits with {audit}, and the launcher with {got.code}"
    )
    return int(second < 160 and not len(skipped) and got.code == 0), line


_rig.main(check)
