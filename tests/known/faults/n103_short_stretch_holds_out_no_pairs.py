"""N103. A run of an earlier release whose held-out stretch is too short holds out almost no new pairs.

Promise (docs/configuration.md): `held_out_share` of the steps is held out.

What happens, by the draw that feeders and stagers go by: with single steps held out, as format 5 allowed, hardly
a pair is held out. The control has stretches of 20.

Cause: a pair is held out only if all its steps are, and a run cannot change its stretch (core/samples.py).
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.samples import Holdout, PutId
    from headrace.core.settings.config import Config, TrainingSettings

    training = TrainingSettings(
        held_out_share=0.1, held_out_steps=20 if CONTROL else 1, held_out_draw="lattice"
    )
    holdout, puts = (
        Holdout(Config(training=training)),
        [PutId(0, 1, step, "pairs", 1) for step in range(2000)],
    )
    held_out = sum(put in holdout and not holdout.splits(put, 1, 1) for put in puts)
    return held_out < 100, f"of {len(puts)} pairs, {held_out} are held out"


main(check)
