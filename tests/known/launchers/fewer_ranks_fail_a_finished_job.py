"""A simulation that is restarted on fewer nodes finishes, and the job says that it failed.

Promise (docs/guides/slurm.md): "A simulation node fails: Restarts the simulation with a spare, or within
`--min-simulation-nodes`", and "The simulation has finished when `srun` and every task have exited with 0."

What happens: of three coupled ranks, the middle one's node loses power. Its neighbours raise, as ranks do whose
peer has gone, and so abort their Producers. The job restarts the simulation with two ranks, which finish and are
trained on. The job is FAILED: "The simulation failed: rank 2 aborted its Producer". In the control a spare takes
the node's place, and the job is COMPLETED.

Cause: `Launch._failure_in_ledger` (launch/record.py) judges each rank's latest life in the launch, though rank
2's belongs to a start of the simulation that a later one, with a higher HEADRACE_START, has replaced.
"""

from _rig import CONTROL, cluster, main, need, python

# Each rank shows a sign of life at each step, and fails if another has shown none for 4 s.
COUPLED = """
import os, pathlib, time, numpy as np, headrace
restarts = int(os.environ["HEADRACE_RESTARTS"])
try:
    with headrace.Producer() as out:
        for step in range(20 if restarts else 100000):
            pathlib.Path(f"alive-{restarts}-{out.rank}").touch()
            if any(time.time() > sign.stat().st_mtime + 4 for sign in pathlib.Path().glob(f"alive-0-*")) and not restarts:
                raise ConnectionError("a neighbour has gone")
            x = np.random.default_rng([out.rank, step]).standard_normal((16, 4)).astype("f4")
            out.put(step, x=x, y=np.sin(x).sum(1, keepdims=True))
            time.sleep(0.1)
finally:
    time.sleep(0.5)  # it closes its files
"""


def test():
    nodes, remedy = (5, ("--spare-nodes", 1)) if CONTROL else (4, ("--min-simulation-nodes", 2))
    with cluster(nodes) as site:
        site.write("coupled.py", COUPLED)
        job = site.submit(nodes, *remedy, "--simulation", python("coupled.py"))
        site.await_training()
        need(lambda: site.status().get("ranks") == 3, 30, "three ranks")
        site.power_off("node2")
        need(lambda: "a neighbour has gone" in site.read("run/logs/simulation.log"), 30, "the ranks to fail")
        site.run("scontrol", "update", "nodename=node2", "state=down", "reason=silent")
        state = site.await_end(job, 120)
        if state not in ("COMPLETED", "FAILED") or "HEADRACE_RESTARTS=1" not in site.output(job):
            raise RuntimeError(f"the job is {state}")
        return (
            state == "FAILED",
            f"the restarted simulation finished, and the job is {state}: {site.last_words(job)}",
        )


main(test)
