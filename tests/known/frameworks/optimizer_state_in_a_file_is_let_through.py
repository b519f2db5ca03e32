"""An optimizer that keeps state in a file is let through, though no checkpoint has that state.

Promise (P3): an optimizer that is not reproducible is refused at the start. This one counts its steps in a file, and
halves its rate from the fiftieth. In the control the count is in a global.

Cause: the trial sees only Python's objects, and the results of its own few steps.
"""

from _team import CONTROL, main

TRAINING = """
calls = [0]

def count():
    if sys.argv[1] == "True":
        calls[0] += 1
        return calls[0]
    with open("count", "a") as file:
        return file.write(".") and file.tell()

class Counting(torch.optim.SGD):
    def step(self):
        rate = 0.01 if count() < 50 else 0.005
        for each in self.param_groups[0]["params"]:
            each.data.sub_(each.grad, alpha=rate)

model = torch.nn.Linear(4, 1)
try:
    headrace.Trainer(model, Counting(model.parameters()))
    note(refused=False)
except headrace.HeadraceError as error:
    note(refused=str(error))
signal.pause()
"""


def judge(rig):
    with rig.running(CONTROL):
        is_refused = rig.until(lambda: rig.notes("refused"), "no trainer")[0]["refused"]
    return not is_refused, f"refused: {is_refused}"


main(TRAINING, judge)
