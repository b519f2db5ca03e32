"""A run of an older Headrace is resumed after its scheduler has begun to anneal a dictionary of the script's.

Promised: a scheduler of the user's works as in plain PyTorch.
Happens: the scheduler anneals a copy, and the script goes on reading the first value, as it did before the upgrade.
Cause: an older state does not say whether that dictionary was annealed or exchanged for another (journal/bugs/bug-534-*.md).
`control` resumes before the annealing begins.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.trainer.test_like_pytorch import ramped, saved_by_an_older_headrace

steps = 2 if "control" in sys.argv else 6
script = ramped()
(replica := script.replica()).load(saved_by_an_older_headrace(steps))
script.train(range(steps, 9), replica)
read, annealed = script.weights["physics"], script.scheduler.weights["physics"]
print(f"the script reads {read}, and its scheduler has annealed it to {annealed}")
sys.exit(int(read != annealed))
