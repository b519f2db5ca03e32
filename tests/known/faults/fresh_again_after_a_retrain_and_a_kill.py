"""4002. After a retrain and a kill, samples whose new use survives come as fresh once more.

Promise (docs/protocol.md, I13): a sample is fresh at most once in any version's history.

What happens, with real buffers and files in one process: the second job retrains from scratch, uses the saved
samples again, commits, and is killed. The third serves them as fresh. In the control, the second job closes.

Cause: a stager learns a sample's uses from the save, which was written before them.
"""

from random import Random

from _rig import CONTROL, main


def check(top):
    from headrace.launch.rundir import create_run
    from tests.histories.in_process import Job

    create_run(top, {})
    with Job(top, 1, Random(0)) as job:
        job.train(range(8))
        job.drain()
    with Job(top, 1, Random(1)) as job:
        job.retrain(None)
        while job.nodes[0].buffer.undone.samples:
            job.round()
        job.stop() if CONTROL else job.commit()
    with Job(top, 1, Random(2)) as job:
        job.drain()
    again = sum(is_fresh for _, batch in job.batches for _, is_fresh in batch)
    return again > 0, f"{again} samples whose use survives were served as fresh"


main(check)
