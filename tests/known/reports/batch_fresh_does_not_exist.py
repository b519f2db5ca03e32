"""docs/configuration.md says that "`batch.fresh` tells them apart", and a Batch has no such attribute.

What happens: AttributeError at the first batch. It is `batch.kinds[KIND].fresh`.

Cause: trainer/batch.py has `fresh` only on `Samples`.
"""

from pathlib import Path

from _rig import Place, conclude, last_lines, python

if "`batch.fresh`" not in Path("docs/configuration.md").read_text():
    conclude(0, "The document no longer names batch.fresh.")
with Place() as place:
    place.trainer("train.py", before="batch.fresh")
    code, said = place.run(
        "run", "run", "--simulation", python("simulate.py", 20), "--training", python("train.py")
    )
if code and "no attribute 'fresh'" not in said:
    conclude(2, f"The run gave {code}: {last_lines(said)}")
conclude(int(code != 0), f"Exit {code}: {last_lines(said, 2)}")
