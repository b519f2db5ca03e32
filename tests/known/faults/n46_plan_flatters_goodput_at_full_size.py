"""N46. `headrace plan` gives a far higher goodput than was measured at full size.

Promise (docs/guides/sizing.md): the planner predicts a job's goodput.

What happens: it is given the job and the measured links of a run on 508 nodes with 10 M parameters, and is held
against what that run made (journal/planning.md). The control is the run on 512 nodes with 1 M.

Cause: the model (cli/plan.py) has no opening flood, which took half of that run's window.
"""

from _rig import CONTROL, main

from headrace.cli.plan import predict
from headrace.cli.plan_round import Job, Network
from headrace.core.settings.config import Config

NODES, PARAMETERS, MEASURED_MB_S = (512, 10**6, 4.18) if CONTROL else (508, 10**7, 1.03)
MOST_ERROR = 0.2  # the model is within this of every other run on separate machines


def check(top):
    job = Job(8 * NODES, 1, 6.3e6, 2.0, 65536, NODES, PARAMETERS, 128, 0.5, layers=1, is_whole=False)
    predicted = predict(Config(), job, Network(90e6, 0.002, 41e6)).goodput_mb_s / NODES
    error = predicted / MEASURED_MB_S - 1
    return abs(error) > MOST_ERROR, f"{predicted:.2f} MB/s a trainer, for {MEASURED_MB_S}: {error:+.0%}"


main(check)
