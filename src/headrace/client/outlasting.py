"""Whether a simulation's feeders go on for the attached runs when the first run closes.

They do if the simulation has a Slurm job of its own, since no close ends that. The job and its feeders
must agree on it, and neither may import the other.
"""

import os
from contextlib import suppress

from headrace.client.exits import is_stop_asked
from headrace.core.settings.attachments import wanting_samples
from headrace.core.settings.run import Run

LEAVE_VARIABLE = "HEADRACE_LEAVE_FILE"  # set by such a job, which makes that file when its simulation ends


def is_wanted_by_others(run: Run) -> bool:
    """`headrace stop` ends the stream for every run."""
    with suppress(OSError):
        return bool(wanting_samples(run.directory)) and not is_stop_asked(run.directory)
    return False


def outlasts_close(run: Run) -> bool:
    """For a feeder."""
    leave_file = os.environ.get(LEAVE_VARIABLE)
    return leave_file is not None and not os.path.exists(leave_file) and is_wanted_by_others(run)
