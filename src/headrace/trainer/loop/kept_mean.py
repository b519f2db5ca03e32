"""Keeps a round's mean when the stager dies with it, and hands it to the next (I9).

A version may be decided on that stager's word after its death, and no other stager need have the mean. But
the trainer still has the dead one's memory. The next stager holds what it is given against the decision.
"""

from collections.abc import Callable

from headrace.core.columns import Bytes, checksum
from headrace.core.host import NOTHING
from headrace.core.messages import Dismiss, Keep, KeptMean, Load, MeanWhole, Message, Update


class MeanKeeper:
    def __init__(self) -> None:
        self.copies = True  # in a team, only the captain's bytes are sent
        self._lent: tuple[MeanWhole, Bytes] | None = None
        self._kept: tuple[KeptMean, Bytes] | None = None

    def note(self, message: Message, memory: Bytes) -> None:
        if isinstance(message, MeanWhole):
            self._lent = message, memory[message.offset : message.offset + message.nbytes]
        elif isinstance(message, Update | Load | Keep | Dismiss):
            self._lent = self._kept = None

    def keep(self) -> None:
        """Call it before hanging up."""
        lent, self._lent = self._lent, None
        if lent:
            whole, mean = lent[0], lent[1].copy() if self.copies else NOTHING
            self._kept = KeptMean(checksum(mean), whole.base, whole.slices), mean

    def hand_over(self, send: Callable[..., None]) -> None:
        if self._kept:
            send(*self._kept)
