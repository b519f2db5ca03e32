"""2028. Sparse pairs that always lie across the edge of two held-out stretches are hardly ever held out.

Promise (docs/configuration.md): `held_out_share` of the steps is held out.

What happens, by the draw that feeders and stagers go by: of the pairs of steps 99 and 100 of each hundred,
with a share of 0.1, a fifth is dropped and few are held out. The control has steps 100 and 101.

Cause: such a pair is held out only if both stretches are (core/samples.py).
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.samples import Holdout, PutId
    from headrace.core.settings.config import Config, TrainingSettings

    holdout = Holdout(Config(training=TrainingSettings(held_out_share=0.1, held_out_steps=10)))
    puts = [PutId(0, 1, step, "pairs", 1) for step in range(99 + CONTROL, 100_001, 100)]
    kept = [put for put in puts if not holdout.splits(put, 1, 1)]
    held_out = sum(put in holdout for put in kept)
    return held_out < 50, f"of {len(puts)} pairs, {held_out} are held out and {len(puts) - len(kept)} dropped"


main(check)
