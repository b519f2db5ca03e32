"""One trainer. Any number may run, and come and go."""

import argparse
import time

import headrace
from headrace.examples.turbulence.surrogate import build


class Metronome:
    """Stands in for a larger model, by making each round take a known time.

    It beats by the wall clock, so that trainers keep together, and so the overload can be worked out.
    """

    def __init__(self, period_s: float) -> None:
        self._period_s, self._due = period_s, 0.0

    def wait(self) -> None:
        if self._period_s:
            time.sleep(max(0, self._due - time.time()))
            self._due = (time.time() // self._period_s + 1) * self._period_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--batch", type=int, default=128)
    parser.add_argument("--rounds", type=int, default=1000, help="how long the learning rate takes to decay")
    parser.add_argument("--round-ms", type=float, default=0, help="the least time that a round takes")
    options = parser.parse_args()
    metronome = Metronome(options.round_ms / 1e3)

    model, optimizer, scheduler = build(options.seed, options.rounds)
    trainer = headrace.Trainer(model, optimizer, scheduler, evaluate=lambda batch: model.loss(batch.kinds))
    for batch in trainer.batches(options.batch):
        loss = model.loss(batch.kinds)
        loss.backward()  # type: ignore[no-untyped-call]
        metronome.wait()
        trainer.step(loss)


if __name__ == "__main__":
    main()
