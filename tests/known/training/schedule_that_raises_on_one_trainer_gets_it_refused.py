"""A trainer is refused whose schedule's function only keeps a record that its peers do not (bug 533).

Promised: trainers with the same model and settings are admitted beside each other.
Happens: one trainer notes each factor in a table that is as long as its run. Its fingerprint is not its peer's.
Cause: trainer/optimizer/dry_run.py calls a copy of the function at steps beyond that table, where it raises and so has no value.
With `control`, the note is made in a function of its own.
"""

import os
import sys

sys.path.insert(0, os.getcwd())

from torch.optim.lr_scheduler import LambdaLR

from tests.trainer.test_like_pytorch import scheduled


def spec(keeps_record):
    table = [0.0] * 100

    def note(step):
        table[step] = 1 / (1 + step)

    def factor(step):
        if keeps_record and "control" in sys.argv:
            note(step)
        elif keeps_record:
            table[step] = 1 / (1 + step)
        return 1 / (1 + step)

    return scheduled(lambda optimizer: LambdaLR(optimizer, factor)).replica().spec


is_refused = spec(True) != spec(False)
print(f"the trainer that keeps a record would be {'refused' if is_refused else 'admitted'}")
sys.exit(int(is_refused))
