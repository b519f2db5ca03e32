"""4021. Saved pairs of a kind that a job never puts are not replayed until its drain.

Promise (docs/reference/guarantees.md): "A resume after an orderly close replays and evaluates on the whole run so far."

What happens: a job saves pairs, and the next puts only another kind. In the control it puts the pairs' kind too.

Cause: the kind may yet be declared with another horizon, so stager/past/outdated.py leaves its pairs out.
"""

from _rig import CONTROL, main


def check(top):
    from random import Random

    from headrace.launch.rundir import create_run
    from tests.histories.in_process import SCHEMA, Job
    from tests.histories.test_histories import ONE, train

    (run := top / "run").mkdir(0o700)
    create_run(run, {})
    train(Job(run, 1, random := Random(0)), range(4), ONE)
    with Job(run, 1, random) as job:
        node = job.nodes[0]
        for step in range(4, 12):
            node.view.clock = node.view.host.now = lambda now=10.0 * step: now
            node.add(step, ONE, 1.0) if CONTROL else node.add(step, SCHEMA, 1.0, kind="plain")
        job.train([])
        replays = sum(step < 4 for _, batch in job.batches for (step, _), _ in batch)
        job.stop()
    return not replays, f"{replays} of the first job's samples were replayed in the second"


main(check)
