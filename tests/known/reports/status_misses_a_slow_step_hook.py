"""`status` does not name a step hook of 30 ms, unless the model is large enough for the native step.

Promise: "`headrace status` names the part of your script that most delays a round's end ... if it takes 5 ms or more
on a CPU: a step hook with its file and line" (docs/reference/training.md, "Speed").

What happens: a small network under Adam has an `after_step` that takes 30 ms, which is most of each version. No
trainer has a `costly_line`, and the time is counted as the exchange's. With `control`, the network has a million
weights, and the hook is named.

Cause: trainer/optimizer/stepping.py times hooks only in `_sweep_between`, and not in `_step_as_written`.
"""

from _rig import *

MODEL = """
    width = int(os.environ["WIDTH"])
    layers = [torch.nn.Linear(8, width), torch.nn.Linear(width, width), torch.nn.Linear(width, 1)]
    model = torch.nn.Sequential(*layers)
    optimizer = torch.optim.Adam(model.parameters(), 1e-4)
    def slow(optimizer): time.sleep(0.03)
"""


def check():
    import headrace

    save("train.py", training(before=MODEL, options="after_step=slow"))
    launch("run", STEPS=1000, WIDTH=1024 if CONTROL else 32)
    until(lambda: status("run").get("version", 0) > 40, "training")
    seen = headrace.overview("run")
    lines = [cell.get("costly_line") for group in seen["grid"] for cell in group]
    exchanging = seen["time_shares"]["exchanging"]
    return not any(
        lines
    ), f"at version {seen['version']} costly_line is {lines}, and exchanging is {exchanging:.2f}"


main(check)
