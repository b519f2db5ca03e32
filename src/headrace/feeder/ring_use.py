"""How much of a ring one run ties up, and so whether its samples can afford to wait for a stager's gate."""

from dataclasses import dataclass

SPARE_SHARE = 0.5  # of a ring, or a step if that is more


@dataclass(slots=True)
class RingUse:
    """Of its bytes, or of its slots. A put counts in full until all of it is given back."""

    held: int = 0
    _step: tuple[int, int] | None = None  # with its incarnation
    _in_step: int = 0
    _in_step_before: int = 0

    def take(self, step: tuple[int, int], amount: int) -> None:
        if step != self._step:
            self._step, self._in_step_before, self._in_step = step, self._in_step, 0
        self._in_step += amount
        self.held += amount

    def give_back(self, amount: int) -> None:
        self.held -= amount

    def is_tight(self, room: float) -> bool:
        return self.held > max(0.0, room - max(SPARE_SHARE * room, self._in_step, self._in_step_before))
