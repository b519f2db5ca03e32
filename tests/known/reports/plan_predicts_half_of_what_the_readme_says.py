"""The README says that `headrace plan` predicts 41% of the stream for its main case. The command predicts 20%.

Promise: "Of the 300 GB/s, `headrace plan` predicts 41% for 1 M parameters and 50 ms a step" (README.md), "for batches
of 512 samples of 64 KB, half of them replayed, and links of 25 Gbit/s" (docs/performance.md).

What happens: with just those options the command prints "dropped 80.1%". It also says "The links limit the round",
though its round takes 94.5 ms on links of 25, 100 and 10,000 Gbit/s alike. The output in docs/guides/sizing.md is out
of date too (642 MB/s for 605). With `control`, the README's other figure is compared, for 100 M parameters.

Cause: nothing compares the documents with the command. Its round jumps from 23 ms at 64 trainers to 101 at 256, along
with the number of slices; which change did that is not traced. The advice is from cli/plan.py, `predict`, which
blames the links whenever int8 would be quicker.
"""

from _rig import *

README = Path("README.md").read_text()


def check():
    found = re.search(r"predicts ([\d.]+)% for 1 M parameters.*? and ([\d.]+)% for 100 M", README)
    if not found:
        return False, "the README states no such figure"
    init("big")
    model = (
        ["--parameters", 10**8, "--compute-ms", 500]
        if CONTROL
        else ["--parameters", 10**6, "--compute-ms", 50]
    )
    predicted = 100 * (
        1 - json.loads(must(command("plan", "big", "--batch", 512, *model, "--json")))["drop_rate"]
    )
    stated = float(found[1 + CONTROL])
    return abs(predicted - stated) > 1, f"the README says {stated:g}%, and the command {predicted:.1f}%"


main(check)
