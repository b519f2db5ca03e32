"""How much of its ring a bridge reserves. Whole arrays that meet fresh memory can miss the deadline.

A simulation knows its sizes in advance, but a bridge learns them as they come: particles multiply, some
kinds are only in some steps, and paired steps wait for their targets. So it reserves again as the need grows.
"""

from headrace.producer.whole import Awaited

STEPS = 2  # one on its way out, and one coming in
HEADROOM = 1.125  # so that slow growth does not reserve in every step


class Reservation:
    def __init__(self) -> None:
        self._awaited = Awaited()
        self._step = self._reserved = 0

    def to_reserve(self, step: int, puts: dict[str, tuple[int, int | None]]) -> int:
        """Before a step's puts, with each kind's bytes and `target_after`. 0 if there is room already."""
        if step < self._step:
            self._awaited = Awaited()
        self._step = step
        self._awaited.reach_all(step)
        need = STEPS * sum(nbytes for nbytes, _ in puts.values())
        need += self._awaited.nbytes
        for kind, (nbytes, target_after) in puts.items():
            if target_after:
                self._awaited.add(kind, step + target_after, nbytes)
        if need <= self._reserved:
            return 0
        self._reserved = int(HEADROOM * need)
        return self._reserved
