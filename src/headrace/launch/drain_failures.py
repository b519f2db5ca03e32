"""Which of a trainer's starts count against it in a drain: only those that achieved nothing.

Deaths are the price of finding samples that kill (stager/samples/fatal_puts.py), and a version is made
between any two of those trials. So a version is an achievement. But versions can be made of replays for ever,
and a drain must end. So unless some sample gets its fate, they count only for as long as a verdict takes.
"""

from dataclasses import dataclass
from typing import Any

from headrace.core.messages.samples import FATAL_RANKS, FATAL_TRIALS

# Two make a suspect, and one rank may fail all its trials before the others have theirs.
DEATHS_FOR_A_VERDICT = 2 + FATAL_TRIALS + FATAL_RANKS


@dataclass
class DrainFailures:
    """Of one trainer."""

    in_vain: int = 0  # starts in a row that achieved nothing
    version: int = 0  # the run's, at the latest failure
    settled: int = 0  # the samples that had been used or dropped by then
    undecided: int = 0  # failures since that last grew

    def note(self, status: dict[str, Any]) -> None:
        """`status` is the leader's. It is empty if none answers, or if this start never reached the run."""
        version, settled = self.version, self.settled
        if status:
            samples = status["samples"]
            version = max(version, status["version"])
            settled = max(settled, samples["used"] + sum(filter(None, samples["dropped"].values())))
        self.undecided = 0 if settled > self.settled else self.undecided + 1
        may_be_trial = version > self.version and self.undecided <= DEATHS_FOR_A_VERDICT
        self.in_vain = 0 if may_be_trial or not self.undecided else self.in_vain + 1
        self.version, self.settled = version, settled
