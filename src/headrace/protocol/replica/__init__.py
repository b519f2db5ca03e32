"""One replica: the trainer's state machine, and its stager's session with it."""

from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class Outcome:
    """What became of a gradient.

    Attributes:
        status: `"applied"`; `"missed"`, if it is in no version, so that its samples are retried or reported;
            or `"refused"`, if it was not finite or the replica had gone wrong.
        number: Counts this trainer's calls of `step`, from 1.
        version: The version that it is in, or `None`.
    """

    status: Literal["applied", "missed", "refused"]
    number: int
    version: int | None = None

    @property
    def applied(self) -> bool:
        """Whether the status is `"applied"`."""
        return self.status == "applied"
