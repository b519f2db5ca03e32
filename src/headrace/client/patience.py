"""How long a process that was started by hand waits for a run that it cannot find.

A close that it has missed looks just like an outage, so the wait is long: `run.give_up_s`. It is counted in
looks, so a pause costs none of it. A launcher's processes wait for as long as the launcher does, which may be
for a job in a queue.
"""

import math
import os
import sys
from typing import NoReturn

from headrace.core.errors import GAVE_UP
from headrace.core.settings.run import JOINED_VARIABLE, Run

LOOK_EVERY_S = 1.0


class RunPatience:
    def __init__(self, run: Run, waiting_for: str = "") -> None:
        """`waiting_for` names what is missing, if not the keepers."""
        self.waiting_for = waiting_for or f"a keeper in charge, at {', '.join(run.config.run.keepers)}"
        self._limit_s = math.inf if JOINED_VARIABLE in os.environ else run.config.run.give_up_s
        self._waited_s = 0.0

    def look(self, is_in_vain: bool, every_s: float = LOOK_EVERY_S) -> None:
        """Only an unbroken row of looks in vain counts."""
        self._waited_s = self._waited_s + every_s if is_in_vain else 0.0

    @property
    def is_over(self) -> bool:
        return self._waited_s >= self._limit_s

    @property
    def complaint(self) -> str:
        return (
            f"Gave up after {self._limit_s:g} s of waiting for {self.waiting_for}: unless `headrace status` "
            "beside a keeper says that the run has closed, start this process again, or raise run.give_up_s."
        )

    def exit(self) -> NoReturn:
        print(self.complaint, file=sys.stderr)
        sys.exit(GAVE_UP)
