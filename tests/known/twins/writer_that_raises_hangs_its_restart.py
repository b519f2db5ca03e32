"""With two bridges, a simulation that fails by an exception is started again, and then hangs for ever in its Open.

Promise (docs/guides/adios2-and-openpmd.md): "A writer may close its stream while it fails, as a Python `with` block
does", the ledger says `aborted` if "the writer died or failed", and "The run waits for a new bridge in place of one
that did not finish. `headrace run` starts one with `--restart-ranks`". The guide gives `RendezvousReaderCount` = the
number of bridges.

What happens: the writer raises after step 10, and so closes its stream. The first bridge learns the exit status and
aborts. The second says `finished` and exits with 0, so it is not started again. The restarted writer waits for two
readers, and only one ever comes. The launcher goes on printing "Healthy; the bottleneck is the simulation". In the
control the writer is killed at the same step: both bridges are started again, and the run ends well.
With the argument `one`, the writer waits for one reader only. It then goes on, and half of the mesh is lost.

Cause: src/headrace/bridge/service.py, `run_bridge`: "the others finish with the stream", without waiting for the
first bridge's word on how the writer ended.
"""

import sys

import _rig

WRITER = (
    _rig.OPENING
    + f"""
first = 8 if os.path.exists("checkpoint") else 0
print("starts at", first, flush=True)
with adios2.Stream(io, "sim", "w") as stream:
    print("has opened at", first, flush=True)
    time.sleep(3)  # any other bridge has time to join
    for step in range(first, 20):
        stream.begin_step()
        stream.write("T", np.full((64, 16), bool(first), "f4"), [64, 16], [0, 0], [64, 16])
        stream.write("step", step)
        stream.end_step()
        time.sleep(0.1)
        if step == 10 and not first:
            open("checkpoint", "w").close()
            if {_rig.IS_CONTROL}:
                os.kill(os.getpid(), 9)
            raise RuntimeError("The solver did not converge.")
"""
)


def check(tmp):
    kinds, sst = (
        {"f": {"take": ["T"], "tile": [16, 16]}},
        {"RendezvousReaderCount": "1"} if "one" in sys.argv else {},
    )
    got = _rig.through_bridge(
        tmp, WRITER, kinds, "--restart-ranks", top={"step": "step"}, bridges=2, sst=sst, timeout_s=55
    )
    before, after = (sum(s["fields"]["T"][0, 0] == start for s in got.samples) for start in (0, 1))
    if before != 44 or "starts at 8" not in got.rank_logs:
        return 2, f"the first start gave {before} of 44 tiles, or there was no second; {got.gist()}"
    if got.code is None:
        hangs = "has opened at 8" not in got.rank_logs
        return (1 if hangs else 2), (
            f"after 55 s the restarted writer is still in its Open: {hangs}, and gave {after} of 48 tiles; "
            f"the launcher says {got.output.strip().splitlines()[-1].partition('. ')[2]!r}"
        )
    return int(
        after < 48
    ), f"the restarted writer gave {after} of 48 tiles; the launcher exits with {got.code}"


_rig.main(check)
